#include "unit/door/busy_door.hpp"

namespace keelhold {
namespace {

constexpr Duration per_request = 24us;
constexpr Duration per_operation = 4us;
constexpr Duration per_signature_check = 50us;
constexpr Duration per_message_read = 5us;
constexpr Duration per_query = 25us;
constexpr Duration per_handshake = 200us;
constexpr std::size_t buffered_messages_max = 64;

// A door checks no gateway's signature, so any bytes will do.
PublicKey key_of(GatewayId gateway) {
  return sha256({encode(gateway)});
}

}  // namespace

Duration BusyDoor::Tally::p99() const {
  std::vector<Duration> sorted = latencies;
  sorted.resize(sent, Duration::max());
  std::ranges::sort(sorted);
  return sorted.at(sorted.size() * 99 / 100);
}

BusyDoor::BusyDoor() {
  std::vector<RegistryPage> pages;
  for (GatewayId gateway = 0; gateway < members * gateways_per_member; ++gateway) {
    if (gateway % gateways_per_page == 0) pages.push_back({static_cast<u32>(pages.size())});
    pages.back().gateways.emplace_back(AdmittedGateway{gateway / gateways_per_member, key_of(gateway)});
  }
  RegistryIndex index;
  for (const RegistryPage& page : pages) index.pages.push_back(digest_of(page));
  for (Seat seat = 0; seat < seats; ++seat) {
    tell({seat}, {header});
    deliver(member(seat), index);
    if (seat <= f) signers_.push_back(member(seat));
  }
  for (const RegistryPage& page : pages) {
    for (const auto& [key, peer] : links) door.on_peer_message(peer, page);
    settle();
  }
  KEELHOLD_ASSERT(door.report().serving);
  deliver(member(own_seat), ClusterNews{.quorum_delay = 1500us});
  for (GatewayId gateway = 0; gateway < members * gateways_per_member; ++gateway) connection_of(gateway);
  settle(3s);
}

void BusyDoor::work(Duration duration) {
  busy_until_ = std::max(busy_until_, scheduler.now()) + duration;
}

// The gateways

GatewayRequest BusyDoor::transfers(GatewayId gateway, std::size_t count) {
  GatewayRequest request{{.gateway = gateway, .key = key_of(gateway), .nonce = draw_nonce(runtime)},
                         {},
                         std::vector<Tag>(seats)};
  request.command.set_body(
      {.calls = {{.operations = std::vector<CallOperation>(count, MakeTransfer{0, 1, 1})}}});
  return request;
}

void BusyDoor::submit(const GatewayRequest& request, Tally& tally, std::function<void()> on_answer) {
  ++tally.sent;
  awaited_[request_digest(request)] = {request, scheduler.now(), &tally, std::move(on_answer)};
  const CallerId caller = connection_of(request.command.gateway);
  connections_[caller].unread.emplace_back(Submit{request});
  read(caller);
}

void BusyDoor::send_raw(GatewayId gateway, ToDoor message) {
  const CallerId caller = connection_of(gateway);
  std::deque<ToDoor>& unread = connections_[caller].unread;
  if (unread.size() < buffered_messages_max) unread.push_back(std::move(message));
  read(caller);
}

CallerId BusyDoor::connection_of(GatewayId gateway) {
  const auto [found, is_new] = callers_.try_emplace(gateway, last_caller + 1);
  if (is_new) {
    work(per_handshake);
    door.on_caller_up(++last_caller, key_of(gateway));
  }
  return found->second;
}

void BusyDoor::reconnect(GatewayId gateway) {
  const CallerId old = callers_.extract(gateway).mapped();
  door.on_caller_down(old);
  connections_.erase(old);
  connection_of(gateway);
}

void BusyDoor::read(CallerId caller) {
  Connection& connection = connections_[caller];
  for (; !connection.unread.empty() && connection.throttled_until <= scheduler.now();
       connection.unread.pop_front()) {
    const auto* submit = std::get_if<Submit>(&connection.unread.front());
    work(submit != nullptr ? per_message_read + Duration(operation_count(submit->request) / 2) : per_query);
    ++messages_read;
    door.on_caller_message(caller, std::move(connection.unread.front()));
  }
  runtime.wake();
}

void BusyDoor::rest(CallerId caller, Time until) {
  connections_[caller].throttled_until = until;
  scheduler.at(until, [this, caller] { read(caller); });
}

Duration BusyDoor::wait_told_to(GatewayId gateway) {
  told_wait_.reset();
  door.on_caller_message(connection_of(gateway), Probe{});
  return told_wait_.value();
}

void BusyDoor::send(CallerId caller, FromDoor message) {
  if (const auto* standing = std::get_if<DoorStanding>(&message)) told_wait_ = standing->wait;
  if (const auto* refusal = std::get_if<Refusal>(&message)) {
    refusals.push_back(*refusal);
    const auto found = awaited_.find(refusal->request);
    if (found == awaited_.end()) return;
    scheduler.after(std::max<Duration>(refusal->retry_after, 100ms),
                    [this, caller, request = found->second.request] {
                      connections_[caller].unread.emplace_back(Submit{request});
                      read(caller);
                    });
  } else if (const auto* answer = std::get_if<Answer>(&message)) {
    const auto found = awaited_.find(answer->result.request);
    if (found == awaited_.end()) return;
    Awaited& awaited = found->second;
    awaited.tally->settled += awaited.request.command.operations;
    awaited.tally->latencies.push_back(scheduler.now() - awaited.since);
    awaited.tally->last_answer = scheduler.now();
    if (awaited.on_answer) scheduler.after(0us, std::move(awaited.on_answer));
    awaited_.erase(found);
  }
}

void BusyDoor::repeat(u64 per_second, Duration length, const std::function<void()>& action) {
  const auto shared = std::make_shared<std::function<void()>>(action);
  const auto microseconds = static_cast<u64>(length.count());
  for (u64 count = per_second * microseconds / 1'000'000; count > 0; --count)
    scheduler.after(Duration(runtime.random() % microseconds), [shared] { (*shared)(); });
}

void BusyDoor::spread_load(u64 per_second, Duration length, Tally& tally, GatewayId first) {
  repeat(per_second, length, [this, &tally, first] {
    const u64 rank = runtime.random() % (1 + runtime.random() % (members - first));
    submit(transfers(gateway_of(first + static_cast<GatewayId>(rank), runtime.random()), 1), tally);
  });
}

// The cluster

void BusyDoor::send(std::span<const PeerId> /*peers*/, const PeerMessage& message) {
  const auto* batch = std::get_if<SharedBatch>(std::get_if<OrderingMessage>(&message));
  if (batch != nullptr) scheduler.after(round_trip / 2, [this, batch = *batch] { order(batch); });
}

void BusyDoor::order(const SharedBatch& batch) {
  for (const Request& request : batch->requests()) {
    const auto* from_gateway = std::get_if<GatewayRequest>(&request);
    const bool is_tagged = from_gateway != nullptr && from_gateway->tags == std::vector<Tag>(seats);
    work(per_request + per_operation * static_cast<int>(operation_count(request)) +
         (is_tagged ? 0us : per_signature_check));
  }
  scheduler.at(busy_until_ + round_trip / 2, [this, executed = execute(batch)] {
    for (const Identity& signer : signers_) door.on_peer_message(link(signer), signed_by(signer, executed));
    runtime.wake();
  });
}

}  // namespace keelhold
