// Who leads after rebuilds and changes of view, and how often a warden can end an epoch.

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

class Succession : public Scenario {
 protected:
  void hand_over(Seat seat) {
    const Incarnation before = seated(seat);
    rebuild(seat);
    ASSERT_TRUE(eventually([&] { return seated(seat) > before && machines(seat).is_voting(); }));
    stage().run_for(200ms);
  }

  // With two payments a second. Returns how many of them were made while each seat led.
  std::map<Seat, int> pay_for(Duration time) {
    std::map<Seat, int> by_leader;
    for (const Time end = stage().now() + time; stage().now() < end && !stage().failure();) {
      pay();
      stage().run_for(500ms);
      ++by_leader[world().leader()];
    }
    return by_leader;
  }

  void mute(Seat seat) {
    drop([=](Seat from, Seat, const PeerMessage& message) {
      return from == seat && std::holds_alternative<OrderingMessage>(message);
    });
  }
};

TEST_F(Succession, PeriodsOfRebuildsTakeTheLeadNoFurtherThanTheSecondSeat) {
  begin(4, 40s);
  std::map<Seat, int> by_leader = pay_for(80s);
  EXPECT_EQ(seated(0), Incarnation{3});
  EXPECT_EQ(by_leader.size(), 2U);
  EXPECT_NEAR(by_leader[1], 2 * 12, 2) << "six seconds in each";
  EXPECT_TRUE(settles());
}

TEST_F(Succession, ALeadersAccompliceDoesNotFollowIt) {
  begin(7);
  Process& leader = take_over(0);
  int named = 0;
  leader.hooks.send_to_peer = [&](PeerId peer, const PeerMessage& message) {
    const auto* honest = as<Proposal>(message);
    if (honest == nullptr) return leader.node().send_to(peer, message);
    Proposal proposal = *honest;
    proposal.block.deputy = 4;
    proposal.is_vote = true;
    const Ballot ballot{proposal.block.epoch, proposal.view, proposal.block.height,
                        digest_of(proposal.block)};
    proposal.signature = stage().cluster().sign(leader.identity().key, digest_of(ballot));
    leader.node().send_to(peer, OrderingMessage(proposal));
    ++named;
  };
  hand_over(0);
  EXPECT_GT(named, 0);
  EXPECT_EQ(report(2).view_changes, 0U);
  EXPECT_EQ(report(2).leader, 1);
}

TEST_F(Succession, AStandInThatIsAwayCostsNoTimeoutAndIsNotAskedAgain) {
  begin();
  mute(1);
  stage().run_for(1s);
  rebuild(0);
  ASSERT_TRUE(eventually([&] { return seated(0) == Incarnation{2}; }));
  EXPECT_TRUE(eventually([&] { return report(2).view == View{1}; }, 30ms));
  pay_for(7s);
  EXPECT_EQ(report(2).leader, 0);
  hand_over(0);
  EXPECT_EQ(report(2).leader, 2);
  EXPECT_EQ(report(2).view_changes, 1U);
}

TEST_F(Succession, NeitherOfTwoSilentSeatsIsWaitedForAfterAHandover) {
  begin(7);
  mute(1);
  mute(2);
  stage().run_for(1s);
  const Epoch before = report(3).epoch;
  rebuild(0);
  ASSERT_TRUE(eventually([&] { return report(3).epoch > before; }));
  stage().run_for(20ms);
  EXPECT_EQ(report(3).leader, 3);
  heal();
  EXPECT_TRUE(settles());
}

// The simulator's watch compares the turns of every replica that attests.
TEST_F(Succession, ReplicasThatRestartOrAreRebuiltKnowARankingThatIsNotByNumber) {
  begin();
  mute(1);
  stage().run_for(1s);
  hand_over(0);
  pay_for(7s);
  heal();
  hand_over(3);
  order_blocks_through(report(1).executed + 2 * stage().cluster().genesis().checkpoint_blocks);
  hand_over(1);
  ASSERT_EQ(report(2).leader, 0);
  // Their roll calls change the view.
  restart({1, 3});
  ASSERT_TRUE(eventually([&] { return machines(3).is_voting(); }));
  EXPECT_TRUE(settles());
  for (Seat seat = 0; seat < 4; ++seat) EXPECT_EQ(report(seat).leader, 2);
}

TEST_F(Succession, AWardenThatRebuildsWithoutPauseEndsTwoEpochsAMinute) {
  begin();
  const auto rebuild_for = [&](Duration time) {
    const Epoch before = report(1).epoch;
    for (const Time end = stage().now() + time; stage().now() < end; stage().run_for(200ms)) rebuild(3);
    return report(1).epoch.value - before.value;
  };
  EXPECT_GE(rebuild_for(1min), 9U);
  EXPECT_EQ(rebuild_for(1min), 2U);
  EXPECT_TRUE(settles());
}

// Seat 2's warden is away, and seat 3 spends every token that it earns.
TEST_F(Succession, NoLeaseEndsAtTheShortestPeriodThoughASeatHasNoTokens) {
  begin(4, 8s);
  machines(2).cut_power();
  for (int step = 0; step < 400 && !stage().failure(); ++step, stage().run_for(200ms)) {
    rebuild(3);
    for (const Seat seat : {0, 1, 3}) ASSERT_EQ(machines(seat).warden()->status().resumes, 0U) << int{seat};
  }
  EXPECT_GT(seated(3), Incarnation{20});
  EXPECT_TRUE(settles());
}

}  // namespace
}  // namespace keelhold::sim
