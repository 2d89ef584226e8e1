// W19: a replica's word alone never makes its warden say that the cluster has stopped.

#include <gtest/gtest.h>

#include "unit/warden/seat_rig.hpp"

namespace keelhold {
namespace {

// The seat's replica says so all the time. The other seats go on deciding and attesting blocks.
bool raises_votes_lost_for_a_minute(u32 claimed_unfit_seats) {
  SeatRig rig;
  rig.tamper_report = [=](Incarnation /*own*/, ReplicaReport& report) {
    report.disk.unfit_seats = claimed_unfit_seats;
  };
  int raised = 0;
  for (int second = 0; second < 60; ++second) {
    ++rig.sealed;
    rig.run_for(1s);
    if (rig.has_alarm("votes_lost")) ++raised;
  }
  EXPECT_GT(rig.warden->status().epoch, Epoch{}) << "the warden has seen handovers commit";
  return raised > 30;
}

TEST(LyingReports, ControlAnHonestReplicaRaisesNothing) {
  EXPECT_FALSE(raises_votes_lost_for_a_minute(0));
}

// alerts.yml: "No rule pages on such words unless more than f seats say the same."
TEST(LyingReports, OneReplicaCannotDeclareThatTheClusterHasStopped) {
  EXPECT_FALSE(raises_votes_lost_for_a_minute(3));
}

TEST(LyingReports, AFlooderThatOnlyAProcessNamesIsCalledUnconfirmed) {
  SeatRig rig;
  rig.tamper_report = [](Incarnation /*own*/, ReplicaReport& report) { report.flooded_from = 0x0a000001; };
  rig.run_for(2s);
  const std::vector<Alarm> alarms = rig.warden->status().alarms;
  const auto flood = std::ranges::find(alarms, "connection_flood", &Alarm::name);
  ASSERT_NE(flood, alarms.end());
  EXPECT_TRUE(flood->detail.ends_with("unconfirmed")) << flood->detail;
}

TEST(LyingReports, AnIdleClusterHasNotStoppedButOneThatOrdersNoReadHas) {
  SeatRig rig;
  rig.handovers_commit = false;
  rig.tamper_report = [](Incarnation /*own*/, ReplicaReport& report) { report.disk.unfit_seats = 3; };
  for (int tenth = 0; tenth < 200; ++tenth) {
    rig.run_for(100ms);
    ASSERT_FALSE(rig.has_alarm("votes_lost"));
  }
  rig.tamper_with_answer = [](Answer& answer) { answer.attested = nullptr; };
  rig.run_for(5s);
  EXPECT_TRUE(rig.has_alarm("votes_lost"));
}

// Or a process could hide from `relink` by saying nothing.
TEST(Statuses, NameTheProgramOfAProcessThatDoesNotReport) {
  SeatRig rig;
  rig.hosts[0]->disks[0].hangs = true;
  rig.tamper_bay = [](BayReport& bay) {
    if (bay.process) bay.process->image = Digest{1};
  };
  rig.run_for(2s);
  ASSERT_NE(rig.process_of({1}), nullptr);
  EXPECT_EQ(rig.warden->status().incumbent.image, Digest{1});
}

}  // namespace
}  // namespace keelhold
