// An alarm must name the trouble that there is, and no other.

#include "fakes/known_bug.hpp"
#include "scenario/stores.hpp"

namespace keelhold::sim {
namespace {

using MisleadingAlarms = StoreScenario;

void stall_bulk_writes(FakeRuntime& runtime, Duration length) {
  const auto usual = runtime.options();
  runtime.options().shortest_job = runtime.options().longest_job = length;
  runtime.submit(Queue::bulk_write, [] {}, [] {});
  runtime.options() = usual;
}

TEST_F(MisleadingAlarms, SlowCheckpointsAreNotCalledLostBatches) {
  begin(calm_plan({.opening = opening, .checkpoint_blocks = 4}));
  for (const Seat seat : {0, 1, 2}) stall_bulk_writes(replica(seat).runtime(), 30s);
  bool was_raised = false;
  for (const Time end = stage().now() + 30s; stage().now() < end; stage().run_for(200ms)) {
    pay();
    for (Seat seat = 0; seat < 4; ++seat) was_raised |= has_alarm(seat, "batches_lost");
  }
  ASSERT_TRUE(settles()) << "nothing was lost";
  EXPECT_FALSE(was_raised);
}

TEST_F(MisleadingAlarms, AClockThatStopsRebuildsIsNamed) {
  begin();
  const Incarnation first = seated(1);
  for (const auto& host : machines(1).hosts()) {
    if (host->role() == Role::replica && host.get() != machines(1).incumbent().value().host)
      host->set_clock(4800ms);
  }
  stage().run_for(2s);
  rebuild(1);
  stage().run_for(30s);
  const KnownBug known("R740");
  EXPECT_TRUE(seated(1) > first || has_alarm(1, "clock_wrong"));
}

}  // namespace
}  // namespace keelhold::sim
