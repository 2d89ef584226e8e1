// The quick rule, under leaders that propose nothing.

#include <gtest/gtest.h>

#include "consensus/backstop.hpp"
#include "unit/consensus/voter.hpp"

namespace keelhold {
namespace {

struct LeaderMonitors : testing::Test, Voter {
  void begin(View view) {
    deliver(member(terms.leader_of(view)), new_view(view));
    ASSERT_TRUE(is_in(view));
  }

  void list(Seat seat, const std::vector<SharedBatch>& batches) {
    Summary listing = summary(batches);
    listing.serial = ++serial;
    ordering->on_message(member(seat).lease, sign(member(seat), listing));
    runtime.wake();
  }

  void certify(Seat writer = 0) {
    const SharedBatch batch = batch_after(epoch, opening(writer));
    for (const Seat seat : others) list(seat, {batch});
  }

  // How long beyond its bound the leader may leave a new certificate.
  Duration overrun() {
    certify();
    const Time due = runtime.now() + ordering->leader_bound() - process.slots().length();
    EXPECT_TRUE(scheduler.run_until([&] { return ordering->views().has_complained(); }, 20s));
    list(last, {});  // so that the next leader owes nothing
    return runtime.now() - due;
  }

  static constexpr Duration stall = LeaderDebts::min_stall;
  u64 serial = 0;
};

TEST_F(LeaderMonitors, ASeatKeepsItsDebtHoweverManyOthersHaveLed) {
  EXPECT_GE(overrun(), stall);
  for (const View view : {View{2}, View{3}, View{seats}}) begin(view);
  EXPECT_LT(overrun(), stall / 4);
}

TEST_F(LeaderMonitors, ButRepaysItInTime) {
  overrun();
  begin(View{2});
  settle(30s);
  begin(View{seats});
  const Duration repaid = overrun();
  EXPECT_GT(repaid, stall / 4);
  EXPECT_LT(repaid, stall / 2);
}

TEST_F(LeaderMonitors, APauseOfThisReplicaIsChargedToNobody) {
  certify();
  settle(ordering->leader_bound() + stall / 4);
  runtime.pause_for(1s);
  settle(1s + stall / 4);
  EXPECT_FALSE(ordering->views().has_complained());
  settle(stall);
  EXPECT_TRUE(ordering->views().has_complained());
}

TEST_F(LeaderMonitors, OnlyALeaderInArrearsIsRemindedAtOnce) {
  certify();
  settle(beat / 2);
  EXPECT_TRUE(outlet.sent<Reminder>().empty());
  settle(ordering->leader_bound());
  ASSERT_EQ(outlet.sent<Reminder>().size(), 1U);
  settle(stall / 4);
  certify(2);
  settle(process.slots().length());
  EXPECT_EQ(outlet.sent<Reminder>().size(), 2U);
}

// Its next reminder would replace the one that shows it, perhaps before the leader has read that.
TEST_F(LeaderMonitors, ACertificateThatIsTakenBackIsNotOwed) {
  certify();
  settle(beat / 2);
  list(last, {});
  settle(2s);
  EXPECT_FALSE(ordering->views().has_complained());
  EXPECT_GE(overrun(), stall);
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
  settle(2 * stall);
  EXPECT_TRUE(ordering->views().has_complained());
}

TEST_F(LeaderMonitors, TheClockStopsWhileThisReplicaIsBehindAndIsNotCleared) {
  const Summary listing = summary({batch_after(epoch, opening(0))});
  for (const Seat seat : others) ordering->on_message(member(seat).lease, sign(member(seat), listing));
  settle(ordering->leader_bound() + stall / 2);
  ordering->set_behind(true);
  settle(5s);
  ordering->set_behind(false);
  settle(stall / 4);
  EXPECT_FALSE(ordering->views().has_complained());
  settle(stall * 3 / 4);
  EXPECT_TRUE(ordering->views().has_complained());
}

TEST_F(LeaderMonitors, TheBackstopStopsTheClockWhilePeersAreOverAPipelineAhead) {
  Backstop backstop(process);
  backstop.poll(*ordering, start + limits::pipeline_depth + 1);
  certify();
  settle(1s);
  EXPECT_FALSE(ordering->views().has_complained());

  backstop.poll(*ordering, start + limits::pipeline_depth);
  runtime.wake();
  settle(1s);
  EXPECT_TRUE(ordering->views().has_complained());
}

// With no proposer, as when a summary is taken back before the leader's next block. Its reminder would go to
// itself, and so nowhere.
TEST_F(LeaderMonitors, OnlyAFollowerComplainsOfACertificateThatIsNotProposed) {
  const auto complains_under = [&](Seat leader) {
    EffectQueue effects;
    Context context{process, effects, terms};
    context.terms.first_leader = leader;
    SummaryTable table(context);
    Lanes lanes(context, table, Tips{});
    Summariser summariser(context, table, lanes, Tips{});
    Agreement agreement(context, lanes, summariser, start);
    Views views(context, agreement);
    LeaderMonitor monitor(context, table, agreement, views);

    const Summary listing = summary({batch_after(epoch, opening(0))});
    for (const Seat seat : others) table.on_summary(member(seat).lease, sign(member(seat), listing));
    for (const Time end = runtime.now() + 1s; runtime.now() < end; scheduler.run_for(1ms)) monitor.poll(true);
    return views.has_complained();
  };
  EXPECT_FALSE(complains_under(own_seat));
  EXPECT_TRUE(complains_under(last));
}

}  // namespace
}  // namespace keelhold
