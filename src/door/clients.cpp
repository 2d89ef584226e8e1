#include "door/clients.hpp"

namespace keelhold {
namespace {

// Callers that are neither gateways, operators nor wardens are charged as one member.
constexpr u32 strangers = ~u32{0};
static_assert(strangers != Clients::disputed_keys);
constexpr Duration longest_drain = 5min;
constexpr Duration time_to_move = 1s;
constexpr Duration greeting_gap = 500us;
// Answers come in one lump for each block, which between sites may be this many gaps apart.
constexpr int greeting_burst = 48;
constexpr std::size_t payers_per_delegation = 128;
constexpr std::size_t delegations_apart = 1024;

Payer stranger_with(const PublicKey& key) {
  return {strangers, u32{key[0]} << 24 | u32{key[1]} << 16 | u32{key[2]} << 8 | key[3], false};
}

}  // namespace

Clients::Clients(const Lease& own, const Verifier& verifier, Runtime& runtime, CallerLinks& links,
                 Quotas& quotas, const ReplicaDirectory& replicas, GatewayLookup find_gateway,
                 KeyLookup find_key)
    : own_(own),
      verifier_(verifier),
      runtime_(runtime),
      links_(links),
      quotas_(quotas),
      replicas_(replicas),
      find_gateway_(std::move(find_gateway)),
      find_key_(std::move(find_key)),
      greetings_(greeting_burst * greeting_gap) {}

void Clients::add(CallerId caller, const PublicKey& key) {
  callers_[caller] = Caller{{key}, draining_};
  if (addresses_.list.number > 0) links_.send(caller, addresses_);
  greet(caller);
  // Throttle by key, not by connection: otherwise reconnecting would reset the limit.
  if (const auto payer = payer_of(caller)) {
    throttle(caller, *payer);
    quotas_.charge(*payer, price::handshake);
  }
}

// Who they are

void Clients::follow_ledger(LedgerVersion version, const Delegation& in_force) {
  ledger_version_ = version;
  if (in_force.number > delegation_.number) delegation_ = in_force;
}

bool Clients::has_key(CallerId caller, const PublicKey& key) const {
  const auto found = callers_.find(caller);
  return found != callers_.end() && found->second.key == key;
}

std::optional<InstitutionId> Clients::institution_of(CallerId caller, GatewayId gateway) const {
  const auto admitted = find_gateway_(gateway);
  if (!admitted || !has_key(caller, admitted->key)) return std::nullopt;
  return admitted->institution;
}

bool Clients::is_operator(CallerId caller) const {
  const auto found = callers_.find(caller);
  return found != callers_.end() &&
         keelhold::is_operator(verifier_.cluster(), delegation_, found->second.key);
}

std::optional<Seat> Clients::seat_of_warden(CallerId caller) const {
  for (Seat seat = 0; seat < verifier_.cluster().seats(); ++seat) {
    if (has_key(caller, verifier_.warden(seat).key)) return seat;
  }
  return std::nullopt;
}

std::optional<Payer> Clients::sender_of(CallerId caller, const Request& request) const {
  if (const auto* from_gateway = std::get_if<GatewayRequest>(&request)) {
    const GatewayCommand& command = from_gateway->command;
    const auto institution = institution_of(caller, command.gateway);
    if (!institution || !has_key(caller, command.key)) return std::nullopt;
    return Payer{*institution, command.gateway};
  }
  if (needs_version_3(request) && ledger_version_ < 3) return std::nullopt;
  // Anybody may bring one, since every key that is in force may be lost.
  if (const auto* next = std::get_if<DelegationRequest>(&request);
      next != nullptr && next->command.number >= delegation_.number)
    return payer_of_messages(caller);
  const auto* handover = std::get_if<HandoverRequest>(&request);
  const auto* numbered = std::get_if<NumberedRequest>(&request);
  const bool is_read = numbered != nullptr && numbered->command.serial == 0;
  const bool may_send = handover != nullptr ? handover->order.seat < verifier_.cluster().seats() &&
                                                  has_key(caller, verifier_.warden(handover->order.seat).key)
                                            : is_operator(caller) || (is_read && seat_of_warden(caller));
  return may_send ? admin_payer(callers_.at(caller).key) : std::nullopt;
}

// Who pays

// Each warden, each operator and the clerk is a member of its own, numbered far above the institutions. So no
// flood keeps a handover out, and a stolen clerk's key takes nothing from an operator's. The number is not
// taken from the key, which its owner chooses.
std::optional<Payer> Clients::admin_payer(const PublicKey& key) const {
  const auto payer = [](std::size_t number) {
    return Payer{.member = static_cast<u32>(number) | u32{1} << 31, .may_borrow = false};
  };
  for (Seat seat = 0; seat < verifier_.cluster().seats(); ++seat) {
    if (key == verifier_.warden(seat).key) return payer(seat);
  }
  if (!keelhold::is_operator(verifier_.cluster(), delegation_, key)) return std::nullopt;
  // The clerk comes after the last operator. Nobody inherits the debt of a key that was dismissed.
  const std::vector<PublicKey> operators = staff_under(verifier_.cluster().genesis(), delegation_).officers;
  const std::size_t first = limits::seats + delegation_.number % delegations_apart * payers_per_delegation;
  return payer(first + (std::ranges::find(operators, key) - operators.begin()));
}

std::optional<Payer> Clients::payer_with(const PublicKey& key) const {
  if (const auto admin = admin_payer(key)) return admin;
  const auto gateways = find_key_ ? find_key_(key) : std::span<const GatewayId>();
  if (gateways.size() > 1) return Payer{disputed_keys, gateways.front(), false};
  const auto admitted = gateways.empty() ? std::nullopt : find_gateway_(gateways.front());
  if (!admitted || admitted->key != key) return std::nullopt;
  return Payer{admitted->institution, gateways.front()};
}

std::optional<u32> Clients::member_of(const PublicKey& key) const {
  const auto payer = payer_with(key);
  return payer ? std::optional(payer->member) : std::nullopt;
}

// Looked up each time, so that a revoked key stops costing its member anything. A member can have any public
// key admitted, so until a caller names its gateway, a key that has another use is never charged to it.
std::optional<Payer> Clients::payer_of(CallerId caller) const {
  const Caller& known = callers_.at(caller);
  if (const auto institution = known.gateway ? institution_of(caller, *known.gateway) : std::nullopt)
    return Payer{*institution, *known.gateway};
  if (const auto payer = payer_with(known.key)) return payer;
  // A door that is still joining may know no gateway yet.
  if (!find_key_ || !is_open()) return std::nullopt;
  return stranger_with(known.key);
}

// A caller that may yet turn out to be a gateway connects for nothing, but what it sends is a stranger's.
Payer Clients::payer_of_messages(CallerId caller) const {
  return payer_of(caller).value_or(stranger_with(callers_.at(caller).key));
}

// A caller that is over its quota is not read, but one read may have brought thousands of probes. Of those it
// has one answered, so a warden is never left without news.
bool Clients::may_answer_probe(CallerId caller) {
  const auto found = callers_.find(caller);
  if (found == callers_.end() || runtime_.now() < found->second.next_probe) return false;
  found->second.next_probe = runtime_.now() + quotas_.throttle_for(payer_of_messages(caller));
  return true;
}

void Clients::charge(CallerId caller, std::size_t cost) {
  const Payer payer = payer_of_messages(caller);
  quotas_.charge(payer, cost);
  throttle(caller, payer);
}

// What the caller sends meanwhile waits in its own buffers.
void Clients::throttle(CallerId caller, const Payer& payer) {
  const Duration pause = quotas_.throttle_for(payer);
  if (pause == 0us) return;
  links_.rest(caller, runtime_.now() + pause);
  if (payer.may_borrow) throttled_.on_throttled(payer.member, runtime_.now());  // only members may
}

// What they are told

void Clients::greet(CallerId caller) {
  callers_.at(caller).members_version = replicas_.members_version();
  const DoorState state = state_for(caller);
  links_.send(caller, Greeting{own_,
                               state,
                               replicas_.members(),
                               state == DoorState::leaving ? successor_ : std::nullopt,
                               {quotas_.round_trip_target()}});
}

// Along with answers, so the busiest gateways hear first, and at a pace that makes no wave.
void Clients::greet_if_members_changed(CallerId caller) {
  const auto known = callers_.find(caller);
  if (known == callers_.end() || known->second.members_version == replicas_.members_version()) return;
  const Time now = runtime_.now();
  if (!greetings_.allows(now)) return;
  greetings_.spend(now, greeting_gap);
  greet(caller);
}

DoorState Clients::state_for(CallerId caller) const {
  const auto found = callers_.find(caller);
  const bool told_to_leave = found != callers_.end() && found->second.told_to_leave;
  return state_ == DoorState::open && told_to_leave ? DoorState::leaving : state_;
}

bool Clients::set_state(DoorState state) {
  KEELHOLD_ASSERT(state != DoorState::leaving);
  if (std::exchange(state_, state) == state) return false;
  for (const auto& [caller, known] : callers_) greet(caller);
  return true;
}

void Clients::drain(const Drain& drain) {
  successor_ = drain.successor;
  const bool draining = drain.within > 0s;
  if (draining == draining_) return;
  draining_ = draining;
  departures_.clear();
  // The last to be told need time to reach the successor, or they take this seat for lost and dial another.
  const Duration within = std::min(drain.within, longest_drain);
  const auto spread = static_cast<u64>((within - std::min(within / 5, time_to_move)).count());
  for (auto& [caller, known] : callers_) {
    if (draining) {
      departures_.emplace_back(runtime_.now() + Duration(runtime_.random() % spread), caller);
    } else if (std::exchange(known.told_to_leave, false)) {
      greet(caller);
    }
  }
  std::ranges::sort(departures_, std::greater{});
}

Time Clients::poll() {
  const Time now = runtime_.now();
  for (; !departures_.empty() && departures_.back().first <= now; departures_.pop_back()) {
    const auto caller = callers_.find(departures_.back().second);
    if (caller == callers_.end()) continue;
    caller->second.told_to_leave = true;
    greet(caller->first);
  }
  return departures_.empty() ? never : departures_.back().first;
}

}  // namespace keelhold
