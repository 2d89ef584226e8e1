// A warden does not check whose key answers at a door, so whoever controls the network can replay anything.

#include <gtest/gtest.h>

#include "unit/warden/seat_rig.hpp"

namespace keelhold {
namespace {

TEST(OldAnswers, DoNotSilenceTheAlarmAboutASilentCluster) {
  SeatRig rig([](WardenSettings& settings) { settings.period = 16min; });
  std::map<Seat, DoorStanding> recorded;
  rig.tamper = [&](Seat seat, DoorStanding& standing) { recorded[seat] = standing; };
  rig.run_for(7s);
  ASSERT_FALSE(rig.has_alarm("cluster_silent"));
  for (const bool takes_new_number : {false, true}) {
    rig.tamper = [&](Seat seat, DoorStanding& standing) {
      if (takes_new_number) recorded[seat].query = standing.query;
      standing = recorded[seat];
    };
    rig.run_for(7s);
    EXPECT_TRUE(rig.has_alarm("cluster_silent"));
  }
  rig.tamper = nullptr;
  rig.run_for(1s);
  EXPECT_FALSE(rig.has_alarm("cluster_silent"));
}

TEST(OldAnswers, OneSeatThatAnswersAtEveryDoorIsOneSeat) {
  SeatRig rig([](WardenSettings& settings) { settings.period = 16min; });
  const Identity thief = rig.cluster.identity(3);
  rig.tamper = [&](Seat /*seat*/, DoorStanding& standing) {
    const Digest claim = synced_digest(standing.synced->header, standing.query);
    standing.synced->endorsement = thief.endorse(rig.cluster.cluster(), claim);
  };
  rig.run_for(7s);
  EXPECT_TRUE(rig.has_alarm("cluster_silent"));
}

// The replica says that the cluster has stopped, and the warden tests that by a read of the ledger.
TEST(OldAnswers, DoNotPassForAReadOfTheLedger) {
  SeatRig rig([](WardenSettings& settings) { settings.period = 16min; });
  rig.tamper_report = [](Incarnation /*own*/, ReplicaReport& report) { report.disk.unfit_seats = 2; };
  std::optional<Answer> recorded;
  rig.tamper_with_answer = [&](Answer& answer) { recorded = answer; };
  rig.run_for(5s);
  ASSERT_FALSE(rig.has_alarm("votes_lost"));

  bool takes_new_digest = false;
  rig.tamper_with_answer = [&](Answer& answer) {
    const Digest awaited = answer.result.request;
    answer = recorded.value();
    takes_new_digest = !takes_new_digest;
    if (takes_new_digest) answer.result.request = awaited;
  };
  rig.run_for(5s);
  EXPECT_TRUE(rig.has_alarm("votes_lost"));
  rig.tamper_with_answer = nullptr;
  rig.run_for(1s);
  EXPECT_FALSE(rig.has_alarm("votes_lost"));
}

}  // namespace
}  // namespace keelhold
