#include "execution/handover_pace.hpp"

namespace keelhold {
namespace {

constexpr int burst = 8;
// Two hostile wardens then hold up about 0.4% of the payments between distant sites.
constexpr int gaps_per_token = 30;
constexpr Duration max_gap = 1s;
// Far more than a leader can backdate a block by.
constexpr Duration clock_step = 1min;

}  // namespace

bool follows_other_seats(const Cluster& cluster, const std::vector<LastHandover>& handovers, Seat seat) {
  const auto is_no_earlier = [&](const LastHandover& one) { return one.height >= handovers[seat].height; };
  return std::cmp_greater_equal(std::ranges::count_if(handovers, is_no_earlier) - 1, cluster.f());
}

bool take_handover_token(const Cluster& cluster, Time& full_at, Time date) {
  const Duration refill = gaps_per_token * std::min(cluster.genesis().min_handover_gap, max_gap);
  const bool were_clocks_ahead = full_at > date + burst * refill + clock_step;
  const Time from = were_clocks_ahead ? date : std::max(full_at, date);
  if (refill > 0s && from + refill > date + burst * refill) return false;
  full_at = from + refill;
  return true;
}

}  // namespace keelhold
