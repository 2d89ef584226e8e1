// A replica, or an intruder in its place, leaves a fork notice on its disk. The rig fails if that is used
// again.

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace keelhold
