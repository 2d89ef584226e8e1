#include <gtest/gtest.h>

#include "unit/warden/seat_rig.hpp"

namespace keelhold {
namespace {

TEST(Shards, AreAddedBeforeTheJournalReachesThem) {
  SeatRig rig;
  for (rig.sealed = 0; rig.sealed < 40; ++rig.sealed) {
    rig.run_for(1s);
    const auto is_next = [&](const DiskStatus& copy) {
      return copy.vault && copy.vault->range.contains(rig.sealed + 1);
    };
    EXPECT_TRUE(std::ranges::any_of(rig.warden->status().shards, is_next)) << rig.sealed;
  }
  rig.run_for(1s);
  EXPECT_TRUE(rig.warden->status().history_complete);
  EXPECT_TRUE(rig.warden->status().alarms.empty());
}

TEST(Shards, MoveToAnotherHostEveryPeriod) {
  SeatRig rig;
  rig.sealed = 5;
  rig.run_for(1s);
  for (u64 round = 1; round <= 4; ++round) {
    const DiskStatus before = rig.warden->status().shards.at(0);
    rig.run_for(round == 1 ? 10s : 20s);
    const WardenStatus status = rig.warden->status();
    ASSERT_EQ(status.shards.size(), 1U);
    EXPECT_EQ(status.shard_rebuilds, round);
    EXPECT_NE(status.shards[0].place.host, before.place.host);
    EXPECT_NE(status.shards[0].variant, before.variant);
    EXPECT_EQ(rig.disks_in_use(Role::vault), 1U);
  }
}

TEST(Shards, ASlowCopyDelaysTheWipeWhileProcessesStillDieOnTime) {
  SeatRig rig;
  rig.sealed = 5;
  rig.run_for(2s);
  const DiskStatus old = rig.warden->status().shards.at(0);
  rig.vaults_copy = false;
  rig.run_for(60s);
  const WardenStatus status = rig.warden->status();
  ASSERT_EQ(status.shards.size(), 2U);
  EXPECT_EQ(status.shards[0].incarnation, old.incarnation);
  EXPECT_GT(status.shards[0].lease_ends, old.lease_ends);
  EXPECT_TRUE(status.history_complete);
  EXPECT_TRUE(rig.has_alarm("slow_copy"));

  rig.vaults_copy = true;
  EXPECT_TRUE(rig.run_until([&] { return rig.disks_in_use(Role::vault) == 1; }, 3s));
}

TEST(Shards, ASlowCopyIsNotTakenForALackOfHosts) {
  SeatRig rig;
  rig.sealed = 5;
  rig.run_for(2s);
  rig.vaults_copy = false;
  rig.run_for(60s);
  rig.vaults_copy = true;
  EXPECT_FALSE(rig.run_until([&] { return rig.has_alarm("no_free_host"); }, 5s));
  EXPECT_GT(rig.warden->status().shard_rebuilds, 0U);
}

TEST(Shards, AnOldCopyThatIsAheadOfTheAttestedJournalIsKept) {
  SeatRig rig;
  rig.sealed = 2;
  rig.run_for(2s);
  rig.hosts[rig.settings.first_shard_place(0).host]->disks.at(0).held_below = 4;
  rig.run_for(10s);
  EXPECT_EQ(rig.disks_in_use(Role::vault), 2U);
  rig.sealed = 4;
  rig.run_for(2s);
  EXPECT_EQ(rig.disks_in_use(Role::vault), 1U);
}

TEST(Shards, AnOldCopyThatWasDownIsAskedWhatItHasBeforeItIsWiped) {
  SeatRig rig([](WardenSettings& settings) { settings.period = 16min; });
  rig.sealed = 2;
  rig.run_for(2s);
  RigHost& old = *rig.hosts[rig.settings.first_shard_place(0).host];
  old.disks.at(0).held_below = 4;
  old.power_off();
  rig.run_for(6s);
  old.power_on();
  rig.run_for(10s);
  EXPECT_FALSE(old.disks.empty());
  rig.sealed = 4;
  rig.run_for(2s);
  EXPECT_TRUE(old.disks.empty());
}

TEST(Shards, WhatAnOldCopyGainsWhileTheOrderToStopIsOnItsWayIsNotWipedWithIt) {
  SeatRig rig;
  rig.sealed = 2;
  rig.kills_arrive = false;
  ASSERT_TRUE(rig.run_until([&] { return rig.disks_in_use(Role::vault) == 2; }, 1min));
  rig.run_for(2s);
  rig.hosts[rig.settings.first_shard_place(0).host]->disks.at(0).held_below = 4;
  rig.run_for(1s);
  rig.kills_arrive = true;
  rig.run_for(3s);
  EXPECT_EQ(rig.disks_in_use(Role::vault), 2U);
  rig.sealed = 4;
  rig.run_for(2s);
  EXPECT_EQ(rig.disks_in_use(Role::vault), 1U);
}

// The journal grows so fast that a new copy is often a segment behind it.
class HostileShard : public testing::Test {
 protected:
  HostileShard() { rig.run_for(2s); }

  bool grows_until(const std::function<bool()>& done, Duration limit) {
    for (const Time end = rig.scheduler.now() + limit; rig.scheduler.now() < end;) {
      rig.sealed += 20;
      if (rig.run_until(done, 4s)) return true;
    }
    return false;
  }

  SeatRig rig{[](WardenSettings& settings) { settings.shard_segments = 100'000; }};
  RigHost& first = *rig.hosts[rig.settings.first_shard_place(0).host];
};

TEST_F(HostileShard, AFalseClaimDoesNotDelayTheWipe) {
  first.disks.at(0).claims_below = 100'000;
  EXPECT_TRUE(grows_until([&] { return first.disks.empty(); }, 20s));
}

TEST_F(HostileShard, ADiskThatHangsEveryProcessIsWiped) {
  first.disks.at(0).hangs = true;
  EXPECT_TRUE(grows_until([&] { return first.disks.empty(); }, 40s));
}

TEST_F(HostileShard, ANewCopyThatCannotRunIsWipedThoughNoThirdHostIsFree) {
  rig.sealed = 50;
  RigHost& second = *rig.hosts[rig.settings.first_shard_place(0).host + 1];
  ASSERT_TRUE(rig.run_until([&] { return !second.disks.empty(); }, 20s));
  second.disks.at(0).crashes = true;
  EXPECT_TRUE(rig.run_until([&] { return rig.warden->status().shard_rebuilds > 0; }, 60s));
}

TEST_F(HostileShard, OfTwoCopiesThatCannotRunTheLaterIsWipedOnceOtherSeatsHoldItsRange) {
  rig.sealed = 50;
  RigHost& second = *rig.hosts[rig.settings.first_shard_place(0).host + 1];
  ASSERT_TRUE(rig.run_until([&] { return !second.disks.empty() && second.disks.at(0).held_below > 0; }, 20s));
  first.disks.at(0).crashes = second.disks.at(0).crashes = true;
  rig.held_elsewhere_below = 49;
  const auto is_wiped = [](const RigHost& host) {
    return !host.disks.contains(0) || !host.disks.at(0).crashes;
  };
  EXPECT_FALSE(rig.run_until([&] { return is_wiped(first) || is_wiped(second); }, 5min));

  rig.held_elsewhere_below = 50;
  rig.vaults_copy = false;
  // The others' copies were stopped at the same moment, and that takes a while to be known.
  EXPECT_FALSE(rig.run_until([&] { return is_wiped(second); }, 11s));
  rig.held_elsewhere_below = 0;
  EXPECT_FALSE(rig.run_until([&] { return is_wiped(second); }, 1min));
  rig.held_elsewhere_below = 50;
  EXPECT_TRUE(rig.run_until([&] { return is_wiped(second); }, 20s));
  EXPECT_FALSE(rig.run_until([&] { return is_wiped(first); }, 1min));
  rig.vaults_copy = true;
  EXPECT_TRUE(rig.run_until([&] { return is_wiped(first); }, 30s));
}

// Every seat's copies fail together, and each seat stops its later one. The replica's links stay up, but what
// they bring is late by any length of time.
TEST(Shards, NoCopyIsWipedOnWordFromBeforeItStopped) {
  SeatRig rig([](WardenSettings& settings) {
    settings.period = 8min;
    settings.shard_segments = 100'000;
  });
  RigHost& first = *rig.hosts[rig.settings.first_shard_place(0).host];
  rig.sealed = 50;
  rig.vaults_copy = false;
  RigHost& second = *rig.hosts[rig.settings.first_shard_place(0).host + 1];
  ASSERT_TRUE(rig.run_until([&] { return !second.disks.empty() && second.disks.at(0).grant; }, 2min));
  second.disks.at(0).held_below = 49;
  first.disks.at(0).crashes = second.disks.at(0).crashes = true;
  const Incarnation linked_before = rig.seated;
  rig.tamper_report = [&](Incarnation own, ReplicaReport& report) {
    if (own == linked_before) report.archive.held_elsewhere_below = 50;
  };
  EXPECT_FALSE(rig.run_until([&] { return second.disks.empty() || !second.disks.at(0).crashes; }, 20min));
}

// Neither copy can run, and the wipe of the later one needs the word of a new replica.
class SpoiledCopies : public testing::Test {
 protected:
  void begin(bool kill_first) {
    rig.emplace([&](WardenSettings& settings) {
      settings.period = 16min;
      settings.shard_segments = 100'000;
      settings.kill_first = kill_first;
    });
    rig->sealed = 50;
    rig->vaults_copy = false;
    ASSERT_TRUE(rig->run_until([&] { return !host(1).disks.empty() && host(1).disks.at(0).grant; }, 20min));
    host(0).disks.at(0).crashes = host(1).disks.at(0).crashes = true;
    rig->run_for(30s);
    rig->held_elsewhere_below = 50;
  }

  RigHost& host(HostId index) { return *rig->hosts[rig->settings.first_shard_place(0).host + index]; }
  bool is_wiped() { return host(1).disks.empty() || !host(1).disks.at(0).crashes; }

  std::optional<SeatRig> rig;
};

TEST_F(SpoiledCopies, OneRebuildIsEnoughThoughTheReplicaIsKilledFirstAndItsSuccessorFetchesForAWhile) {
  begin(true);
  rig->tamper_report = [&](Incarnation own, ReplicaReport& report) {
    if (rig->scheduler.now() < rig->process_of(own)->granted + 10s)
      report = {.phase = ReplicaPhase::fetching};
  };
  const Incarnation before = rig->seated;
  EXPECT_TRUE(rig->run_until([&] { return is_wiped(); }, 10min));
  rig->run_for(1min);
  EXPECT_EQ(rig->seated.value - before.value, 1U);
}

// Its word is one of the 2f + 1, and it keeps that from each new replica for a while.
TEST_F(SpoiledCopies, AHostileSeatCannotHaveTheReplicaRebuiltWithoutPause) {
  begin(false);
  std::map<Incarnation, Time> lies_until;
  rig->tamper_report = [&](Incarnation own, ReplicaReport& report) {
    const Time now = rig->scheduler.now();
    const bool is_told = lies_until.contains(own) && now > lies_until.at(own);
    if (own == rig->seated) lies_until.try_emplace(own, now + 7s);
    if (!is_told) report.archive.held_elsewhere_below = 0;
  };
  const Incarnation before = rig->seated;
  rig->run_for(10min);
  EXPECT_LE(rig->seated.value - before.value, 4U);
}

TEST(Shards, OneIsRebuiltThoughEveryStartTakesFortySeconds) {
  SeatRig rig([](WardenSettings& settings) { settings.period = 16min; });
  rig.sealed = 5;
  RigHost& second = *rig.hosts[rig.settings.first_shard_place(0).host + 1];
  const auto is_rebuilt = [&] {
    for (const auto& [bay, process] : second.processes)
      second.disks.at(bay).hangs = !process.grant || rig.scheduler.now() < process.granted + 40s;
    return rig.warden->status().shard_rebuilds > 0;
  };
  EXPECT_TRUE(rig.run_until(is_rebuilt, 20min));
}

TEST_F(HostileShard, ANewCopyWhoseDiskHangsEveryProcessIsWiped) {
  rig.sealed = 50;
  RigHost& second = *rig.hosts[rig.settings.first_shard_place(0).host + 1];
  ASSERT_TRUE(rig.run_until([&] { return !second.disks.empty(); }, 20s));
  second.disks.at(0).hangs = true;
  EXPECT_TRUE(rig.run_until([&] { return rig.warden->status().shard_rebuilds > 0; }, 3min));
}

TEST_F(HostileShard, AnOnlyCopyWhoseJunkFillsTheLastHostIsWiped) {
  rig.sealed = rig.held_elsewhere_below = 50;
  rig.hosts[rig.settings.first_shard_place(0).host + 1]->power_off();
  const auto is_wiped = [&] { return !first.disks.contains(0) || !first.disks.at(0).crashes; };
  first.disks.at(0).crashes = true;
  EXPECT_TRUE(rig.run_until(
      [&] {
        if (is_wiped()) return true;
        for (auto& [bay, disk] : first.disks) disk.crashes = true;
        return false;
      },
      5min));
}

// The old copy runs, and no new one can beside it.
TEST_F(HostileShard, AnOnlyCopyGoesOnlyOnOtherSeatsWordAndItsSeatIsNotWholeUntilItHasAnother) {
  rig.sealed = 50;
  rig.hosts[rig.settings.first_shard_place(0).host + 1]->power_off();
  const auto is_wiped = [&] {
    const bool is_gone = !first.disks.contains(0);
    for (auto& [bay, disk] : first.disks) disk.crashes = bay != 0 && !is_gone;
    return is_gone;
  };
  EXPECT_FALSE(rig.run_until(is_wiped, 90s));
  rig.held_elsewhere_below = 50;
  ASSERT_TRUE(rig.run_until(is_wiped, 2min));
  rig.vaults_copy = false;
  EXPECT_FALSE(rig.run_until([&] { return rig.warden->window_of_vulnerability().length.has_value(); }, 30s));
  rig.vaults_copy = true;
  EXPECT_TRUE(rig.run_until([&] { return rig.warden->window_of_vulnerability().length.has_value(); }, 30s));
}

TEST(Shards, OneIsRebuiltThoughTheOtherHostReachesNoPeer) {
  SeatRig rig;
  rig.sealed = 5;
  const HostId first = rig.settings.first_shard_place(0).host;
  RigHost& second = *rig.hosts[first + 1];
  rig.tamper_bay = [&](BayReport& bay) {
    const auto& process = bay.process;
    if (process && process->vault && second.processes.contains(bay.bay) &&
        second.processes.at(bay.bay).key == process->key)
      bay.process->vault = VaultReport{process->vault->range};
  };
  EXPECT_TRUE(rig.run_until([&] { return rig.warden->status().shard_rebuilds >= 4; }, 2min));
  EXPECT_LT(rig.warden->window_of_vulnerability().length.value(), 1min);
}

TEST(Shards, OneWhoseHostIsLostIsFilledElsewhere) {
  SeatRig rig([](WardenSettings& settings) { settings.period = 16min; });
  rig.sealed = 5;
  rig.run_for(2s);
  RigHost& lost = *rig.hosts[rig.settings.first_shard_place(0).host];
  lost.power_off();
  rig.run_for(6s);
  EXPECT_TRUE(rig.has_alarm("host_silent"));
  EXPECT_TRUE(rig.warden->status().history_complete);
  lost.power_on();
  rig.run_for(2s);
  EXPECT_TRUE(lost.disks.empty());
}

}  // namespace
}  // namespace keelhold
