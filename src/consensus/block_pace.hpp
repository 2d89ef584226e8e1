#pragma once

#include "base/allowance.hpp"
#include "consensus/context.hpp"

namespace keelhold {

// Finds a leader that orders blocks faster than an honest one ever does. The votes for them would fill the
// links between honest replicas, and the queues would pass for a slow network and stretch the leader's bound.
//
// Blocks must be too fast both by this replica's clock and by the ledger's. A replica that works off a
// backlog sees only the first, and faulty seats can bring about the second under an honest leader.
class BlockPace {
 public:
  explicit BlockPace(const Cluster& cluster)
      : cost_(ClockSlots(cluster).min_block_gap() * 7 / 8),
        seats_(cluster.seats(), {Allowance(burst), Allowance(burst)}) {}

  // Counts a block that has been executed while that seat leads. True if it is one too many.
  bool is_exceeded_by_block(Seat leader, Time now, Time ledger_time) {
    const bool by_own_clock = is_exceeded(seats_[leader].by_own_clock, now);
    const bool by_ledger = is_exceeded(seats_[leader].by_ledger, ledger_time);
    return by_own_clock && by_ledger;
  }

 private:
  static constexpr Duration burst = 250ms;

  struct Allowances {
    Allowance by_own_clock;
    Allowance by_ledger;
  };

  // It runs into debt, up to a limit, or a leader could exceed the two clocks with different blocks.
  bool is_exceeded(Allowance& allowance, Time now) const {
    const bool is_spent = !allowance.allows(now);
    if (allowance.allows(now + burst)) allowance.spend(now, cost_);
    return is_spent;
  }

  Duration cost_;  // a little less than an honest leader's gap, since clocks slew
  std::vector<Allowances> seats_;
};

}  // namespace keelhold
