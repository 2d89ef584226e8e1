// Blocks take long because seats other than the leader are slow. Another leader would wait for them too.

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

class OverloadedLeaders : public Scenario {
 protected:
  // They answer pings at once, so the measured delay shows nothing.
  void deliver_batches_late(std::initializer_list<Seat> seats, Duration delay) {
    for (const Seat seat : seats) {
      Process& starved = replica(seat);
      starved.hooks.from_peer = [&starved, delay](PeerId from, PeerMessage& message) {
        if (!is<SharedBatch>(message) && !is<Contents>(message)) return true;
        starved.runtime().post(
            delay, [&starved, from, message] { starved.replica()->on_peer_message(from, message); });
        return false;
      };
    }
  }

  // Through three doors, so that there is always a block in the pipeline. Returns the height that it gained.
  u64 read_for(Duration length) {
    const Height before = report(0).executed;
    for (int count = 0; count < length / 50ms; ++count) {
      submit(static_cast<Seat>(count % 3), TestCluster::gateway_key(1),
             stage().keys.read_request(1, {ReadBalance{1}}));
      stage().run_for(50ms);
    }
    return report(0).executed.value - before.value;
  }

  void expect_the_same_leader_after_an_overload() {
    const u64 blocks = read_for(8s);
    EXPECT_GT(blocks, 20U);
    EXPECT_LT(blocks, 120U) << "the pipeline was never full";
    EXPECT_EQ(report(0).view_changes, 0U);
    for (Seat seat = 4; seat < 7; ++seat) replica(seat).hooks.from_peer = {};
    EXPECT_TRUE(settles());
  }
};

TEST_F(OverloadedLeaders, OneStaysThoughEveryQuorumHasAStarvedSeat) {
  begin(7);
  deliver_batches_late({4, 5, 6}, 900ms);
  expect_the_same_leader_after_an_overload();
}

TEST_F(OverloadedLeaders, SoItDoesIfHostileSeatsComplainAndLeaveAllVotesToAStarvedOne) {
  begin(7);
  for (const Seat seat : {Seat{5}, Seat{6}}) {
    Process& hostile = take_over(seat);
    hostile.hooks.send_to_peer = [&hostile](PeerId peer, const PeerMessage& message) {
      if (is<Prepare>(message) || is<Commit>(message)) return;
      const auto* progress = as<Progress>(message);
      if (progress == nullptr) return hostile.node().send_to(peer, message);
      Progress complaint = *progress;
      complaint.wish = progress->view + 1;
      hostile.node().send_to(peer, OrderingMessage(complaint));
    };
  }
  deliver_batches_late({4}, 900ms);
  expect_the_same_leader_after_an_overload();
}

// The restarted seat is present, but casts no vote in this view.
TEST_F(OverloadedLeaders, OneGoesSoonIfAnotherViewWouldBringTheMissingVote) {
  begin(7);
  for (const Seat seat : {Seat{5}, Seat{6}}) machines(seat).cut_power();
  restart({4});
  stage().run_for(1s);
  pay();
  EXPECT_TRUE(eventually([&] { return member().is_answered(never); }, 1s));
  EXPECT_EQ(report(0).view_changes, 1U);
  EXPECT_TRUE(settles());
}

}  // namespace
}  // namespace keelhold::sim
