// The quick rule, under leaders that propose nothing.

#include <gtest/gtest.h>

#include "unit/consensus/voter.hpp"

namespace keelhold {
namespace {

struct LeaderMonitors : testing::Test, Voter {
  void begin(View view) {
    deliver(member(terms.leader_of(view)), new_view(view));
    ASSERT_TRUE(is_in(view));
  }

  // How long beyond its bound the leader may leave a new certificate.
  Duration overrun() {
    Summary listing = summary({batch_after(epoch, opening(0))});
    listing.serial = ++serial;
    for (const Seat seat : others) ordering->on_message(member(seat).lease, sign(member(seat), listing));
    const Time due = runtime.now() + ordering->leader_bound();
    runtime.wake();
    EXPECT_TRUE(scheduler.run_until([&] { return ordering->views().has_complained(); }, 20s));
    return runtime.now() - due;
  }

  u64 serial = 0;
};

TEST_F(LeaderMonitors, ASeatHasNoFreshGraceAfterFewerThanFOthersHaveLed) {
  EXPECT_GE(overrun(), LeaderMonitor::grace);
  begin(View{2});
  begin(View{seats});
  EXPECT_LT(overrun(), LeaderMonitor::grace / 4);
}

TEST_F(LeaderMonitors, NoClockStartsUntilThisDiskHasTheBatch) {
  outlet.hold_syncs();
  const SharedBatch batch = batch_after(epoch, opening(0));
  deliver(member(0), batch);
  for (const Seat seat : others) deliver(member(seat), sign(member(seat), summary({batch})));
  settle(1s);
  EXPECT_FALSE(ordering->views().has_complained());
  outlet.sync();
  settle(ordering->leader_bound());
  EXPECT_FALSE(ordering->views().has_complained());
  settle(2 * LeaderMonitor::grace);
  EXPECT_TRUE(ordering->views().has_complained());
}

TEST_F(LeaderMonitors, TheClockStopsWhileThisReplicaIsBehindAndIsNotCleared) {
  const Summary listing = summary({batch_after(epoch, opening(0))});
  for (const Seat seat : others) ordering->on_message(member(seat).lease, sign(member(seat), listing));
  settle(ordering->leader_bound() + LeaderMonitor::grace / 2);
  ordering->set_behind(true);
  settle(5s);
  ordering->set_behind(false);
  settle(LeaderMonitor::grace / 4);
  EXPECT_FALSE(ordering->views().has_complained());
  settle(LeaderMonitor::grace / 2);
  EXPECT_TRUE(ordering->views().has_complained());
}

TEST_F(LeaderMonitors, ItHasAfterFOthers) {
  overrun();
  begin(View{2});
  begin(View{3});
  begin(View{seats});
  EXPECT_GT(overrun(), LeaderMonitor::grace / 2);
}

}  // namespace
}  // namespace keelhold
