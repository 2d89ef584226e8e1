// What too little processor time does to a rebuild. It may make it late, and must not stop the service.

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

class SlowRebuilds : public Scenario {
 protected:
  // Checkpoints are as rare as in a real cluster.
  void begin_with_period(Duration period) {
    begin(calm_plan({.opening = {.accounts = 4, .gateways = 2, .institutions = 2, .balance = 1000},
                     .checkpoint_blocks = 4096,
                     .checkpoint_operations = 300'000},
                    period));
  }

  // Starts a rebuild, and returns the successor before it has heard from anybody.
  Process& start_successor(Seat seat) {
    rebuild(seat);
    Process* successor = nullptr;
    const auto runs = [&] {
      for (const SeatMachines::Room& room : machines(seat).rooms()) {
        if (room.process() != nullptr && room.process()->replica() != nullptr &&
            room.process()->lease().terms.incarnation > seated(seat))
          successor = room.process();
      }
      return successor != nullptr;
    };
    if (!eventually(runs)) throw std::runtime_error("no successor was started");
    return *successor;
  }

  bool has_alarm(Seat seat, std::string_view name) {
    return std::ranges::count(machines(seat).warden()->status().alarms, name, &Alarm::name) > 0;
  }
};

// Were two of four seated far behind, nothing could commit, not even the handovers that would replace them.
TEST_F(SlowRebuilds, SuccessorsThatGetNoBlocksAreLateAndTheirPredecessorsServe) {
  begin_with_period(30s);
  order_blocks_through(Height{100});
  drop([](Seat, Seat, const PeerMessage& message) { return is<Blocks>(message); });
  rebuild(2);
  rebuild(3);
  stage().run_for(20s);
  EXPECT_TRUE(has_alarm(2, "rebuild_late") && has_alarm(3, "rebuild_late"));
  EXPECT_TRUE(settles());
  stage().run_for(lease());
  EXPECT_TRUE(has_alarm(2, "lease_ended") && has_alarm(3, "lease_ended"));
  EXPECT_TRUE(settles());

  heal();
  EXPECT_TRUE(eventually([&] { return seated(2) > Incarnation{1} && seated(3) > Incarnation{1}; }));
  EXPECT_TRUE(settles());
}

// It was ready only just within its minute.
TEST_F(SlowRebuilds, ASuccessorThatFallsBehindDuringTheDrainIsNeitherSeatedNorGivenUp) {
  begin_with_period(16min);
  Process& successor = start_successor(2);
  successor.hooks.from_peer = [](PeerId, PeerMessage&) { return false; };
  stage().run_for(58s);
  successor.hooks = {};
  ASSERT_TRUE(eventually([&] { return machines(2).warden()->status().rebuild_step == "draining"; }));
  successor.hooks.from_peer = [](PeerId, PeerMessage& message) { return is<Standing>(message); };
  order_blocks_through(Height{50});
  stage().run_for(5s);
  ASSERT_EQ(seated(2), Incarnation{1});
  ASSERT_EQ(machines(2).warden()->status().successor.value().incarnation, Incarnation{2});
  successor.hooks = {};
  EXPECT_TRUE(eventually([&] { return seated(2) == Incarnation{2}; }));
  EXPECT_TRUE(settles());
}

TEST_F(SlowRebuilds, ASuccessorIsSuppliedByPeersThatHaveNoTimeForBackgroundWork) {
  begin_with_period(16min);
  order_blocks_through(Height{100});
  for (Seat seat = 0; seat < 4; ++seat) replica(seat).runtime().stall_bulk_read(1h);
  rebuild(2);
  EXPECT_TRUE(eventually([&] { return seated(2) == Incarnation{2} && machines(2).is_voting(); }));
  EXPECT_TRUE(settles());
}

// Ten blocks a second, of 500 requests in all, would take seven minutes to fill a checkpoint.
TEST_F(SlowRebuilds, ASlowClusterLeavesASuccessorLittleToReplay) {
  begin_with_period(16min);
  constexpr GatewayId gateway = 1;
  const std::vector<LedgerRead> reads(600, ReadBalance{1});  // count as much as 50 requests
  for (int block = 0; block < 600; ++block) {
    submit(1, TestCluster::gateway_key(gateway), stage().keys.read_request(gateway, reads));
    stage().run_for(100ms);
  }
  ASSERT_GE(report(1).executed, Height{600});
  std::size_t replayed = 0;
  stage().on_send = [&](const FakeNode&, const PeerMessage& message) {
    if (const auto* contents = as<Contents>(message)) replayed += contents->batches.size();
  };
  rebuild(2);
  ASSERT_TRUE(eventually([&] { return seated(2) == Incarnation{2} && machines(2).is_voting(); }));
  stage().on_send = nullptr;
  EXPECT_LE(replayed, 100U);
  EXPECT_TRUE(settles());
}

}  // namespace
}  // namespace keelhold::sim
