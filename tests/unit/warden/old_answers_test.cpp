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

// The old copy fetches two more segments after its host is last heard of, and doors hide those from the
// warden.
TEST(OldAnswers, DoNotGetAnOldShardWipedThatIsAheadOfThem) {
  SeatRig rig;
  rig.sealed = 2;
  std::optional<Answer> recorded;
  rig.tamper_with_answer = [&](Answer& answer) { recorded = answer; };
  ASSERT_TRUE(rig.run_until([&] { return rig.warden->status().shard_rebuilds == 1; }, 1min));
  rig.run_for(1s);
  const Place old = rig.warden->status().shards.at(0).place;
  RigHost& host = *rig.hosts[old.host];

  bool takes_new_digest = false;
  rig.tamper_with_answer = [&](Answer& answer) {
    const Digest awaited = answer.result.request;
    answer = recorded.value();
    takes_new_digest = !takes_new_digest;
    if (takes_new_digest) answer.result.request = awaited;
  };
  ASSERT_TRUE(rig.run_until([&] { return !host.processes.contains(old.bay); }, 1min));
  host.disks.at(old.bay).held_below = 4;
  rig.run_for(4s);
  EXPECT_TRUE(host.disks.contains(old.bay));

  rig.tamper_with_answer = nullptr;
  rig.run_for(2s);
  EXPECT_TRUE(host.disks.contains(old.bay));
  rig.sealed = 4;
  EXPECT_TRUE(rig.run_until([&] { return !host.disks.contains(old.bay); }, 5s));
}

}  // namespace
}  // namespace keelhold
