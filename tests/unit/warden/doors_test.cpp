#include <gtest/gtest.h>

#include "protocol/verifier.hpp"
#include "unit/warden/seat_rig.hpp"
#include "warden/schedule.hpp"

namespace keelhold {
namespace {

// Two doors on two hosts with two bays each.
class DoorKeeping : public testing::Test {
 protected:
  static constexpr u16 doors = 2;

  void SetUp() override {
    ASSERT_TRUE(rig.run_until([&] { return is_settled(); }, 1s));
  }

  std::vector<DoorStatus> status() const { return rig.warden->status().doors; }
  RigHost& host_of(const DoorStatus& door) { return *rig.hosts[door.process.place.host]; }
  RigHost::Process& process_of(const DoorStatus& door) {
    return host_of(door).processes.at(door.process.place.bay);
  }

  static bool serves(const DoorStatus& door) { return door.process.door && door.process.door->serving; }
  bool is_settled() const { return status().size() == doors && std::ranges::all_of(status(), serves); }

  bool runs(const DoorStatus& door) {
    return std::ranges::any_of(host_of(door).processes, [&](const auto& entry) {
      return entry.second.grant && entry.second.grant->lease.terms.incarnation == door.process.incarnation;
    });
  }

  void let_doors_serve(bool serve) {
    for (const auto& host : rig.hosts) host->doors_serve = serve;
  }

  SeatRig rig{[](WardenSettings& settings) { settings.doors = doors; }, 2};
};

TEST_F(DoorKeeping, EachMovesToAnotherHostAndVariantEveryPeriodAndNeverStopsServing) {
  for (u64 round = 1; round <= 4; ++round) {
    const std::vector<DoorStatus> before = status();
    const auto has_gap = [&] {
      std::set<u16> serving;
      for (const DoorStatus& door : status()) {
        if (serves(door) && !door.draining) serving.insert(door.door);
      }
      return serving.size() < doors;
    };
    EXPECT_FALSE(rig.run_until(has_gap, round == 1 ? 10s : 20s));
    ASSERT_TRUE(is_settled());
    EXPECT_EQ(rig.warden->status().door_rebuilds, round * doors);
    for (u16 door = 0; door < doors; ++door) {
      EXPECT_NE(status()[door].process.place.host, before[door].process.place.host);
      EXPECT_NE(status()[door].process.variant, before[door].process.variant);
      EXPECT_FALSE(runs(before[door]));
    }
    EXPECT_EQ(rig.disks_in_use(Role::door), doors);
    EXPECT_TRUE(rig.warden->status().alarms.empty());
  }
}

// The genesis file names two hosts with one bay each, and a third has been added.
class AddedDoorHost : public testing::TestWithParam<u16> {
 protected:
  static constexpr HostId named = 6;

  bool serves_where_named() const {
    return std::ranges::any_of(rig.warden->status().doors, [](const DoorStatus& door) {
      return door.process.door && door.process.door->serving && door.process.place.host <= named + 1;
    });
  }

  SeatRig rig{[](WardenSettings& settings) {
                settings.doors = GetParam();
                settings.hosts[named].bays = settings.hosts[named + 1].bays = 1;
                settings.hosts.push_back({"added", Role::door, {{0x0a636363, 7400}, {0x0a636363, 7500}}, 3});
              },
              2};
};

TEST_P(AddedDoorHost, OneDoorAlwaysStaysAtAnAddressInTheGenesisFile) {
  ASSERT_TRUE(rig.run_until([&] { return serves_where_named(); }, 1s));
  EXPECT_FALSE(rig.run_until([&] { return !serves_where_named(); }, 130s));
  EXPECT_GE(rig.warden->status().door_rebuilds, 6U * GetParam());
  EXPECT_TRUE(rig.warden->status().alarms.empty());
}

TEST_P(AddedDoorHost, WhileNoneCanAnAlarmSaysSo) {
  rig.run_for(1s);
  for (const HostId host : {named, HostId{named + 1}}) rig.hosts[host]->power_off();
  EXPECT_TRUE(rig.run_until([&] { return rig.has_alarm("doors_hidden"); }, 15s));
  rig.run_for(40s);
  EXPECT_FALSE(rig.has_alarm("door_down"));
  EXPECT_TRUE(rig.has_alarm("doors_hidden"));
  rig.hosts[named]->power_on();
  EXPECT_TRUE(rig.run_until([&] { return serves_where_named() && !rig.has_alarm("doors_hidden"); }, 25s));
}

TEST_P(AddedDoorHost, OneReturnsLongBeforeItsTurnWhenThoseHostsDo) {
  rig.settings.period = 16min;
  rig.kill_warden();
  rig.start_warden();
  rig.run_for(1s);
  for (const HostId host : {named, HostId{named + 1}}) rig.hosts[host]->power_off();
  rig.run_for(45s);
  ASSERT_FALSE(serves_where_named());
  rig.hosts[named]->power_on();
  EXPECT_TRUE(rig.run_until([&] { return serves_where_named(); }, 4s));
}

INSTANTIATE_TEST_SUITE_P(Doors, AddedDoorHost, testing::Values(1, 2, 3));

// Of hosts that are otherwise alike, the first would be chosen.
TEST(NamedDoorHosts, KeepTheOnlyDoorThoughAnAddedHostComesFirst) {
  SeatRig rig(
      [](WardenSettings& settings) {
        settings.doors = 1;
        settings.hosts[6].bays = settings.hosts[7].bays = 1;
        settings.hosts.insert(settings.hosts.begin() + 6,
                              {"added", Role::door, {{0x0a636363, 7400}, {0x0a636363, 7500}}, 3});
      },
      2);
  const auto has_moved = [&] {
    return std::ranges::any_of(rig.warden->status().doors, [&](const DoorStatus& door) {
      return rig.settings.hosts[door.process.place.host].name == "added";
    });
  };
  rig.run_for(5s);  // the first door goes to whichever host answers first
  EXPECT_FALSE(rig.run_until(has_moved, 45s));
  EXPECT_GE(rig.warden->status().door_rebuilds, 2U);
}

TEST_F(DoorKeeping, APredecessorIsToldItsSuccessorWhichHasAnotherSlot) {
  const DoorStatus old = status()[0];
  ASSERT_TRUE(rig.run_until([&] { return process_of(old).draining; }, 10s));
  const Lease& successor = process_of(status()[1]).grant->lease;
  EXPECT_EQ(process_of(old).successor, successor);
  std::set<u8> slots;
  for (const DoorStatus& door : status()) {
    const Lease& lease = process_of(door).grant->lease;
    EXPECT_EQ(lease.terms.role, Role::door);
    EXPECT_TRUE(Verifier(rig.cluster.cluster()).is_genuine(lease));
    EXPECT_TRUE(slots.insert(lease.terms.slot).second);
  }
}

TEST_F(DoorKeeping, ABusyDoorDrainsForLongerButNoClaimKeepsItBeyondAQuarterOfThePeriod) {
  const std::pair<u32, Duration> drains[] = {{10, 1250ms}, {1500, 3s}, {~u32{0}, 5s}};
  for (const auto& [callers, drain] : drains) {
    for (const auto& host : rig.hosts) host->callers_per_door = callers;
    const DoorStatus old = status()[0];
    ASSERT_TRUE(rig.run_until([&] { return process_of(old).draining; }, 21s));
    EXPECT_FALSE(rig.run_until([&] { return !runs(old); }, drain - 200ms));
    EXPECT_TRUE(rig.run_until([&] { return !runs(old); }, 400ms));
    rig.run_for(1s);
    EXPECT_TRUE(rig.warden->status().alarms.empty());
  }
}

TEST(DoorDrains, SendTheSuccessorFiveHundredCallersASecond) {
  const Schedule schedule({.period = 8min}, 7);
  EXPECT_EQ(schedule.door_drain(9000, schedule.slack()), 18s);
}

TEST(DoorDrains, AreNotStretchedTowardsTheEndOfTheLease) {
  const Schedule schedule({.period = 20s}, 4);
  EXPECT_EQ(schedule.door_drain(20'000, schedule.slack() / 2 + 2s), 2s);
  EXPECT_EQ(schedule.door_drain(20'000, schedule.slack() / 2), schedule.drain());
}

TEST_F(DoorKeeping, OneThatCrashesOrHangsIsReplacedOnAnEmptyBayAndEndsNoEpoch) {
  rig.run_for(7s);
  const Epoch epoch = rig.epoch;
  const std::vector<DoorStatus> before = status();
  host_of(before[0]).kill(before[0].process.place.bay);
  process_of(before[1]).hung = true;
  rig.run_for(1s);
  EXPECT_TRUE(serves(status()[0]));
  rig.run_for(6s);
  ASSERT_TRUE(is_settled());
  for (u16 door = 0; door < doors; ++door)
    EXPECT_GT(status()[door].process.incarnation, before[1].process.incarnation);
  EXPECT_EQ(rig.disks_in_use(Role::door), doors);
  EXPECT_EQ(rig.epoch, epoch);
}

TEST_F(DoorKeeping, ALostHostsDoorMovesToTheOther) {
  const DoorStatus lost = status()[0];
  rig.run_for(500ms);
  host_of(lost).power_off();
  rig.run_for(8s);
  ASSERT_TRUE(is_settled());
  for (const DoorStatus& door : status()) EXPECT_NE(door.process.place.host, lost.process.place.host);
}

TEST_F(DoorKeeping, APredecessorIsKeptWhileNoSuccessorServesButNotBeyondItsLease) {
  const DoorStatus old = status()[0];
  rig.hosts[old.process.place.host == 6 ? 7 : 6]->doors_serve = false;
  rig.run_for(10s);
  EXPECT_TRUE(runs(old));
  EXPECT_FALSE(process_of(old).draining);
  EXPECT_TRUE(rig.run_until([&] { return rig.has_alarm("door_rebuild_late"); }, 25s));
  rig.run_for(4s);
  EXPECT_FALSE(runs(old));
  // The host on which doors do not serve is given up, once the other has room.
  ASSERT_TRUE(rig.run_until([&] { return is_settled(); }, 20s));

  const DoorStatus last = status()[0];
  let_doors_serve(false);
  EXPECT_TRUE(rig.run_until([&] { return rig.has_alarm("door_down"); }, 6s));
  rig.run_for(35s);
  EXPECT_FALSE(runs(last));
}

TEST_F(DoorKeeping, APredecessorWhoseSuccessorDiesTakesItsGatewaysBack) {
  const DoorStatus old = status()[0];
  ASSERT_TRUE(rig.run_until([&] { return process_of(old).draining; }, 10s));
  const DoorStatus successor = status()[1];
  host_of(successor).kill(successor.process.place.bay);
  EXPECT_TRUE(rig.run_until([&] { return runs(old) && !process_of(old).draining; }, 300ms));
  EXPECT_TRUE(rig.run_until([&] { return !runs(old); }, 5s));
}

TEST_F(DoorKeeping, AnOperatorsRebuildReplacesThemAll) {
  rig.run_for(7s);
  const std::vector<DoorStatus> before = status();
  rig.warden->rebuild_now();
  rig.run_for(3s);
  EXPECT_TRUE(is_settled());
  for (const DoorStatus& door : before) EXPECT_FALSE(runs(door));
}

TEST_F(DoorKeeping, TheWardenMayDieAtAnyStep) {
  for (int kills = 0; kills < 60; ++kills) {
    rig.run_for(rig.scheduler.random().between(100ms, 1500ms));
    rig.kill_warden();
    rig.run_for(10ms);
    rig.start_warden();
    EXPECT_LE(rig.disks_in_use(Role::door), 2U * doors);
  }
  EXPECT_TRUE(rig.run_until([&] { return is_settled(); }, 5s));
  EXPECT_GE(rig.warden->status().door_rebuilds, 2U * doors);
}

TEST_F(DoorKeeping, ANewWardenWipesTheirBays) {
  rig.sealed = 2;
  rig.run_for(7s);
  const u64 last_number = process_of(status()[1]).grant->lease.terms.number;
  rig.replace_warden();
  rig.run_for(3s);
  ASSERT_TRUE(is_settled());
  // Or replicas would take its batches for those of an earlier door in the same bay.
  EXPECT_GT(process_of(status()[0]).grant->lease.terms.number, last_number);
  EXPECT_EQ(rig.disks_in_use(Role::door), doors);
  for (const DoorStatus& door : status()) EXPECT_EQ(term_of(door.process.incarnation), 1U);
}

TEST(DoorHosts, CannotStopRebuildsByFallingSilentHoweverManyTheyAre) {
  SeatRig rig([](WardenSettings& settings) { settings.doors = 1; }, 8);
  rig.run_for(1s);
  for (HostId host = 0; host < rig.hosts.size(); ++host) {
    if (rig.settings.hosts[host].role == Role::door) rig.hosts[host]->power_off();
  }
  rig.run_for(45s);
  EXPECT_GE(rig.warden->status().rebuilds, 2U);
}

TEST(DoorSettings, NeedASpareBayAndDoorHostsInTheGenesisFile) {
  SeatRig rig([](WardenSettings& settings) { settings.doors = 3; }, 2);
  WardenSettings settings = rig.settings;
  EXPECT_TRUE(check_settings(rig.cluster.cluster(), settings));
  EXPECT_FALSE(check_settings(fakes::TestCluster().cluster(), settings));
  for (const u16 doors : {0, 4}) {
    settings.doors = doors;
    EXPECT_FALSE(check_settings(rig.cluster.cluster(), settings));
  }
  settings.hosts.back().bays = 30;
  EXPECT_TRUE(check_settings(rig.cluster.cluster(), settings));
  settings.hosts.back().bays = 31;
  EXPECT_FALSE(check_settings(rig.cluster.cluster(), settings));
}

}  // namespace
}  // namespace keelhold
