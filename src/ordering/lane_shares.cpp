#include "ordering/lane_shares.hpp"

#include "base/rank.hpp"

namespace keelhold {
namespace {

constexpr Duration fading_time = 100ms;
// A request may need its signature checked, and has a result to hash.
constexpr u64 operations_per_request = 40;
// For each fading time: 10,000 single transfers a second, or 400,000 in batches.
constexpr u64 allowance = 40'000;

}  // namespace

void LaneShares::advance_to(Time now) {
  if (now < next_change()) return;
  const auto stretched = static_cast<u64>((fading_time + (now - advanced_to_)).count());
  for (u64& work : recent_work_) work = work * fading_time.count() / stretched;
  advanced_to_ = now;
}

void LaneShares::charge(const Batch& batch) {
  recent_work_[batch.lane] += operations_per_request * batch.size() + batch.operations();
}

bool LaneShares::has_room(Seat lane) const {
  const u64 work = recent_work_[lane];
  return work <= allowance || work <= allowance + nth_highest(recent_work_, rank_) * 3 / 2;
}

}  // namespace keelhold
