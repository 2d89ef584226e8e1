// One hostile replica calls the roll, though it has not restarted. Its warden and all other seats are honest.

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

class FalseRollCalls : public Scenario {
 protected:
  static constexpr Seat hostile = 3;

  void rebuild_and_pay(Seat seat) {
    const Incarnation before = seated(seat);
    rebuild(seat);
    ASSERT_TRUE(eventually([&] { return seated(seat) > before && machines(seat).is_voting(); }));
    stage().run_for(7s);
    ASSERT_TRUE(settles());
    stage().run_for(200ms);
  }

  // Once in each of three epochs, which rebuilds of an honest seat end.
  void rebuild_three_times(bool calls_roll) {
    begin();
    Process& caller = take_over(hostile);
    std::set<PeerId> peers;
    caller.hooks.send_to_peer = [&](PeerId peer, const PeerMessage& message) {
      if (is<SharedSummary>(message)) peers.insert(peer);
      caller.node().send_to(peer, message);
    };
    for (int round = 0; round < 3; ++round) {
      peers.clear();
      stage().run_for(1s);
      const CallRoll call{report(1).epoch, 1, report(1).view + 1};
      for (const PeerId peer : peers) {
        if (calls_roll) caller.node().send_to(peer, RecoveryMessage(call));
      }
      stage().run_for(1s);
      rebuild_and_pay(0);
    }
    caller.hooks = {};
  }
};

// The control.
TEST_F(FalseRollCalls, WithoutThemTheFirstSeatKeepsTheLead) {
  rebuild_three_times(false);
  EXPECT_EQ(report(1).leader, 0);
}

TEST_F(FalseRollCalls, DoNotBringTheLastSeatTheLeadForGood) {
  rebuild_three_times(true);
  for (Seat seat = 0; seat < 4; ++seat) rebuild_and_pay(seat);
  EXPECT_NE(report(1).leader, hostile);
}

TEST_F(FalseRollCalls, DeposeNobody) {
  rebuild_three_times(true);
  EXPECT_EQ(report(1).leader, 0);
  EXPECT_EQ(report(1).view_changes, 0U);
}

// The hostile seat votes, so nothing times out, and it never answers, so the caller cannot see that.
TEST_F(FalseRollCalls, ATrueCallerIsRebuiltThoughAHostileSeatIgnoresIt) {
  begin();
  Process& ignorer = take_over(hostile);
  ignorer.hooks.from_peer = [](PeerId /*from*/, PeerMessage& message) { return !is<CallRoll>(message); };
  restart({2});
  EXPECT_TRUE(eventually([&] { return machines(2).is_voting() || machines(2).awaits_seats(); }, 20s));
  EXPECT_TRUE(machines(2).is_voting());
  EXPECT_EQ(report(1).view_changes, 0U);
  EXPECT_TRUE(settles());
}

}  // namespace
}  // namespace keelhold::sim
