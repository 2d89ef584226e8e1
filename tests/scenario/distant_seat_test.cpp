// Three seats are near each other, and one is far. When a near one stops voting, every quorum needs the far
// one.

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

class DistantSeats : public Scenario {
 protected:
  static constexpr Seat far = 2;
  static constexpr Seat faulty = 3;

  void begin_with_one_seat_away_by(Duration one_way) {
    begin();
    Process& process = replica(far);
    process.hooks.from_peer = [=, &process](PeerId from, PeerMessage& message) {
      process.runtime().post(
          one_way, [&process, from, message] { process.replica()->on_peer_message(from, message); });
      return false;
    };
    process.hooks.send_to_peer = [=, &process](PeerId to, const PeerMessage& message) {
      process.runtime().post(one_way, [&process, to, message] { process.node().send_to(to, message); });
    };
    read_for(2s);
  }

  void read_for(Duration length) {
    for (const Time end = stage().now() + length; stage().now() < end; stage().run_for(5ms)) {
      ++reads_;
      submit(reads_ % 2, TestCluster::gateway_key(1), stage().keys.request(1, {ReadAccount{reads_}}));
    }
  }

 private:
  u64 reads_ = 0;
};

TEST_F(DistantSeats, TheBoundComesToFitOneWhenANearSeatFallsSilent) {
  begin_with_one_seat_away_by(15ms);
  silence(faulty);
  read_for(2s);  // while the change is being measured
  const View settled = report(0).view;
  read_for(3s);
  EXPECT_EQ(report(0).view, settled);
  EXPECT_TRUE(settles());
}

// The faulty seat passes for part of a near quorum, and complains of every leader.
TEST_F(DistantSeats, LeadersSettleWhenANearSeatAnswersPingsAndNeverVotes) {
  begin_with_one_seat_away_by(75ms);
  Process& process = take_over(faulty);
  process.hooks.send_to_peer = [&process](PeerId peer, const PeerMessage& message) {
    if (is<Echo>(message)) process.node().send_to(peer, message);
    if (const auto* honest = as<Progress>(message)) {
      const Progress complaint{honest->epoch, honest->view, honest->in_view, honest->view + 1};
      process.node().send_to(peer, OrderingMessage(complaint));
    }
  };
  bool has_settled = false;
  for (int count = 0; count < 8 && !has_settled; ++count) {
    const ReplicaReport before = report(0);
    read_for(2s);
    has_settled = report(0).view == before.view && report(0).executed > before.executed;
  }
  EXPECT_TRUE(has_settled);
  process.hooks = {};
}

}  // namespace
}  // namespace keelhold::sim
