#include "consensus/lane_shares.hpp"

#include <numeric>

#include "base/rank.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

constexpr Duration fading_time = 100ms;
// For each fading time: 10,000 requests a second, and 100,000 operations. While the other lanes have few
// requests that it could hold up, a lane may have up to 400,000.
constexpr u64 request_allowance = 1000;
constexpr u64 least_operation_allowance = 10'000;
constexpr u64 most_operation_allowance = 40'000;
constexpr u64 operations_yielded_per_request = 60;
// The few seats that are left with a working door must carry the peak, with room to work off a backlog. So a
// seat may also have whatever part of 40,000 requests a second is not carried by those behind the f busiest.
constexpr u64 reserved_requests = 4000;
// The others' load gives a seat at most 50,000 requests a second, and those 400,000 operations.
constexpr u64 most_requests = 5000;
// And all seats together have this many bytes, so that a replica which is behind can catch up.
constexpr u64 most_bytes = limits::ordered_bytes_per_microsecond * fading_time.count();
// Work that a door can make up gets only this much of that: 80 MB or 208,000 requests a second.
constexpr u64 max_unpaid_bytes = 80 * fading_time.count();
static_assert(max_unpaid_bytes <= most_bytes);
// Two seats can carry all that the cluster may. One hostile door with a gateway's key gets no more than this.
constexpr u64 max_paid_bytes_per_seat = most_bytes / 2;
// More than a real request takes besides its operations. One that is never executed may be padded at will.
constexpr u64 bytes_per_request = 1 * kib;
// A seat is idle if it has under a sixteenth of the payments that f + 1 others have, and they have 1,000 a
// second each.
constexpr u64 idle_fraction = 16;
constexpr u64 min_paid_requests_of_busy_seat = 100;
// An idle seat pauses this long after a full batch, and a quarter as long after half of one. For the batches
// that one member's guaranteed quota makes at an honest door, that is less than the allowance takes anyway.
constexpr Duration pause_after_full_batch = 400ms;
// So that the small batches of its doors wait for nothing.
constexpr Duration pause_ignored = 20ms;
// Work is counted in these parts, so that rounding loses little as it fades.
constexpr u64 parts = 64;

}  // namespace

void LaneShares::advance_to(Time now) {
  if (now < next_change()) return;
  const auto stretched = static_cast<u64>((fading_time + (now - advanced_to_)).count());
  for (std::vector<u64>* recent :
       {&recent_requests_, &recent_operations_, &recent_bytes_, &paid_requests_, &paid_operations_}) {
    for (u64& work : *recent) work = work * fading_time.count() / stretched;
  }
  advanced_to_ = now;
}

void LaneShares::charge(const Batch& batch) {
  recent_requests_[batch.lane.seat] += parts * batch.size();
  const u64 further_bytes = batch.bytes() - std::min<u64>(batch.bytes(), bytes_per_request * batch.size());
  recent_operations_[batch.lane.seat] +=
      parts * std::max<u64>(batch.operations(), further_bytes / limits::min_operation_bytes);
  recent_bytes_[batch.lane.seat] +=
      parts * std::max<u64>({batch.bytes(), batch.size() * limits::least_request_bytes,
                             batch.operations() * limits::min_operation_bytes});
  if (!is_idle(batch.lane.seat)) return;
  const auto percent_full = static_cast<Duration::rep>(std::max<u64>(
      100 * batch.bytes() / limits::batch_bytes, 100 * batch.operations() / limits::batch_operations));
  const Duration pause = pause_after_full_batch * percent_full * percent_full / 10'000;
  // Batches that others have vouched for are logged even during a pause, and must not add up.
  Time& until = paused_until_[batch.lane.seat];
  until = std::min(std::max(until, advanced_to_) + pause, advanced_to_ + pause_after_full_batch);
}

void LaneShares::on_paid(Seat seat, PaidWork work) {
  paid_requests_[seat] += parts * work.requests;
  paid_operations_[seat] += parts * work.operations;
}

// The allowances and the half on top are for reads, for what is not executed yet, and for growth.
bool LaneShares::carries_payments(Seat seat) const {
  return recent_requests_[seat] <= parts * request_allowance + paid_requests_[seat] * 3 / 2 &&
         recent_operations_[seat] <= parts * least_operation_allowance + paid_operations_[seat] * 3 / 2 &&
         recent_bytes_[seat] <= parts * max_paid_bytes_per_seat;
}

// By its operations, since a payroll has few requests.
bool LaneShares::is_idle(Seat seat) const {
  const u64 of_others = nth_highest(paid_requests_, rank_);
  return of_others >= parts * min_paid_requests_of_busy_seat &&
         paid_operations_[seat] * idle_fraction < of_others;
}

// Including those that are not executed yet.
std::vector<u64> LaneShares::unpaid_requests() const {
  std::vector<u64> unpaid(recent_requests_.size());
  std::ranges::transform(recent_requests_, paid_requests_, unpaid.begin(),
                         [](u64 recent, u64 paid) { return recent - std::min(recent, paid); });
  return unpaid;
}

bool LaneShares::is_within_reserve(Seat seat) const {
  u64 carried = recent_requests_[seat] + std::reduce(recent_requests_.begin(), recent_requests_.end());
  for (std::size_t rank = 1; rank < rank_; ++rank) carried -= nth_highest(recent_requests_, rank);
  return carried <= parts * reserved_requests;
}

// Seats that have had more than an equal part wait for the others.
bool LaneShares::has_room_in_cluster(Seat seat, u64 ceiling) const {
  return recent_bytes_[seat] * recent_bytes_.size() <= parts * ceiling ||
         std::reduce(recent_bytes_.begin(), recent_bytes_.end()) <= parts * ceiling;
}

bool LaneShares::has_room(Seat seat) const {
  if (paused_until_[seat] > advanced_to_ + pause_ignored && is_idle(seat)) return false;
  if (carries_payments(seat)) return has_room_in_cluster(seat, most_bytes);
  if (!has_room_in_cluster(seat, max_unpaid_bytes)) return false;
  if (recent_requests_[seat] > parts * most_requests) return false;
  if (recent_operations_[seat] > parts * most_operation_allowance) return false;
  const auto is_within = [&](const std::vector<u64>& recent, u64 allowance) {
    return recent[seat] <= allowance || recent[seat] <= allowance + nth_highest(recent, rank_) * 3 / 2;
  };
  if (!is_within(unpaid_requests(), parts * request_allowance) && !is_within_reserve(seat)) return false;
  if (recent_operations_[seat] <= parts * least_operation_allowance) return true;
  const u64 yielded = std::min(nth_highest(recent_requests_, rank_) * operations_yielded_per_request,
                               parts * (most_operation_allowance - least_operation_allowance));
  return is_within(recent_operations_, parts * most_operation_allowance - yielded);
}

}  // namespace keelhold
