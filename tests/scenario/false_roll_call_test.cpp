// One hostile replica calls the roll, though it has not restarted. Its warden and all other seats are honest.

#include "fakes/known_bug.hpp"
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
  const KnownBug known("S1540");
  EXPECT_NE(report(1).leader, hostile);
}

}  // namespace
}  // namespace keelhold::sim
