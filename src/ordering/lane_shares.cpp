#include "ordering/lane_shares.hpp"

#include "base/rank.hpp"

namespace keelhold {
namespace {

constexpr Duration fading_time = 100ms;
// For each fading time: 10,000 requests a second, and 100,000 operations. While the other lanes have few
// requests that it could hold up, a lane may have up to 400,000.
constexpr u64 request_allowance = 1000;
constexpr u64 least_operation_allowance = 10'000;
constexpr u64 most_operation_allowance = 40'000;
constexpr u64 operations_yielded_per_request = 60;
// However busy the others are, a seat has at most 50,000 requests a second, and those 400,000 operations.
constexpr u64 most_requests = 5000;
// More than a real request takes besides its operations. One that is never executed may be padded at will.
constexpr u64 bytes_per_request = 1 * kib;
// Work is counted in these parts, so that rounding loses little as it fades.
constexpr u64 parts = 64;

}  // namespace

void LaneShares::advance_to(Time now) {
  if (now < next_change()) return;
  const auto stretched = static_cast<u64>((fading_time + (now - advanced_to_)).count());
  for (std::vector<u64>* recent : {&recent_requests_, &recent_operations_}) {
    for (u64& work : *recent) work = work * fading_time.count() / stretched;
  }
  advanced_to_ = now;
}

void LaneShares::charge(const Batch& batch) {
  recent_requests_[batch.lane.seat] += parts * batch.size();
  const u64 further_bytes = batch.bytes() - std::min<u64>(batch.bytes(), bytes_per_request * batch.size());
  recent_operations_[batch.lane.seat] +=
      parts * std::max<u64>(batch.operations(), further_bytes / sizeof(Transfer));
}

bool LaneShares::has_room(Seat seat) const {
  if (recent_requests_[seat] > parts * most_requests) return false;
  if (recent_operations_[seat] > parts * most_operation_allowance) return false;
  const auto is_within = [&](const std::vector<u64>& recent, u64 allowance) {
    return recent[seat] <= allowance || recent[seat] <= allowance + nth_highest(recent, rank_) * 3 / 2;
  };
  if (!is_within(recent_requests_, parts * request_allowance)) return false;
  if (recent_operations_[seat] <= parts * least_operation_allowance) return true;
  const u64 yielded = std::min(nth_highest(recent_requests_, rank_) * operations_yielded_per_request,
                               parts * (most_operation_allowance - least_operation_allowance));
  return is_within(recent_operations_, parts * most_operation_allowance - yielded);
}

}  // namespace keelhold
