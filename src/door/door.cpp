#include "door/door.hpp"

#include "base/overloaded.hpp"
#include "ordering/cut.hpp"

namespace keelhold {
namespace {

// Wardens and operators queue as an institution of their own, so that no flood keeps a handover out.
constexpr InstitutionId staff = ~InstitutionId{0};
constexpr GatewayId operators = ~GatewayId{0};
constexpr Duration least_attestation_patience = 20ms;
constexpr Duration longest_drain = 5min;
constexpr Duration greeting_gap = 500us;
constexpr int greeting_burst = 8;
// Ten times the rate at which an honest warden probes.
constexpr Duration signature_gap = 5ms;
constexpr int signature_burst = 16;
// For each key of the clerk, an operator or a warden. Their reads need no signature and cost a block each,
// and none of them has a use for more than a few a second.
constexpr Duration staff_request_gap = 20ms;
constexpr int staff_request_burst = 64;
// As many as a busy gateway gathers while it is kept waiting. Charged for those, it would wait longer still.
constexpr std::size_t operations_free_with_a_request = 16;
// From arrival to execution, besides the round trips and syncs.
constexpr Duration least_late_wait = 10ms;

std::optional<GatewayId> gateway_named_in(const ToDoor& message) {
  if (const auto* walk = std::get_if<WalkAccount>(&message)) return walk->gateway;
  if (const auto* find = std::get_if<FindVerdict>(&message)) return find->gateway;
  const auto* submit = std::get_if<Submit>(&message);
  const auto* request = submit != nullptr ? std::get_if<GatewayRequest>(&submit->request) : nullptr;
  return request != nullptr ? std::optional(request->order.gateway) : std::nullopt;
}

}  // namespace

Door::Door(const Process& process, CallerLinks& links)
    : process_(process),
      links_(links),
      intake_(process, [this](const Digest& request) { on_forged(request); }),
      greetings_(greeting_burst * greeting_gap),
      signatures_(process.cluster.seats(), Allowance(signature_burst * signature_gap)) {}

void Door::on_caller_up(CallerId caller, const PublicKey& key) {
  // Or a thief would end its rest by calling again.
  if (shares_.is_resting(key, process_.now())) return links_.close(caller);
  callers_[caller] = Caller{key, draining_};
  greet(caller);
}

void Door::greet(CallerId caller) {
  callers_.at(caller).members_version = members_version_;
  links_.send(caller, Greeting{process_.identity.lease, state_for(caller), members_});
}

void Door::set_members(std::vector<PublicKey> keys) {
  if (keys == members_) return;
  members_ = std::move(keys);
  ++members_version_;
}

// Along with answers, so the busiest gateways hear first, and at a pace that makes no wave.
void Door::greet_if_members_changed(CallerId caller) {
  const auto known = callers_.find(caller);
  if (known == callers_.end() || known->second.members_version == members_version_) return;
  const Time now = process_.now();
  if (!greetings_.allows(now)) return;
  greetings_.spend(now, greeting_gap);
  greet(caller);
}

DoorState Door::state_for(CallerId caller) const {
  const auto found = callers_.find(caller);
  const bool told_to_leave = found != callers_.end() && found->second.told_to_leave;
  return state_ == DoorState::open && told_to_leave ? DoorState::leaving : state_;
}

bool Door::has_key(CallerId caller, const PublicKey& key) const {
  const auto found = callers_.find(caller);
  return found != callers_.end() && found->second.key == key;
}

std::optional<InstitutionId> Door::institution_of(CallerId caller, GatewayId gateway,
                                                  const Executor& state) const {
  const auto admitted = state.gateway(gateway);
  if (!admitted || !has_key(caller, admitted->key)) return std::nullopt;
  return admitted->institution;
}

bool Door::is_operator(CallerId caller) const {
  return has_key(caller, process_.cluster.genesis().clerk) ||
         std::ranges::any_of(process_.cluster.genesis().operators,
                             [&](const PublicKey& key) { return has_key(caller, key); });
}

std::optional<Seat> Door::seat_of_warden(CallerId caller) const {
  for (Seat seat = 0; seat < process_.cluster.seats(); ++seat) {
    if (has_key(caller, process_.verifier.warden(seat).key)) return seat;
  }
  return std::nullopt;
}

bool Door::may_sign_for(CallerId caller) {
  const auto seat = seat_of_warden(caller);
  if (!seat || !signatures_[*seat].allows(process_.now())) return false;
  signatures_[*seat].spend(process_.now(), signature_gap);
  return true;
}

std::optional<Intake::Sender> Door::sender_of(CallerId caller, const Request& request,
                                              const Executor& state) const {
  using Sender = std::optional<Intake::Sender>;
  return std::visit(Overloaded{
                        [&](const GatewayRequest& kind) {
                          const auto institution = institution_of(caller, kind.order.gateway, state);
                          if (!institution || !has_key(caller, kind.order.key)) return Sender();
                          return Sender({*institution, kind.order.gateway});
                        },
                        [&](const OperatorRequest& kind) {
                          if (is_operator(caller)) return Sender({staff, operators});
                          const auto warden = kind.order.serial == 0 ? seat_of_warden(caller) : std::nullopt;
                          return warden ? Sender({staff, *warden}) : Sender();
                        },
                        [&](const HandoverRequest& kind) {
                          const Seat seat = kind.order.seat;
                          const bool is_warden = seat < process_.cluster.seats() &&
                                                 has_key(caller, process_.verifier.warden(seat).key);
                          return is_warden ? Sender({staff, seat}) : Sender();
                        },
                    },
                    request);
}

void Door::charge(CallerId caller, const ToDoor& message, const Executor* state) {
  const auto found = callers_.find(caller);
  if (found == callers_.end() || state == nullptr) return;
  Caller& known = found->second;
  if (const auto gateway = known.institution ? std::nullopt : gateway_named_in(message))
    known.institution = institution_of(caller, *gateway, *state);
  if (!known.institution) return;

  using Work = InstitutionShares::Work;
  const Time now = process_.now();
  const auto* submit = std::get_if<Submit>(&message);
  const Work work = submit != nullptr ? Work::requests : Work::questions;
  Time until = shares_.charge(*known.institution, known.key, work, 1, now);
  const std::size_t operations = submit != nullptr ? operation_count(submit->request) : 0;
  if (operations > operations_free_with_a_request) {
    until = std::max(until, shares_.charge(*known.institution, known.key, Work::operations,
                                           operations - operations_free_with_a_request, now));
  }
  if (until > now) links_.rest(caller, until);
}

// By key, so that calling again buys nothing, and a stolen clerk's key takes nothing from an operator's.
bool Door::is_within_staff_quota(CallerId caller) {
  const Time now = process_.now();
  Allowance& quota =
      staff_quotas_.try_emplace(callers_.at(caller).key, staff_request_burst * staff_request_gap)
          .first->second;
  if (!quota.allows(now)) {
    links_.rest(caller, quota.free_at());
    return false;
  }
  quota.spend(now, staff_request_gap);
  return true;
}

void Door::on_submit(CallerId caller, Request request, const Executor* state) {
  const Digest digest = request_digest(request);
  const auto refuse = [&](RefusalReason reason) { links_.send(caller, Refusal{digest, reason}); };
  if (state_ != DoorState::open || state == nullptr) return refuse(RefusalReason::not_open);
  const auto sender = sender_of(caller, request, *state);
  if (!sender) return refuse(RefusalReason::not_admitted);
  if (sender->institution == staff && !is_within_staff_quota(caller)) return refuse(RefusalReason::busy);
  unclaimed_.trim(state->height(), process_.now());
  if (auto known = unclaimed_.claim(digest)) {
    unattested_[known->height].emplace_back(Pending{caller, process_.now()}, std::move(known->answer));
    return;
  }
  // A copy of one that is under way costs nothing more.
  if (!pending_.contains(digest) && !intake_.admit(*sender, std::move(request), digest)) {
    ++report_.shed;
    return refuse(RefusalReason::busy);
  }
  if (!pending_.contains(timed_)) {
    timed_ = digest;
    timed_since_ = process_.now();
  }
  pending_.try_emplace(digest, Pending{caller, process_.now()}).first->second.caller = caller;
}

Duration Door::wait() const {
  const Time now = process_.now();
  return std::max(pending_.contains(timed_) ? now - timed_since_ : 0us,
                  now < last_wait_stale_at_ ? last_wait_ : 0us);
}

DoorReport Door::report() const {
  return {report_.waits, report_.shed, pending_.contains(timed_) ? process_.now() - timed_since_ : 0us};
}

void Door::on_forged(const Digest& request) {
  const auto pending = pending_.find(request);
  if (pending == pending_.end()) return;
  const CallerId caller = pending->second.caller;
  pending_.erase(pending);
  links_.send(caller, Refusal{request, RefusalReason::not_admitted});
  links_.close(caller);
}

void Door::set_state(DoorState state) {
  if (state == state_) return;
  state_ = state;
  for (const auto& [caller, known] : callers_) greet(caller);
  if (state != DoorState::open) refuse_pending();
}

void Door::refuse_pending() {
  for (const auto& [request, pending] : pending_) {
    links_.send(pending.caller, Refusal{request, RefusalReason::not_open});
  }
  pending_.clear();
  unclaimed_ = {};
}

void Door::drain(Duration within) {
  const bool draining = within > 0s;
  if (draining == draining_) return;
  draining_ = draining;
  departures_.clear();
  const auto spread = static_cast<u64>(std::min(within, longest_drain).count());
  for (auto& [caller, known] : callers_) {
    if (draining) {
      departures_.emplace_back(process_.now() + Duration(process_.runtime.random() % spread), caller);
    } else if (std::exchange(known.told_to_leave, false)) {
      greet(caller);
    }
  }
  std::ranges::sort(departures_, std::greater{});
}

void Door::on_executed(Height height, Execution& execution) {
  const MerklePaths paths(execution.tree);
  const Time now = process_.now();
  const Duration late_wait = least_late_wait + 3 * process_.gauge.delay();
  for (u32 index = 0; index < execution.results.size(); ++index) {
    Result& result = execution.results[index];
    const auto pending = pending_.find(result.request);
    if (pending == pending_.end()) {
      if (UnclaimedAnswers::is_worth_keeping(result))
        unclaimed_.keep({height, {std::move(result), index, paths.of(index)}}, now);
      continue;
    }
    // A file also waits for its own institution's other files, which harms nobody else.
    if (result.operations.size() <= operations_free_with_a_request)
      shares_.on_payment(now - pending->second.since > late_wait);
    if (result.request == timed_) {
      last_wait_ = now - timed_since_;
      last_wait_stale_at_ = now + last_wait_;
    }
    unattested_[height].emplace_back(pending->second, Answer{std::move(result), index, paths.of(index)});
    pending_.erase(pending);
  }
  unclaimed_.trim(height, now);
}

void Door::follow(Epoch epoch, const Tips& tips) {
  if (const auto unexecuted = lane_.begin_epoch(epoch); !unexecuted.empty()) intake_.repack(unexecuted);
  lane_.on_executed({epoch, tip_in(tips, lane_.lane()).id()});
}

Time Door::take_requests() {
  return intake_.poll(lane_, [this](const Digest& request) { return pending_.contains(request); });
}

Duration Door::attestation_patience() const {
  return least_attestation_patience + 2 * process_.gauge.delay();
}

bool Door::try_answer(Height height, Answers& answers, Attestations& attestations) {
  if (height < attestations.oldest()) {
    for (const auto& [pending, answer] : answers) {
      links_.send(pending.caller, Refusal{answer.result.request, RefusalReason::not_open});
    }
    return true;
  }
  if (!attestations.precheck(height)) return false;
  auto attested = attestations.attested(height);
  if (!attested) return false;
  const auto shared = std::make_shared<const AttestedHeader>(std::move(*attested));
  const Time now = process_.now();
  for (auto& [pending, answer] : answers) {
    answer.attested = shared;
    links_.send(pending.caller, std::move(answer));
    greet_if_members_changed(pending.caller);
    report_.waits.add(now - pending.since);
  }
  return true;
}

std::optional<Height> Door::send_answers(Attestations& attestations) {
  const Time now = process_.now();
  const Height first = unattested_.empty() ? Height{} : unattested_.begin()->first;
  for (auto next = unattested_.begin(); next != unattested_.end();) {
    next = try_answer(next->first, next->second, attestations) ? unattested_.erase(next) : std::next(next);
  }
  if (unattested_.empty()) {
    ask_for_attestations_at_ = never;
    return std::nullopt;
  }
  const bool is_new_wait = unattested_.begin()->first != first || ask_for_attestations_at_ == never;
  if (!is_new_wait && now < ask_for_attestations_at_) return std::nullopt;
  ask_for_attestations_at_ = now + attestation_patience();
  return is_new_wait ? std::nullopt : std::optional(first);
}

Time Door::poll() {
  for (; !departures_.empty() && departures_.back().first <= process_.now(); departures_.pop_back()) {
    const auto caller = callers_.find(departures_.back().second);
    if (caller == callers_.end()) continue;
    caller->second.told_to_leave = true;
    greet(caller->first);
  }
  return std::min(ask_for_attestations_at_, departures_.empty() ? never : departures_.back().first);
}

}  // namespace keelhold
