// A successor replays faster than it writes checkpoints, so it may begin to vote with one unwritten.

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

class SlowCheckpoints : public Scenario {};

TEST_F(SlowCheckpoints, StopAVoterOnlyWhenThreeAreUnwritten) {
  constexpr Seat slow = 2;
  constexpr u64 interval = 32;
  begin(calm_plan({.opening = {.accounts = 100, .gateways = 2, .institutions = 2, .balance = 1000},
                   .checkpoint_blocks = interval}));
  machines(slow).hold_warden_down(true);  // or it would replace the laggard
  ASSERT_LT(report(slow).executed, Height{interval});
  auto& runtime = replica(slow).runtime();
  const auto usual = runtime.options();
  runtime.options().shortest_job = runtime.options().longest_job = 30s;
  runtime.submit(Queue::bulk_write, [] {}, [] {});
  runtime.options() = usual;
  order_blocks_through(Height{4 * interval});
  EXPECT_EQ(report(slow).executed, Height{3 * interval});
  EXPECT_TRUE(eventually([&] { return report(slow).executed >= Height{4 * interval}; }, 60s));
}

}  // namespace
}  // namespace keelhold::sim
