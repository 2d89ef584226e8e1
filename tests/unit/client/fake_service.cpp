#include "unit/client/fake_service.hpp"

#include "base/overloaded.hpp"

namespace keelhold::fakes {

FakeDoor::FakeDoor(FakeService& service, Identity identity, DoorState state)
    : service_(service),
      identity_(std::move(identity)),
      state_(state),
      runtime_(service.scheduler),
      node_(service.network, runtime_) {
  node_.open_door(identity_.lease, *this);
}

void FakeDoor::send(CallerId caller, FromDoor message) {
  const auto& tamper = service_.manners[identity_.seat()].tamper;
  if (!tamper || tamper(message)) node_.send(caller, std::move(message));
}

void FakeDoor::tell_all(const FromDoor& message) {
  for (const CallerId caller : callers_) send(caller, message);
}

void FakeDoor::on_caller_up(CallerId caller, const PublicKey& /*key*/) {
  ++service_.connections;
  callers_.insert(caller);
  send(caller, Greeting{identity_.lease, state_});
}

void FakeDoor::announce(DoorState state, Duration spread) {
  state_ = state;
  for (const CallerId caller : callers_) {
    runtime_.post(service_.scheduler.random().between(0us, spread),
                  [this, caller] { send(caller, Greeting{identity_.lease, state_}); });
  }
}

void FakeDoor::on_caller_message(CallerId caller, ToDoor message) {
  if (const auto& misread = service_.manners[identity_.seat()].misread) misread(message);
  std::visit(
      Overloaded{
          [&](const Submit& submit) { on_submit(caller, submit.request); },
          [&](const Probe& probe) {
            ++service_.probes;
            const Duration wait = arrivals_.empty() ? 0us : runtime_.now() - *arrivals_.begin();
            send(caller,
                 DoorStanding{
                     .query = probe.query, .state = state_, .attested = *service_.newest, .wait = wait});
          },
          [&](const WalkAccount& query) { send(caller, service_.walk(query)); },
          [&](const FindVerdict& query) { send(caller, service_.find(query)); },
          [](const ReadJournal& /*query*/) {},
          [](const ShowWardens& /*from wardens*/) {},
      },
      message);
}

void FakeDoor::on_submit(CallerId caller, const Request& request) {
  const Manners& manners = service_.manners[identity_.seat()];
  ++service_.submits[identity_.seat()];
  if (state_ == DoorState::joining)
    return send(caller, Refusal{request_digest(request), RefusalReason::not_open});
  if (manners.refuses) {
    const Refusal refusal{request_digest(request), *manners.refuses, manners.retry_after};
    if (manners.delay == 0us) return send(caller, refusal);
    return runtime_.post(manners.delay, [=, this] { send(caller, refusal); });
  }
  if (manners.withholds) return;
  const std::weak_ptr<FakeDoor> self = weak_from_this();
  if (manners.free_rides) {
    return service_.overhear(request_digest(request), [self, caller](const Answer& answer) {
      if (const auto door = self.lock()) door->send(caller, answer);
    });
  }
  const auto arrival = arrivals_.insert(runtime_.now());
  runtime_.post(manners.delay, [=, this] {
    service_.order(request, [self, caller, arrival](const Answer& answer) {
      const auto door = self.lock();
      if (!door) return;
      door->arrivals_.erase(arrival);
      door->runtime_.post(0us, [door = door.get(), caller, answer] { door->send(caller, answer); });
    });
  });
}

FakeService::FakeService(Seat seats, u32 gateways)
    : keys({.seats = seats,
            .opening = {.accounts = 16, .gateways = gateways, .institutions = 2, .balance = opening_balance},
            .segment_bits = 18}),
      network(scheduler, keys.cluster()),
      ledger(Ledger::open(keys.cluster(), keys.gateway_keys())),
      manners(seats),
      submits(seats) {
  for (Seat seat = 0; seat < seats; ++seat) identities_.push_back(keys.identity(seat));
  for (Seat seat = 0; seat < seats; ++seat) doors.push_back(make_door(seat, DoorState::open));
  make_block();
}

std::shared_ptr<FakeDoor> FakeService::make_door(Seat seat, DoorState state) {
  identities_[seat] =
      keys.identity(seat, Role::replica, identities_[seat].incarnation() + 1, scheduler.now());
  return std::make_shared<FakeDoor>(*this, identities_[seat], state);
}

void FakeService::start_door(Seat seat) {
  doors[seat] = make_door(seat, DoorState::open);
}

void FakeService::rebuild(Seat seat) {
  successors_.resize(doors.size());
  successors_[seat] = make_door(seat, DoorState::joining);
  doors[seat]->announce(DoorState::leaving, 1s);
  scheduler.after(1100ms, [this, seat] {
    doors[seat] = std::exchange(successors_[seat], nullptr);
    doors[seat]->announce(DoorState::open, 20ms);
  });
}

Duration FakeService::wait_to_dial(const Address& address) {
  const auto is_there = [&](const auto& door) {
    return door && door->identity().lease.terms.addresses.door == address;
  };
  if (std::ranges::none_of(doors, is_there)) return 0us;
  handshakes_end_ = std::max(handshakes_end_, scheduler.now()) + time_per_handshake;
  return handshakes_end_ - scheduler.now();
}

void FakeService::order(Request request, std::function<void(const Answer&)> reply) {
  pending_.emplace_back(std::move(request), std::move(reply));
}

void FakeService::overhear(const Digest& request, std::function<void(const Answer&)> reply) {
  overheard_.emplace(request, std::move(reply));
}

void FakeService::make_block() {
  scheduler.after(block_time, [this] { make_block(); });
  if (is_stalled || (pending_.empty() && !has_other_traffic)) return;
  std::vector<Result> results;
  MerkleTree tree;
  for (const auto& [request, reply] :
       std::span(pending_).first(std::min(pending_.size(), requests_per_block))) {
    const auto* from_gateway = std::get_if<GatewayRequest>(&request);
    results.push_back(
        {request_digest(request),
         from_gateway != nullptr
             ? ledger.execute(from_gateway->order, scheduler.now())
             : std::vector{ledger.execute(std::get<OperatorRequest>(request).order, scheduler.now())}});
    tree.append(digest_of(results.back()));
  }
  AttestedHeader attested{{.height = newest ? newest->header.height + 1 : Height{1},
                           .time = scheduler.now() + dated_ahead,
                           .result_count = static_cast<u32>(results.size()),
                           .results_root = tree.root(),
                           .journal_size = ledger.journal().size(),
                           .journal_root = ledger.journal().root()}};
  for (Seat seat = 0; seat < cluster().weak_quorum(); ++seat) {
    attested.endorsements.push_back(identities_[seat].endorse(cluster(), digest_of(attested.header)));
  }
  newest = std::make_shared<AttestedHeader>(std::move(attested));
  for (u32 index = 0; index < results.size(); ++index) {
    const Answer answer{results[index], index, tree.path(index), {}, newest};
    if (overheard_.contains(answer.result.request)) {
      while (const auto overheard = overheard_.extract(answer.result.request)) overheard.mapped()(answer);
      scheduler.after(1ms, std::bind_front(pending_[index].second, answer));
    } else {
      pending_[index].second(answer);
    }
  }
  pending_.erase(pending_.begin(), pending_.begin() + std::ssize(results));
}

ProvenEntry FakeService::prove(Position position, u64 journal_size) const {
  return {position, ledger.journal().entry(position),
          ledger.journal().tail_tree().path(position, journal_size)};
}

Entries FakeService::walk(const WalkAccount& query) const {
  Entries page{query.query};
  for (Position next = query.start; next < query.journal_size && page.entries.size() < query.count;) {
    next = page.entries.emplace_back(prove(next, query.journal_size)).entry.previous_of(query.account);
  }
  return page;
}

Entries FakeService::find(const FindVerdict& query) const {
  for (Position position = 0; position < query.journal_size; ++position) {
    if (!ledger.journal().entry(position).decides(query.gateway, query.id)) continue;
    return {query.query, {prove(position, query.journal_size)}};
  }
  return {query.query};
}

std::size_t FakeService::count_entries(EntryKind kind) const {
  std::size_t count = 0;
  for (Position position = 0; position < ledger.journal().size(); ++position) {
    if (ledger.journal().entry(position).kind == kind) ++count;
  }
  return count;
}

TestGateway::TestGateway(FakeService& service, Trust& trust, GatewayId id, const MakeOutbox& make_outbox,
                         const std::optional<SigningKey>& key)
    : runtime(service.scheduler),
      service_(service),
      key_(key.value_or(TestCluster::gateway_key(id))),
      node_(service.network, runtime),
      outbox_(make_outbox ? make_outbox(runtime) : std::make_unique<ForgetfulOutbox>()),
      gateway_(id, key_, trust, runtime, *this, *outbox_) {
  gateway_.start(
      never, [](const auto& /*header*/) {}, [this](TransferReply reply) { late.push_back(reply); });
  runtime.drive([this] { return gateway_.poll(); });
}

DoorId TestGateway::dial(const Address& address) {
  const DoorId door = ++last_door_;
  connections_[door] = std::nullopt;
  most_connections = std::max(most_connections, connections_.size());
  runtime.post(service_.wait_to_dial(address), [=, this] { connect(door, address); });
  return door;
}

void TestGateway::connect(DoorId door, const Address& address) {
  if (!connections_.contains(door)) return;
  connections_[door] =
      node_.dial(address, key_.public_key(),
                 {[this, door](const PublicKey& key) { gateway_.on_door_up(door, key); },
                  [this, door](FromDoor message) { gateway_.on_door_message(door, std::move(message)); },
                  [this, door] { gateway_.on_door_down(door); }});
}

void TestGateway::send(DoorId door, const ToDoor& message) {
  const auto found = connections_.find(door);
  if (found != connections_.end() && found->second) node_.send_to_door(*found->second, message);
}

void TestGateway::close(DoorId door) {
  const auto closed = connections_.extract(door);
  if (closed && closed.mapped()) node_.hang_up(*closed.mapped());
}

}  // namespace keelhold::fakes
