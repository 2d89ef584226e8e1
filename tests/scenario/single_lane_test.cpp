// A leader answers for each lane: for those that it holds back, and for those that are kept from it.

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

class SingleLanes : public Scenario {
 protected:
  void read_through(const std::vector<Seat>& doors, int rounds) {
    for (int round = 0; round < rounds; ++round) {
      for (const Seat door : doors)
        submit(door, TestCluster::gateway_key(1),
               stage().keys.read_request(1, {ReadBalance{next_account_++}}));
      stage().run_for(3ms);
    }
  }

  // The leader hears lane 1's owner late, so its own summary keeps that lane back in every certificate.
  void read_while_one_lane_is_held_for(Duration hold) {
    Process& leader = take_over(0);
    leader.hooks.from_peer = [&](PeerId from, PeerMessage& message) {
      if (leader.node().peer(from)->lease().terms.seat != 1) return !is<Reminder>(message);
      if (!is<SharedBatch>(message) && !is<SharedSummary>(message)) return !is<Reminder>(message);
      leader.runtime().post(hold,
                            [&leader, from, message] { leader.replica()->on_peer_message(from, message); });
      return false;
    };
    read_through({1, 2, 3}, 500);
    leader.hooks = {};
  }

  // Only with its owner's summary is such a lane certified, so the leader learns of it by reminders alone.
  void read_through_lanes_that_are_kept_from_the_leader(const std::vector<Seat>& owners, Duration delay) {
    stage().network.weather = {.shortest_delay = delay, .longest_delay = delay + 200us};
    stage().run_for(2s);
    for (const Seat owner : owners) take_over(owner);
    drop([=](Seat from, Seat to, const PeerMessage& message) {
      const bool tells_of_a_lane =
          is<SharedBatch>(message) || is<SharedSummary>(message) || is<Reminder>(message);
      return to == 0 && tells_of_a_lane && std::ranges::count(owners, from) > 0;
    });
    const Height before = report(1).executed;
    read_through(owners, 1000);
    EXPECT_GT(report(1).executed, before + 20);
  }

 private:
  AccountId next_account_ = 0;
};

// Lane 1's owner alone finds it late as a habit. The others must notice too.
TEST_F(SingleLanes, ALeaderThatHoldsOneBackIsReplaced) {
  begin();
  stage().run_for(1s);
  read_while_one_lane_is_held_for(3 * report(1).leader_bound);
  EXPECT_EQ(report(2).view, View{1});
  EXPECT_TRUE(settles());
}

TEST_F(SingleLanes, ALeaderIsNotDeposedForOneThatIsKeptFromIt) {
  begin();
  read_through_lanes_that_are_kept_from_the_leader({3}, 2ms);
  EXPECT_EQ(report(1).view, View{});
  EXPECT_TRUE(settles());
}

TEST_F(SingleLanes, NorForTwoAmongDistantSeats) {
  begin(7);
  read_through_lanes_that_are_kept_from_the_leader({5, 6}, 15ms);
  EXPECT_EQ(report(1).view, View{});
  EXPECT_TRUE(settles());
}

}  // namespace
}  // namespace keelhold::sim
