// Honest replicas on machines that have too little processor time for their load.

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

class BusyMachines : public Scenario {
 protected:
  static constexpr Seat rebuilt = 2;

  void begin_with_period(Duration period) {
    const Opening opening{.accounts = 4, .gateways = 2, .institutions = 2, .balance = 1000};
    begin(
        calm_plan({.opening = opening, .checkpoint_blocks = 4096, .checkpoint_operations = 300'000}, period));
  }

  // Each replica in turn waits that long for a processor, so no seat would lead better than another.
  void pay_through_waits_of(Duration wait) {
    for (int turn = 0; turn < 40; ++turn) {
      replica(static_cast<Seat>(turn % 4)).runtime().pause_for(wait);
      pay();
      stage().run_for(100ms);
    }
  }

  // For the length of a lease, every job of one seat's successors takes 500 ms. True if the lease ends.
  bool lease_ends_beside_reads_every(Duration gap) {
    constexpr GatewayId gateway = 1;
    const std::vector<LedgerRead> reads{ReadBalance{1}};
    const Time end = stage().now() + lease() + 2s;
    // In longer steps, a successor could install its checkpoint before it is slowed down.
    for (Time next_read; stage().now() < end; stage().run_for(250us)) {
      slow_down_successors();
      if (std::ranges::count(machines(rebuilt).warden()->status().alarms, "lease_ended", &Alarm::name) > 0)
        return true;
      if (stage().now() < next_read) continue;
      next_read = stage().now() + gap;
      submit(rebuilt, TestCluster::gateway_key(gateway), stage().keys.read_request(gateway, reads));
    }
    return false;
  }

  void slow_down_successors() {
    for (const SeatMachines::Room& room : machines(rebuilt).rooms()) {
      Process* process = room.process();
      if (process == nullptr || process->replica() == nullptr ||
          process->lease().terms.incarnation <= seated(rebuilt))
        continue;
      process->runtime().options().shortest_job = process->runtime().options().longest_job = 500ms;
    }
  }
};

TEST_F(BusyMachines, ControlShortWaitsForAProcessorDeposeNoLeader) {
  begin_with_period(16min);
  const View before = report(1).view;
  pay_through_waits_of(5ms);
  EXPECT_TRUE(settles());
  EXPECT_EQ(report(1).view, before);
}

TEST_F(BusyMachines, NorDoLongWaitsThatAllSeatsShare) {
  begin_with_period(16min);
  const View before = report(1).view;
  pay_through_waits_of(90ms);
  EXPECT_TRUE(settles());
  EXPECT_EQ(report(1).view, before);
}

TEST_F(BusyMachines, ControlASlowSuccessorIsSeatedInTimeUnderALightLoad) {
  begin_with_period(40s);
  EXPECT_FALSE(lease_ends_beside_reads_every(2s));
  EXPECT_GT(seated(rebuilt), Incarnation{1});
  EXPECT_TRUE(settles());
}

TEST_F(BusyMachines, SoItIsUnderALoadThatOutrunsIt) {
  begin_with_period(40s);
  const bool has_lease_ended = lease_ends_beside_reads_every(10ms);
  EXPECT_TRUE(settles());
  EXPECT_FALSE(has_lease_ended);
}

}  // namespace
}  // namespace keelhold::sim
