// A replica, or an intruder in its place, leaves a fork notice on its disk. The rig fails if that is used
// again.

#include <gtest/gtest.h>

#include "fakes/known_bug.hpp"
#include "unit/warden/seat_rig.hpp"

namespace keelhold {
namespace {

class ForkNotices : public testing::Test {
 protected:
  ForkNotices() { rig.run_for(2s); }

  RigHost& stop_with_notice(Incarnation replica) {
    RigHost& host = *rig.host_of(replica);
    host.disks.at(0).has_fork_notice = true;
    rig.crash(replica);
    return host;
  }

  static std::optional<Incarnation> kept_on(const RigHost& host) {
    if (!host.aside || !host.aside->grant) return std::nullopt;
    return host.aside->grant->lease.terms.incarnation;
  }

  static constexpr Incarnation first{1};
  SeatRig rig;
};

TEST_F(ForkNotices, TheDiskIsNotResumedAndIsSetAsideOnlyWhenItWouldBeWiped) {
  rig.handovers_commit = false;
  RigHost& host = stop_with_notice(first);
  EXPECT_TRUE(rig.run_until([&] { return rig.has_alarm("fork_detected"); }, 200ms));
  rig.run_for(1min);
  EXPECT_EQ(rig.process_of(first), nullptr);
  EXPECT_EQ(rig.host_of(first), &host);
  rig.handovers_commit = true;
  rig.run_for(2min);
  EXPECT_EQ(kept_on(host), first);
  EXPECT_TRUE(rig.has_alarm("fork_detected"));
  host.aside.reset();
  EXPECT_TRUE(rig.run_until([&] { return !rig.has_alarm("fork_detected"); }, 2s));
}

TEST_F(ForkNotices, TheDiskIsKeptThoughNeitherWardenNorAgentSawItsReplicaStop) {
  rig.kill_warden();
  RigHost& host = stop_with_notice(first);
  host.power_off();
  host.power_on();
  rig.start_warden();
  EXPECT_TRUE(rig.run_until([&] { return kept_on(host) == first; }, 10s));
  host.power_off();
  host.power_on();
  rig.run_for(2s);
  EXPECT_TRUE(rig.has_alarm("fork_detected"));
}

TEST_F(ForkNotices, ASeatThatWasAwayRunsItsOldDiskBeforeItReplacesIt) {
  rig.kill_warden();
  RigHost& host = *rig.host_of(first);
  host.power_off();
  rig.start_warden();
  rig.run_for(1s);  // it hears that the other seats serve
  host.power_on();
  ASSERT_TRUE(rig.run_until([&] { return rig.process_of(first) != nullptr; }, 1s));
  EXPECT_EQ(rig.seated, first);
  EXPECT_TRUE(rig.run_until([&] { return rig.seated > first; }, 10s));
}

TEST_F(ForkNotices, ADiskThatCannotBeLookedAtIsNotWiped) {
  RigHost& host = *rig.host_of(first);
  host.looks_fail = true;
  stop_with_notice(first);
  rig.run_for(1min);
  EXPECT_EQ(rig.host_of(first), &host);
  host.looks_fail = false;
  EXPECT_TRUE(rig.run_until([&] { return kept_on(host) == first; }, 30s));
}

TEST_F(ForkNotices, OneOnEveryDiskStopsNoRebuildAndDisplacesNoEarlierDisk) {
  const RigHost& host = *rig.host_of(first);
  for (int round = 0; round < 12; ++round) {
    const Incarnation held = rig.seated;
    stop_with_notice(held);
    ASSERT_TRUE(rig.run_until([&] { return rig.seated > held && rig.host_of(held) == nullptr; }, 10s))
        << round;
    EXPECT_EQ(kept_on(host), first);
  }
}

TEST_F(ForkNotices, AHostThatKeepsADiskKeepsTheNextToo) {
  RigHost& host = stop_with_notice(first);
  host.aside = RigHost::Disk{};
  EXPECT_TRUE(rig.run_until([&] { return host.disks_set_aside == 1; }, 10s));
}

// The warden takes it for the first incarnation's, and no witness says otherwise.
TEST_F(ForkNotices, ADiskWhoseMarkNamesTheSeatedIncarnationIsNotWiped) {
  constexpr Incarnation forgotten{9};
  RigHost& host = *rig.host_of(first);
  host.power_off();
  rig.run_for(8s);
  ASSERT_GT(rig.seated, first);
  rig.handovers_commit = false;
  rig.seated = forgotten;
  ++rig.epoch;
  host.disks.at(0).mark = DiskMark{forgotten};
  rig.run_for(1s);
  host.power_on();
  rig.run_for(10s);
  EXPECT_EQ(rig.host_of(first), &host);
  rig.handovers_commit = true;
  EXPECT_TRUE(rig.run_until([&] { return rig.host_of(first) == nullptr; }, 10s));
}

// The rig's doors prove no entry.
TEST_F(ForkNotices, ADiskThatCannotBeComparedIsKeptAndStopsNoRebuild) {
  rig.sealed = 1;
  for (int round = 0; round < 6; ++round) {
    const Incarnation held = rig.seated;
    rig.host_of(held)->disks.at(0).mark = DiskMark{held, rig.height(), 1, Digest{1}};
    ASSERT_TRUE(rig.run_until([&] { return rig.seated > held; }, 1min)) << round;
    if (round < 2) EXPECT_FALSE(rig.has_alarm("fork_detected"));
  }
  EXPECT_EQ(kept_on(*rig.hosts[0]), first);
}

TEST_F(ForkNotices, AMarkInLostHistoryIsWipedOnlyOnceThatLossIsAccepted) {
  rig.sealed = 1;
  rig.host_of(first)->disks.at(0).mark = DiskMark{first, rig.height(), 1, Digest{1}};
  ASSERT_TRUE(rig.run_until([&] { return rig.seated > first; }, 1min));
  const auto is_wiped_with = [&](std::optional<SegmentNumber> accepted_below, SegmentNumber lost) {
    rig.tamper_vault = [lost](Incarnation /*vault*/, VaultReport& report) { report.lost = {{0, lost}}; };
    rig.run_for(1s);
    for (const auto& host : rig.hosts) host->store.accepted_below = accepted_below;
    return rig.run_until([&] { return rig.host_of(first) == nullptr; }, 20s);
  };
  EXPECT_FALSE(is_wiped_with(std::nullopt, 0));
  EXPECT_FALSE(is_wiped_with(0, 0)) << "an earlier loss was accepted";
  EXPECT_FALSE(is_wiped_with(2, 1)) << "its own segment is not lost";
  EXPECT_TRUE(is_wiped_with(2, 0));
  EXPECT_FALSE(rig.has_alarm("fork_detected"));
}

TEST_F(ForkNotices, MarksInLostHistoryAreNotCalledAFork) {
  rig.sealed = 1;
  for (int round = 0; round < 6; ++round) {
    const Incarnation held = rig.seated;
    rig.host_of(held)->disks.at(0).mark = DiskMark{held, rig.height(), 1, Digest{1}};
    ASSERT_TRUE(rig.run_until([&] { return rig.seated > held; }, 1min)) << round;
  }
  const KnownBug known("R912");
  EXPECT_FALSE(rig.has_alarm("fork_detected"));
}

// A signed handover may still seat each of them, so none can be wiped until a later one is seated.
TEST_F(ForkNotices, SuccessorsThatFillThePoolWithThemStopNoRebuild) {
  rig.handovers_commit = false;
  rig.warden->rebuild_now();
  for (std::size_t offered = 1; offered <= 3; ++offered) {
    ASSERT_TRUE(rig.run_until([&] { return rig.handovers.size() == offered; }, 1min));
    stop_with_notice(rig.handovers.back().to);
  }
  rig.run_for(30s);
  const Incarnation last = rig.handovers.back().to;
  rig.handovers_commit = true;
  EXPECT_TRUE(
      rig.run_until([&] { return rig.seated > last && rig.process_of(rig.seated) != nullptr; }, 2min));
}

// The warden has seen block 1,000,000 attested. Then the other seats come back from old snapshots.
class RolledBackLedger : public ForkNotices {
 protected:
  RolledBackLedger() {
    order_block_at(1'000'000);
    rig.run_for(1s);
    rig.tamper_report = [lost = rig.height()](Incarnation replica, ReplicaReport& report) {
      if (replica == first) report.executed = lost;
    };
  }

  void order_block_at(u64 height) {
    rig.other_blocks = height;
    rig.block_time = rig.scheduler.now();
  }

  RigHost& host = *rig.host_of(first);
};

TEST_F(RolledBackLedger, TheSeatThatFoundTheForkIsRebuiltOnTheShorterSide) {
  order_block_at(5);
  stop_with_notice(first);
  EXPECT_TRUE(rig.run_until([&] { return kept_on(host) == first; }, 10s));
}

TEST_F(RolledBackLedger, RebuildsGoOnThoughNobodyElseOrdersABlock) {
  rig.tamper_report = {};
  rig.other_blocks = 5;
  rig.block_time -= 1h;
  rig.on_read = [&] { order_block_at(6); };
  EXPECT_TRUE(rig.run_until([&] { return rig.warden->status().rebuilds == 2; }, 80s));
}

TEST_F(RolledBackLedger, ADiskThatIsReplacedWhileItsHostIsDownIsSetAside) {
  host.power_off();
  order_block_at(5);
  ASSERT_TRUE(rig.run_until([&] { return rig.warden->status().rebuilds == 3; }, 80s));
  rig.kill_warden();
  rig.run_for(1s);
  rig.start_warden();
  EXPECT_TRUE(rig.has_alarm("fork_detected"));
  host.power_on();
  rig.run_for(5s);
  EXPECT_EQ(kept_on(host), first);
  EXPECT_TRUE(rig.has_alarm("fork_detected"));
  host.aside.reset();
  EXPECT_TRUE(rig.run_until([&] { return !rig.has_alarm("fork_detected"); }, 2s));
}

TEST_F(RolledBackLedger, ABayThatAnOperatorHasEmptiedIsNotSetAside) {
  host.power_off();
  order_block_at(5);
  ASSERT_TRUE(rig.run_until([&] { return rig.warden->status().rebuilds == 2; }, 80s));
  host.disks.clear();
  host.power_on();
  EXPECT_TRUE(rig.run_until([&] { return !rig.has_alarm("fork_detected"); }, 5s));
}

TEST_F(RolledBackLedger, NeitherAnOldHeaderNorANewEraIsAFork) {
  const Time latest = rig.block_time;
  rig.other_blocks = 5;
  rig.run_for(1s);
  rig.other_blocks = 1'000'001;
  rig.era = 1;
  rig.block_time = latest - 1h;
  rig.run_for(1s);
  rig.other_blocks = 1'000'000;
  rig.era = 0;
  rig.block_time = latest;
  EXPECT_FALSE(rig.run_until([&] { return rig.has_alarm("fork_detected"); }, 2s));
}

TEST_F(RolledBackLedger, FSeatsCannotFeignAFork) {
  rig.tamper = [](Seat /*seat*/, DoorStanding& standing) { standing.attested->endorsements.pop_back(); };
  order_block_at(5);
  EXPECT_FALSE(rig.run_until([&] { return rig.has_alarm("fork_detected"); }, 2s));
}

TEST_F(RolledBackLedger, TheDiskIsKeptThoughTheOtherSideIsTheLongerWhenItIsFirstSeen) {
  host.disks.at(0).mark = DiskMark{first, rig.height(), 1, Digest{1}};
  host.power_off();
  order_block_at(2'000'000);
  ASSERT_TRUE(rig.run_until([&] { return rig.warden->status().rebuilds == 2; }, 80s));
  host.power_on();
  ASSERT_TRUE(rig.run_until([&] { return rig.host_of(first) == nullptr; }, 1min));
  EXPECT_EQ(kept_on(host), first);
}

}  // namespace
}  // namespace keelhold
