#include "unit/client/fake_service.hpp"

#include "base/overloaded.hpp"
#include "ledger/format1_state.hpp"

namespace keelhold::fakes {

CommandBody body_of(const ToDoor& message) {
  const auto* submit = std::get_if<Submit>(&message);
  const auto* request = submit != nullptr ? std::get_if<GatewayRequest>(&submit->request) : nullptr;
  return request != nullptr ? decode<CommandBody>(request->command.body).value() : CommandBody{};
}

void falsify(Answer& answer, Amount more) {
  auto& result = std::get<GatewayResult>(answer.result.body);
  auto* read = result.reads.empty() ? nullptr : std::get_if<BalanceReading>(&result.reads.back());
  (read != nullptr ? read->balance : result.position) += more;
}

FakeDoor::FakeDoor(FakeService& service, Identity identity, DoorState state)
    : service_(service),
      identity_(std::move(identity)),
      state_(state),
      runtime_(service.scheduler),
      node_(service.network, runtime_),
      invitations_([this](CallerId /*caller*/) { return wait(); },
                   [this](CallerId caller, const Probe& question) {
                     send(caller, DoorStanding{.query = question.query, .state = state_, .wait = wait()});
                   }) {
  node_.open_door(identity_.lease, *this);
  if (service.questions == Questions::held)
    runtime_.drive([this] { return invitations_.poll(runtime_.now()); });
}

Duration FakeDoor::wait() {
  return arrivals_.empty() ? 0us : runtime_.now() - *arrivals_.begin();
}

void FakeDoor::on_probe(CallerId caller, const Probe& probe) {
  ++service_.probes;
  if (service_.questions == Questions::held && age_in(probe))
    return invitations_.on_question(caller, probe, true, runtime_.now());
  send(caller,
       DoorStanding{.query = probe.query, .state = state_, .attested = *service_.newest, .wait = wait()});
}

void FakeDoor::on_caller_down(CallerId caller) {
  callers_.erase(caller);
  invitations_.forget(caller);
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
  Greeting greeting{identity_.lease, state_};
  if (service_.questions == Questions::held)
    greeting.usual_wait = {service_.manners[identity_.seat()].delay + service_.block_time};
  send(caller, greeting);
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
  std::visit(Overloaded{
                 [&](const Submit& submit) { on_submit(caller, submit.request); },
                 [&](const Probe& probe) { on_probe(caller, probe); },
                 [&](const WalkAccount& query) { send(caller, service_.walk(query)); },
                 [&](const FindVerdict& query) { send(caller, service_.find(query)); },
                 [&](const ReadPage& query) {
                   send_page(caller, query, runtime_.now() + PageQuery::max_wait);
                   ++service_.page_queries;
                 },
                 [](const ReadJournal& /*query*/) {},
                 [](const ShowWardens& /*from wardens*/) {},
             },
             message);
}

void FakeDoor::send_page(CallerId caller, const ReadPage& query, Time until) {
  if (!query.page.waits) return send(caller, service_.page(query));
  runtime_.post(PageQuery::wait_interval, [=, this] {
    PageReply reply = service_.page(query);
    if (reply.page.entries.empty() && runtime_.now() < until) return send_page(caller, query, until);
    send(caller, std::move(reply));
  });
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
  runtime_.post(manners.delay + (operation_count(request) > 16 ? manners.delay_if_large : 0us), [=, this] {
    service_.order(request, [self, caller, arrival](const Answer& answer) {
      const auto door = self.lock();
      if (!door) return;
      door->arrivals_.erase(arrival);
      door->runtime_.post(0us, [door = door.get(), caller, answer] { door->send(caller, answer); });
    });
  });
}

FakeService::FakeService(Seat seats, u32 gateways, Questions questions)
    : keys({.seats = seats,
            .opening = {.accounts = 16, .gateways = gateways, .institutions = 2, .balance = opening_balance},
            .segment_bits = 18}),
      network(scheduler, keys.cluster()),
      ledger(LedgerState::from(opening_state(keys.cluster().genesis().opening, keys.gateway_keys()),
                               {limits::remembered_calls, IndexSeed{1}})
                 .value()),
      manners(seats),
      questions(questions),
      submits(seats),
      books_(gateways) {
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
  ledger.begin_block(std::max(ledger.time(), scheduler.now()), scheduler.now(), {});
  for (const auto& [request, reply] :
       std::span(pending_).first(std::min(pending_.size(), requests_per_block))) {
    results.push_back(execute(request));
    tree.append(digest_of(results.back()));
  }
  append_entries();
  AttestedHeader attested{{.height = newest ? newest->header.height + 1 : Height{1},
                           .time = scheduler.now() + dated_ahead,
                           .result_count = static_cast<u32>(results.size()),
                           .results_root = tree.root(),
                           .journal_size = tree_.size(),
                           .journal_root = tree_.root()}};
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

Result FakeService::execute(const Request& request) {
  const Digest digest = request_digest(request);
  if (const auto* numbered = std::get_if<NumberedRequest>(&request))
    return {digest, ledger.execute(numbered->command)};
  const GatewayCommand& command = std::get<GatewayRequest>(request).command;
  CommandBody body;
  GatewayResult result;
  ledger.execute(command, read_body(command, body) ? &body : nullptr, digest, result);
  return {digest, std::move(result)};
}

void FakeService::append_entries() {
  const Bytes written = ledger.take_entries();
  for (ByteView rest = written; !rest.empty(); rest = rest.subspan(journal.back().size())) {
    const Bytes& entry = journal.emplace_back(rest.data(), rest.data() + entry_length(rest).value());
    const EntryFrame frame = frame_of(entry).value();
    for (const MemberId member : {0, 1}) {
      if (frame.head.names(member)) feeds_[member].push_back(tree_.size());
    }
    if (frame.first.is_of_call()) books_[frame.first.book].push_back(tree_.size());
    tree_.append(entry_leaf(entry));
  }
}

Digest FakeService::root_of(u64 begin, u64 end) const {
  const u64 whole = std::bit_floor(end - begin);
  const Digest& left = tree_.level(static_cast<std::size_t>(std::countr_zero(whole)))[begin / whole];
  return begin + whole == end ? left : merkle_parent(left, root_of(begin + whole, end));
}

ProvenEntry FakeService::prove(Position position, u64 journal_size, MemberId member) const {
  return {position, show_entry(journal[position], member).value(), tree_.path(position, journal_size)};
}

JointProof FakeService::prove_jointly(std::span<const Position> positions) const {
  return joint_proof(positions, tree_.size(), std::bind_front(&FakeService::root_of, this));
}

Entries FakeService::walk(const WalkAccount& query) const {
  Entries page{query.query};
  for (Position next = query.start; next < query.journal_size && page.entries.size() < query.count;) {
    page.entries.push_back(prove(next, query.journal_size, query.gateway % 2));
    next = previous_on_statement(page.entries.back().entry, query.account).value();
  }
  return page;
}

Entries FakeService::find(const FindVerdict& query) const {
  const std::vector<Position>& book = books_[query.book];
  if (query.id > book.size() || book[query.id - 1] >= query.journal_size) return {query.query};
  return {query.query, {prove(book[query.id - 1], query.journal_size, query.gateway % 2)}};
}

PageReply FakeService::page(const ReadPage& query) const {
  const MemberId member = query.page.gateway % 2;
  using Positions = std::span<const Position>;
  const auto after = [](Positions all, u64 count) { return all.subspan(std::min(count, all.size())); };
  Positions positions =
      std::visit(Overloaded{[&](const FeedAfter& start) { return after(feeds_[member], start.sequence); },
                            [&](const BookAfter& start) { return after(books_[start.book], start.id); },
                            [&](const EntriesFrom& start) {
                              return Positions(std::ranges::equal_range(feeds_[member], start.position));
                            }},
                 query.page.start);
  positions = positions.first(std::min<std::size_t>(positions.size(), query.page.count));
  if (positions.empty()) return {query.query};
  EntryPage page{.proof = prove_jointly(positions), .attested = *newest};
  for (const Position position : positions)
    page.entries.push_back({position, view_of(journal[position], member).value()});
  return {query.query, std::move(page)};
}

std::size_t FakeService::count_entries(EntryType type) const {
  return std::ranges::count(journal, type, [](const Bytes& entry) { return decode_entry(entry)->type(); });
}

Amount FakeService::balance_of(AccountId account) const {
  return ledger.state().accounts()[account].balance;
}

TestGateway::TestGateway(FakeService& service, Trust& trust, GatewayId id, bool takes_retries)
    : runtime(service.scheduler),
      service_(service),
      key_(TestCluster::gateway_key(id)),
      node_(service.network, runtime),
      gateway_(id, key_, trust, runtime, *this),
      payer_(gateway_.open_book({.book = id, .has_only_new_keys = !takes_retries})) {
  runtime.drive([this] { return gateway_.poll(); });
}

bool TestGateway::transfer(std::span<const Payment> payments, Time deadline, OnTransfers done) {
  if (payer_.refusal()) return false;
  const auto replies = std::make_shared<std::vector<TransferReply>>(payments.size());
  const auto missing = std::make_shared<std::size_t>(payments.size());
  for (std::size_t first = 0; first < payments.size(); first += limits::operations_per_call) {
    const auto part = payments.subspan(first, std::min(payments.size() - first, limits::operations_per_call));
    pay({.key = dated_key(runtime.now(), {0, ++keys_}), .operations = {part.begin(), part.end()}}, deadline,
        [=](std::span<const TransferReply> told) {
          std::ranges::copy(told, &(*replies)[first]);
          if ((*missing -= told.size()) == 0) done(*replies);
        });
  }
  return true;
}

void TestGateway::pay(const PayRequest& request, Time deadline, OnTransfers done) {
  payer_.pay(request, deadline,
             [this, call = std::make_shared<const PayRequest>(request), called = runtime.now(),
              done = std::move(done)](const PayAnswer& answer) {
               std::vector<TransferReply> replies;
               for (std::size_t index = 0; index < call->operations.size(); ++index) {
                 const CallResult& result = answer.result;
                 replies.push_back(answer.status == PayStatus::decided
                                       ? TransferReply{call, index, answer.status, result.verdict_of(index),
                                                       result.id + index, result.position + index,
                                                       gateway_.trace_of_call(called)}
                                       : TransferReply{call, index, answer.status});
               }
               done(replies);
             });
  runtime.wake();
}

DoorId TestGateway::dial(const Address& address) {
  const DoorId door = ++last_door_;
  connections_[door] = std::nullopt;
  addresses_[door] = address;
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

Duration TestGateway::distance(DoorId door) const {
  for (const auto& one : service_.doors) {
    if (one && one->identity().lease.terms.addresses.door == addresses_.at(door))
      return service_.manners[one->identity().seat()].distance;
  }
  return {};
}

void TestGateway::close(DoorId door) {
  addresses_.erase(door);
  const auto closed = connections_.extract(door);
  if (closed && closed.mapped()) node_.hang_up(*closed.mapped());
}

}  // namespace keelhold::fakes
