// Each condition of a handover or a wipe, held back alone.

#include <gtest/gtest.h>

#include "unit/warden/seat_rig.hpp"
#include "warden/state.hpp"

namespace keelhold {
namespace {

using ReportFlaw = std::function<void(ReplicaReport&)>;

constexpr Incarnation first{1};
constexpr Incarnation second{2};

void flaw_reports_of(SeatRig& rig, Incarnation flawed, const ReportFlaw& flaw) {
  rig.tamper_report = [=](Incarnation incarnation, ReplicaReport& report) {
    if (incarnation == flawed) flaw(report);
  };
}

TEST(Handovers, WaitForASuccessorThatIsReadyAtTheAttestedHeight) {
  for (const ReportFlaw& flaw :
       std::vector<ReportFlaw>{[](ReplicaReport& report) { report.phase = ReplicaPhase::catching_up; },
                               [](ReplicaReport& report) { report.executed = report.executed - 1; }}) {
    SeatRig rig;
    rig.sealed = 3;
    flaw_reports_of(rig, second, flaw);
    rig.run_for(12s);
    EXPECT_TRUE(rig.handovers.empty());
    rig.tamper_report = {};
    EXPECT_TRUE(rig.run_until([&] { return rig.seated == second; }, 5s));
  }
}

TEST(Wipes, WaitForAnHeirThatHasTheStateAfterTheHandover) {
  for (const ReportFlaw& flaw : std::vector<ReportFlaw>{[](ReplicaReport& report) {
                                                          if (report.phase == ReplicaPhase::voting)
                                                            report.phase = ReplicaPhase::catching_up;
                                                        },
                                                        [](ReplicaReport& report) { report.epoch = {}; }}) {
    SeatRig rig;
    flaw_reports_of(rig, second, flaw);
    rig.run_for(12s);
    ASSERT_EQ(rig.seated, second);
    EXPECT_NE(rig.host_of(first), nullptr);
    rig.tamper_report = {};
    EXPECT_TRUE(rig.run_until([&] { return rig.host_of(first) == nullptr; }, 5s));
  }
}

// Until a handover to it is signed, a successor may itself be wiped at any time.
TEST(Wipes, TakeNoHeirThatHasNotBeenOfferedTheSeat) {
  SeatRig rig;
  rig.tamper_report = [](Incarnation incarnation, ReplicaReport& report) {
    if (incarnation == second) report.archive.holds_the_rest = false;
    if (incarnation > second) report.executed = {};
  };
  ASSERT_TRUE(rig.run_until([&] { return rig.process_of(second + 1) != nullptr; }, 1min));
  rig.run_for(5s);
  ASSERT_EQ(rig.seated, second);
  EXPECT_NE(rig.host_of(first), nullptr);
}

TEST(Wipes, AreDoneOnlyWhenTheAgentHasFinishedAndTheDiskIsEmpty) {
  for (const bool is_busy : {false, true}) {
    SeatRig rig;
    rig.tamper_bay = [=](BayReport& bay) {
      if (bay.serial == 0 || !bay.empty) return;
      bay.busy = is_busy;
      bay.empty = is_busy;
    };
    ASSERT_TRUE(rig.run_until([&] { return rig.seated == second && rig.host_of(first) == nullptr; }, 12s));
    rig.run_for(1s);
    const auto remembers_first = [&] {
      return load_state(rig.settings, rig.files).value().replica(first) != nullptr;
    };
    EXPECT_TRUE(remembers_first());
    rig.tamper_bay = {};
    rig.run_for(2s);
    EXPECT_FALSE(remembers_first());
  }
}

TEST(Successors, NeverStartOnADiskThatHoldsAnything) {
  SeatRig rig;
  RigHost& next = *rig.hosts[1];
  next.power_off();
  next.disks[0] = {};
  next.power_on();
  ASSERT_TRUE(rig.run_until([&] { return rig.seated == second; }, 12s));
  EXPECT_NE(rig.host_of(second), &next);
}

TEST(Leases, GoOnlyToTheProcessThatTheStandingOrderStarted) {
  SeatRig rig;
  rig.tamper_bay = [](BayReport& bay) { bay.serial = 0; };
  rig.run_for(2s);
  EXPECT_FALSE(load_state(rig.settings, rig.files).value().replica(first)->disk.grant);
}

TEST(Leases, CarryTheNewsOfOtherSeatsWardens) {
  SeatRig rig;
  const SignedWardenList news = rig.cluster.replace_warden(3);
  rig.run_for(1s);
  rig.warden->learn(news);
  ASSERT_TRUE(rig.run_until([&] { return rig.process_of(second) != nullptr; }, 12s));
  EXPECT_EQ(rig.replica_grants.back().lease.terms.wardens, news);
}

TEST(SavedStates, OfAnotherSeatAreRefused) {
  SeatRig rig;
  WardenSettings other = rig.settings;
  other.seat = 1;
  EXPECT_TRUE(load_state(rig.settings, rig.files));
  EXPECT_FALSE(load_state(other, rig.files));
}

}  // namespace
}  // namespace keelhold
