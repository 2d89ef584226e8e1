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

// The state names hosts by number, so the wipe that waits for a dead host would go to another.
TEST(Wipes, GoToNoOtherHostWhenTheConfigurationChanges) {
  SeatRig rig([](WardenSettings& settings) {
    for (u8 number = 0; PoolHost & host : settings.hosts) {
      host.name = fmt::format("host{}", ++number);
      host.key[0] = number;
    }
  });
  using Hosts = std::vector<PoolHost>;
  const auto starts_after = [&](const std::function<void(Hosts&)>& edit) {
    WardenSettings settings = rig.settings;
    edit(settings.hosts);
    return load_state(settings, rig.files).has_value();
  };
  EXPECT_FALSE(starts_after([](Hosts& hosts) { std::swap(hosts[0], hosts[1]); }));
  rig.run_for(1s);
  rig.hosts[0]->power_off();
  ASSERT_TRUE(rig.run_until([&] { return rig.seated == second; }, 1min));
  EXPECT_FALSE(starts_after([](Hosts& hosts) { hosts.erase(hosts.begin()); }));
  EXPECT_FALSE(starts_after([](Hosts& hosts) { hosts.pop_back(); }));
  EXPECT_FALSE(starts_after([](Hosts& hosts) { std::swap(hosts[0].key, hosts[1].key); }));
  EXPECT_FALSE(starts_after([](Hosts& hosts) { hosts[3].role = Role::vault; }));
  EXPECT_TRUE(starts_after([](Hosts& hosts) { hosts[0].key[1] = 1; }));
  EXPECT_TRUE(starts_after([](Hosts& hosts) { hosts.push_back({"added", Role::vault}); }));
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

// The first incarnation's disk is wiped on the word of the third, which is then never seated.
TEST(Wipes, KeepAnHeirThatWasNeverSeatedUntilItHasAnHeirOfItsOwn) {
  static constexpr Incarnation heir{3};
  SeatRig rig;
  rig.tamper_report = [](Incarnation incarnation, ReplicaReport& report) {
    report.archive.holds_the_rest = incarnation == heir;
  };
  ASSERT_TRUE(rig.run_until([&] { return rig.seated == second; }, 12s));
  rig.handovers_commit = false;
  ASSERT_TRUE(rig.run_until([&] { return rig.host_of(first) == nullptr; }, 1min));
  rig.crash(heir);
  ASSERT_TRUE(rig.run_until([&] { return rig.handovers.back().to > heir; }, 1min));
  rig.handovers_commit = true;
  rig.run_for(5s);
  ASSERT_GT(rig.seated, heir);
  EXPECT_NE(rig.host_of(heir), nullptr);
}

TEST(Wipes, OfAReplacedWardensDiskWaitForTheHandoverAndTheSegmentsAlike) {
  for (const bool lacks_segments : {false, true}) {
    SeatRig rig;
    rig.run_for(1s);
    rig.archives_hold_the_rest = !lacks_segments;
    rig.seats_that_sync = lacks_segments ? 3 : 2;
    rig.replace_warden();
    ASSERT_TRUE(rig.run_until([&] { return term_of(rig.seated) == 1; }, 12s));
    rig.run_for(2s);
    EXPECT_NE(rig.host_of(first), nullptr);
    rig.archives_hold_the_rest = true;
    rig.seats_that_sync = 3;
    EXPECT_TRUE(rig.run_until([&] { return rig.host_of(first) == nullptr; }, 5s));
  }
}

TEST(Orders, AreSentOnlyOnceTheyAreSaved) {
  SeatRig rig;
  rig.run_for(1s);
  rig.stall_saves(2s);
  rig.warden->rebuild_now();
  rig.run_for(1s);
  EXPECT_EQ(rig.disks_in_use(Role::replica), 1U);
  rig.run_for(2s);
  EXPECT_EQ(rig.disks_in_use(Role::replica), 2U);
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

TEST(Leases, AreNeverSignedAgainForOneProcess) {
  SeatRig rig;
  rig.run_for(1s);
  EXPECT_EQ(load_state(rig.settings, rig.files).value().replica(first)->disk.grant.value().lease,
            rig.process_of(first)->grant->lease);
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
