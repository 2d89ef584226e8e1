// A seat is restored from snapshots, but for one host, whose agent runs on.

#include <gtest/gtest.h>

#include "unit/warden/seat_rig.hpp"

namespace keelhold {
namespace {

class RestoredWardens : public testing::Test {
 protected:
  // As the warden did after the snapshot.
  void order_at_every_host(u64 serial) {
    for (const auto& host : rig.hosts) host->deliver(BayOrder{0, serial, Kill{}});
  }

  SeatRig rig;
};

TEST_F(RestoredWardens, AreObeyedByAgentsThatHaveTakenLaterOrders) {
  rig.run_for(2s);
  order_at_every_host(1000);
  const Incarnation before = rig.seated;
  EXPECT_TRUE(rig.run_until([&] { return rig.seated > before; }, 2min));
  rig.run_for(1min);
  EXPECT_FALSE(rig.has_alarm("vault_down"));
}

TEST_F(RestoredWardens, RepeatAnOrderThatWasIgnored) {
  rig.run_for(2s);
  rig.kill_warden();
  order_at_every_host(1000);
  rig.run_for(1s);
  rig.tamper_bay = [](BayReport& bay) { bay.serial = 0; };
  rig.start_warden();
  rig.run_for(3s);
  rig.tamper_bay = nullptr;
  rig.run_for(1min);
  EXPECT_FALSE(rig.has_alarm("vault_down"));
  EXPECT_NE(rig.process_of(rig.seated), nullptr);
}

TEST_F(RestoredWardens, TakeNoSerialThatWouldEndTheirTerm) {
  rig.run_for(2s);
  rig.tamper_bay = [](BayReport& bay) { bay.serial = ~u64{0}; };
  rig.run_for(1s);
  rig.tamper_bay = nullptr;
  const Incarnation before = rig.seated;
  EXPECT_TRUE(rig.run_until([&] { return rig.seated > before; }, 30min));
  EXPECT_LT(rig.replica_grants.back().lease.terms.number, incarnations_per_term);
}

TEST(LateSeats, CostAReplicaThatWaitedForThemNoRebuild) {
  SeatRig rig;
  RollCallReport call{.waited = 6s, .absent = {3}};
  rig.tamper_report = [&](Incarnation /*replica*/, ReplicaReport& report) {
    report.disk.roll_call.value = call;
  };
  rig.run_for(2s);
  call.absent.clear();
  rig.run_for(1s);
  EXPECT_EQ(rig.replica_grants.size(), 1U);
  rig.run_for(6s);
  EXPECT_GT(rig.replica_grants.size(), 1U);
}

}  // namespace
}  // namespace keelhold
