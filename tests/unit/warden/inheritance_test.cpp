// A warden is replaced while the cluster has stopped. The rig fails if a disk gets a second first start.

#include <gtest/gtest.h>

#include "unit/warden/seat_rig.hpp"

namespace keelhold {
namespace {

// The first replica's host went down before its handover. So its wipe still waits, and its agent has a
// state in which it fills the seat.
class InheritedDisks : public testing::Test {
 protected:
  InheritedDisks() {
    rig.run_for(2s);
    old_host().power_off();
    EXPECT_TRUE(rig.run_until([&] { return rig.seated > Incarnation{1}; }, 10s));
    rig.run_for(2s);
    rig.doors_answer = false;
  }

  RigHost& old_host() { return *rig.hosts[0]; }

  std::set<Incarnation> resumed_by_new_warden() {
    rig.kill_warden();
    rig.run_for(100ms);
    old_host().power_on();
    const std::size_t before = rig.replica_grants.size();
    rig.replace_warden();
    rig.run_for(20s);
    EXPECT_FALSE(rig.has_alarm("state_unwitnessed"));
    std::set<Incarnation> resumed;
    for (const Grant& grant : std::span(rig.replica_grants).subspan(before)) {
      if (term_of(grant.lease.terms.incarnation) == 0) resumed.insert(grant.lease.terms.incarnation);
    }
    return resumed;
  }

  SeatRig rig;
};

TEST_F(InheritedDisks, AreOnlyThoseThatTheLatestStateKeeps) {
  EXPECT_EQ(resumed_by_new_warden(), std::set{rig.seated});
}

TEST_F(InheritedDisks, AreNoneIfTooFewAgentsHaveARecord) {
  rig.kill_warden();
  rig.run_for(100ms);
  for (const auto& host : std::span(rig.hosts).subspan(1)) host->lose_record();
  EXPECT_TRUE(resumed_by_new_warden().empty());
}

TEST_F(InheritedDisks, AreNotChosenByAnAgentThatCallsItsRecordTheLatest) {
  WardenRecord record = old_host().saved_record();
  record.generation += 1000;
  rig.kill_warden();
  old_host().power_on();
  old_host().lose_record();
  old_host().deliver(record);
  EXPECT_EQ(resumed_by_new_warden(), std::set{rig.seated});
}

TEST_F(InheritedDisks, AreNotResumedWhileTheOtherSeatsServe) {
  rig.doors_answer = true;
  rig.handovers_commit = false;
  EXPECT_TRUE(resumed_by_new_warden().empty());
}

}  // namespace
}  // namespace keelhold
