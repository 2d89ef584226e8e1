#include "consensus/leader_debts.hpp"

#include "base/rank.hpp"

namespace keelhold {
namespace {

// With these two, a leader among steady seats can be overdue for at most a two-hundredth of the time.
constexpr Duration fee = 20ms;
constexpr Duration min_rate = 100us;
// A leader that is as unsteady as the rest must still gain on its debt, and the jitter includes no fee.
constexpr int jitters_in_rate = 2;
// It may spend in advance what the jitter repays in this time. The jitter is remembered for about as long, so
// when all seats begin to stall, the allowance rises faster than an honest leader's debt.
constexpr Duration credit = 30s;
// However large the allowance, a stall of this length spends it.
constexpr Duration max_stall = 300ms;
// A new leader gets less, or faulty seats that lead one after another could add their stalls together.
constexpr Duration max_new_leaders_stall = 120ms;
constexpr Duration new_for = 1s;
constexpr int arrears_in_allowance = 8;

static_assert(LeaderDebts::min_stall < max_new_leaders_stall && max_new_leaders_stall < max_stall);

constexpr Duration::rep cost_of_stall(Duration length) {
  return (length / 2 + fee).count() * length.count();
}

}  // namespace

Duration LeaderDebts::time_to_repay(Duration stall) {
  return Duration(cost_of_stall(stall) / min_rate.count());
}

void LeaderDebts::update(Time now, Seat leader, Duration jitter) {
  const Duration elapsed = std::clamp<Duration>(now - std::exchange(now_, now), 0s, 1h);
  const Duration rate = min_rate + jitters_in_rate * std::exchange(jitter_, jitter);
  for (Debt& debt : debts_) debt -= std::min(debt, rate.count() * elapsed.count());
  if (std::exchange(leader_, leader) != leader) leads_since_ = now;
}

void LeaderDebts::charge(Duration overdue, Duration elapsed) {
  Debt& debt = debts_[leader_];
  const bool is_new = now_ < leads_since_ + new_for;
  // Faulty seats that hand the lead to each other could cut one long stall into many cheap ones.
  debt += is_new ? cost_of_stall(min_stall) * elapsed.count() / min_stall.count()
                 : cost_of_stall(overdue) - cost_of_stall(overdue - elapsed);
  // With something over, so that it is still spent after the next repayment.
  if (overdue >= (is_new ? max_new_leaders_stall : max_stall))
    debt = std::max(debt, allowance() + allowance() / 64);
}

LeaderDebts::Debt LeaderDebts::allowance() const {
  return cost_of_stall(min_stall) + jitters_in_rate * jitter_.count() * credit.count();
}

bool LeaderDebts::is_in_arrears() const {
  return debts_[leader_] * arrears_in_allowance >= allowance();
}

void LeaderDebts::on_complaint() {
  if (nth_highest(debts_, weak_quorum_) < allowance() / 2) return;
  std::ranges::fill(debts_, 0);
}

}  // namespace keelhold
