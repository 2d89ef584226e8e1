#include "door/quotas.hpp"

#include "protocol/limits.hpp"

namespace keelhold {
namespace {

// Every member may use this much, whoever is kept waiting: 7,000 single transfers a second.
constexpr std::size_t guaranteed_units_per_ms = 50;
// Three of the largest requests. A flood begins with this much, and everybody waits behind it. So the quota
// is larger only while some member is using all of it.
constexpr std::size_t unused_quota_max = 3072;
constexpr std::size_t fading_reviews = 7;
// About what replicas execute for one seat.
constexpr std::size_t max_units_per_ms = 800;
// What a door is assumed to get through. It only sizes the backlog: 35,000 single transfers.
constexpr std::size_t door_units_per_ms = 250;
// Of one member's load, this much raises the others' quotas. So two that flood do not raise each other's far.
constexpr std::size_t spread_load_per_member = 512;

// A request is late if it spends longer in the lane than this, besides the round trips and syncs.
constexpr Duration latency_margin = 10ms;
constexpr u64 prompt_per_late = 10;
constexpr Duration review_interval = 100ms;
// So many need not wait for the next review, once the last one has had a round trip to take effect.
constexpr u64 late_to_review_early = 16;

// How far ahead of its quota a gateway may be. The second outlasts any change of leader.
constexpr Duration throttled_beyond = 250ms;
constexpr Duration refused_beyond = 1s;
constexpr Duration debt_max = 2s;
// An estimate may be far too long, so it is made again after this.
constexpr Duration pause_max = 1s;

// Medium is what a busy gateway sends once it is kept waiting.
enum Size : u32 { small, medium, large };

Size size_of(std::size_t cost) {
  return cost <= 48 ? small : cost <= 160 ? medium : large;
}

}  // namespace

Duration Quotas::round_trip_target() const {
  return latency_margin + 3 * quorum_delay_;
}

// No member fills more than half of the lane's credit.
std::size_t Quotas::quota_for(std::size_t units_per_ms) const {
  return std::min(limits::lane_bytes / limits::min_operation_bytes / 2,
                  static_cast<std::size_t>(round_trip_target().count()) * units_per_ms / 1000);
}

std::size_t Quotas::quota_min() const {
  return quota_for(guaranteed_units_per_ms);
}

// Half of the others' load comes on top, so the quota never caps a load that is spread over many members.
std::size_t Quotas::quota_of(const Payer& payer, const Member& member) const {
  if (!payer.may_borrow) return quota_min();
  return std::max(quota_, quota_min()) +
         (spread_load_ - std::min(member.in_flight, spread_load_per_member)) / 2;
}

// How long the member takes to earn that much.
Duration Quotas::time_for(std::size_t cost, const Payer& payer, const Member& member) const {
  return Duration(cost * 1000 * quota_min() / (guaranteed_units_per_ms * quota_of(payer, member)));
}

void Quotas::charge(const Payer& payer, std::size_t cost) {
  const Time now = runtime_.now();
  review(now);
  Member& member = members_[payer.member];
  Time& until = member.gateways[payer.gateway].in_debt_until;
  until =
      std::min(std::max(until, now) + time_for(cost * member.gateways.size(), payer, member), now + debt_max);
}

Quotas::Lead Quotas::lead_of(const Payer& payer) const {
  const auto found = members_.find(payer.member);
  if (found == members_.end()) return {};
  const Member& member = found->second;
  const auto gateway = member.gateways.find(payer.gateway);
  if (gateway == member.gateways.end()) return {};
  // What fair queueing will serve before the end of this gateway's backlog: of its member, and in all.
  const std::size_t of_member = std::min(gateway->second.backlog * member.gateways.size(), member.backlog);
  const std::size_t in_all = std::min(of_member * waiting_.flow_count(), waiting_.cost());
  return {
      .backlog = std::max(time_for(of_member, payer, member), Duration(in_all * 1000 / door_units_per_ms)),
      .debt = std::max(gateway->second.in_debt_until - runtime_.now(), 0us)};
}

Duration Quotas::throttle_for(const Payer& payer) const {
  // A warden's probes must be read however long a stalled cluster has kept its requests waiting.
  const Lead lead = lead_of(payer);
  return std::clamp(lead.debt + (payer.may_borrow ? lead.backlog : 0us) - throttled_beyond, 0us, pause_max);
}

std::optional<Duration> Quotas::retry_after(const Payer& payer) const {
  const Lead lead = lead_of(payer);
  if (lead.debt + lead.backlog <= refused_beyond) return std::nullopt;
  return std::min(lead.debt + lead.backlog - throttled_beyond, pause_max);
}

bool Quotas::is_held(const Payer& payer) const {
  const auto member = members_.find(payer.member);
  return member != members_.end() && member->second.is_held;
}

bool Quotas::may_start(const Ticket& ticket) const {
  if (waiting_.can_pop()) return false;
  return !is_held(ticket.payer);
}

void Quotas::push(Item item) {
  const Ticket ticket = item;
  Member& member = members_[ticket.payer.member];
  member.backlog += ticket.cost;
  member.gateways[ticket.payer.gateway].backlog += ticket.cost;
  waiting_.push(std::move(item), ticket.payer.member, size_of(ticket.cost), ticket.payer.gateway);
}

std::optional<Quotas::Item> Quotas::pop() {
  if (!waiting_.can_pop()) return std::nullopt;
  Item item = waiting_.pop();
  Member& member = members_.at(item.payer.member);
  member.backlog -= item.cost;
  member.gateways.at(item.payer.gateway).backlog -= item.cost;
  return item;
}

void Quotas::start(const Ticket& ticket) {
  review(runtime_.now());
  Member& member = members_[ticket.payer.member];
  set_in_flight(ticket.payer, member, member.in_flight + ticket.cost);
}

void Quotas::finish(const Ticket& ticket, std::optional<Duration> round_trip) {
  Member& member = members_.at(ticket.payer.member);
  KEELHOLD_ASSERT(member.in_flight >= ticket.cost);
  // A busy member also waits for its own requests, which harms nobody else.
  if (round_trip && member.backlog == 0 && member.in_flight <= quota_min() / 2)
    ++(*round_trip > round_trip_target() ? late_ : prompt_);
  set_in_flight(ticket.payer, member, member.in_flight - ticket.cost);
}

// The last request may take a member beyond its quota, so that none is too large to start.
void Quotas::set_in_flight(const Payer& payer, Member& member, std::size_t in_flight) {
  spread_load_ -= std::min(member.in_flight, spread_load_per_member);
  spread_load_ += std::min(in_flight, spread_load_per_member);
  member.in_flight = in_flight;
  const bool is_held = in_flight >= quota_of(payer, member);
  was_used_up_ = was_used_up_ || (is_held && payer.may_borrow);
  if (is_held == std::exchange(member.is_held, is_held)) return;
  is_held ? waiting_.hold(payer.member) : waiting_.release(payer.member);
}

void Quotas::review(Time now) {
  const auto intervals = static_cast<std::size_t>((now - reviewed_at_) / review_interval);
  const bool is_urgent = late_ >= late_to_review_early && reviewed_at_ + round_trip_target() <= now;
  if (intervals == 0 && !is_urgent) return;
  reviewed_at_ = now;
  quota_ = std::max(quota_, quota_min());
  if (late_ * prompt_per_late > prompt_) {
    quota_ /= 2;
  } else {
    const bool is_wanted = was_used_up_ && intervals <= 1;
    const std::size_t limit =
        is_wanted ? quota_for(max_units_per_ms)
                  : std::max(unused_quota_max, quota_ * fading_reviews / (fading_reviews + intervals));
    quota_ = std::min(quota_ + std::max(intervals * quota_min() / 2, quota_ / 4), limit);
  }
  was_used_up_ = false;
  late_ = prompt_ = 0;

  for (auto& [id, member] : members_) {
    erase_if(member.gateways, [&](const auto& entry) {
      return entry.second.backlog == 0 && entry.second.in_debt_until <= now;
    });
  }
  erase_if(members_,
           [](const auto& entry) { return entry.second.in_flight == 0 && entry.second.gateways.empty(); });
}

}  // namespace keelhold
