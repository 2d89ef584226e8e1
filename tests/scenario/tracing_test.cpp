// A sampled transfer's trace, from a gateway through a door and the replicas, and back.

#include "protocol/trace.hpp"
#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

using Tracing = Scenario;

TEST_F(Tracing, TheStagesOfATransferAddUpToItsWait) {
  using keelhold::Stage;  // not the simulator's
  begin_with_doors();
  Trace sum;
  int traced = 0;
  for (int paid = 0; paid < 100; ++paid) {
    const Time called = member().runtime()->now();
    bool is_answered = false;
    const auto done = [&](const PayAnswer& /*answer*/) {
      is_answered = true;
      const auto trace = member().gateway()->trace_of_call(called);
      if (!trace) return;
      ++traced;
      EXPECT_EQ(trace->total(), member().runtime()->now() - called);
      for (std::size_t stage = 0; stage < stage_count; ++stage) sum.stages[stage] += trace->stages[stage];
    };
    member().gateway()->payer(0)->pay({.key = std::to_string(paid), .operations = {Payment{0, 1, 1}}}, never,
                                      done);
    member().runtime()->wake();
    ASSERT_TRUE(eventually([&] { return is_answered; }));
  }
  EXPECT_GT(traced, 0);
  EXPECT_LT(traced, 50);
  for (const Stage stage : {Stage::gateway_queue, Stage::gateway_network, Stage::door_network,
                            Stage::batch_sync, Stage::propose, Stage::lock_sync, Stage::decide})
    EXPECT_GT(sum[stage], 0s) << stage_names[index_of(stage)];
}

}  // namespace
}  // namespace keelhold::sim
