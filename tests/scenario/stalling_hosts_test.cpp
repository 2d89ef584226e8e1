// Seven seats at distant sites, on hosts that stand still now and then.

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

class StallingHosts : public Scenario {
 protected:
  static constexpr Seat honest_seats = 5;

  void SetUp() override {
    begin(7);
    stage().network.weather = {.shortest_delay = 5ms, .longest_delay = 6ms};
    read_for(2s);
  }

  void read_for(Duration length) {
    for (const Time end = stage().now() + length; stage().now() < end; stage().run_for(10ms)) {
      ++reads_;
      submit(static_cast<Seat>(reads_ % honest_seats), TestCluster::gateway_key(1),
             stage().keys.read_request(1, {ReadBalance{reads_}}));
    }
  }

  void complain_and_never_vote(Seat seat) {
    Process& process = take_over(seat);
    process.hooks.send_to_peer = [&process](PeerId peer, const PeerMessage& message) {
      if (is<Echo>(message)) process.node().send_to(peer, message);
      if (const auto* honest = as<Progress>(message)) {
        const Progress complaint{honest->epoch, honest->view, honest->in_view, honest->view + 1};
        process.node().send_to(peer, OrderingMessage(complaint));
      }
    };
  }

  void stall_each_honest_host_twice(Duration length) {
    for (int turn = 0; turn < 2 * honest_seats; ++turn) {
      replica(static_cast<Seat>(turn % honest_seats)).runtime().pause_for(length);
      read_for(300ms);
    }
  }

 private:
  u64 reads_ = 0;
};

TEST_F(StallingHosts, DeposeNoHonestLeaderBesideTwoSeatsThatComplain) {
  ASSERT_EQ(report(1).view, View{});
  complain_and_never_vote(5);
  complain_and_never_vote(6);
  stall_each_honest_host_twice(20ms);
  ASSERT_EQ(report(1).view, View{});
  stall_each_honest_host_twice(100ms);
  EXPECT_TRUE(settles());
  EXPECT_EQ(report(1).view, View{});
}

}  // namespace
}  // namespace keelhold::sim
