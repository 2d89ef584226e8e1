#include "warden/window.hpp"

#include <gtest/gtest.h>

#include "fakes/random.hpp"
#include "fakes/test_cluster.hpp"
#include "protocol/limits.hpp"
#include "warden/clock_check.hpp"

namespace keelhold {
namespace {

constexpr Duration skew_allowance = 2 * limits::clock_skew;
constexpr Duration unbounded = Duration::max();

// One replica disk and one vault on the default schedule: 16 minutes, and 4 of slack.
class WindowFormula : public testing::Test {
 protected:
  Disk& disk(Role role) { return role == Role::replica ? state.replicas[0].disk : state.vault.bays[0]; }
  Time lease(Role role, Duration at) { return record_lease(disk(role), role, schedule, start + at); }
  Duration window(Duration at) const {
    return window_of_vulnerability(state, schedule, wardens, start + at, 0).length.value_or(unbounded);
  }
  void wipe(Role role, Duration at) {
    record_wipe(state, disk(role), role, schedule, start + at);
    disk(role).order = {.serial = 1, .action = Wipe{}};
  }

  fakes::TestCluster keys;
  Verifier wardens{keys.cluster()};
  Time start = Time{} + 1000h;
  Schedule schedule{WardenSettings(), 4};
  WardenState state{.replicas = {{}}, .vault = {.bays = {{}}}};
};

TEST_F(WindowFormula, AResumedReplicasLeaseEndsWithTheFirstOrAfterTheSlack) {
  EXPECT_EQ(lease(Role::replica, 0min), start + 20min);
  EXPECT_EQ(lease(Role::replica, 15min), start + 20min);
  EXPECT_EQ(lease(Role::replica, 18min), start + 22min);
  EXPECT_EQ(lease(Role::replica, 3h), start + 3h + 4min);
}

TEST_F(WindowFormula, IsALeaseAndTheTimeOfARebuildWhileHandoversCommit) {
  lease(Role::replica, 0min);
  EXPECT_EQ(window(10min), 20min + skew_allowance);
  wipe(Role::replica, 16min + 8s);
  EXPECT_EQ(window(19min), 20min + 8s + skew_allowance);
  EXPECT_EQ(window(21min), 20min + skew_allowance);
}

TEST_F(WindowFormula, StretchesWhileADiskIsKeptAndUntilItsLastLeaseEnds) {
  lease(Role::replica, 0min);
  lease(Role::replica, 59min);
  EXPECT_EQ(window(60min), 64min + skew_allowance);
  wipe(Role::replica, 60min);
  EXPECT_EQ(window(63min), 64min + skew_allowance);
  EXPECT_EQ(window(64min), 20min + skew_allowance);
}

TEST_F(WindowFormula, CountsAVaultByItsLeaseAlone) {
  lease(Role::vault, 0min);
  EXPECT_EQ(window(25min), 20min + skew_allowance);
  schedule = Schedule({.period = 20s}, 4);
  EXPECT_EQ(window(19min), 20min + skew_allowance);
}

TEST_F(WindowFormula, IsUnboundedWhileLessIsKeptThanAVaultVouchedFor) {
  state.vault.owed_below = 5;
  EXPECT_FALSE(window_of_vulnerability(state, schedule, wardens, start, 4).length);
  EXPECT_TRUE(window_of_vulnerability(state, schedule, wardens, start, 5).length);
}

TEST_F(WindowFormula, CountsLeasesOfAnEarlierLongerSchedule) {
  lease(Role::replica, 0min);
  schedule = Schedule({.period = 20s}, 4);
  wipe(Role::replica, 1min);
  EXPECT_EQ(window(19min), 20min + skew_allowance);
  EXPECT_EQ(window(21min), 35s + skew_allowance);
}

TEST_F(WindowFormula, IsUnboundedWithoutASavedStateOrAConfirmedClock) {
  EXPECT_TRUE(window_of_vulnerability(state, schedule, wardens, start, 0).length);
  EXPECT_FALSE(window_of_vulnerability(std::nullopt, schedule, wardens, start, 0).length);
  EXPECT_FALSE(window_of_vulnerability(state, schedule, wardens, std::nullopt, 0).length);
}

TEST_F(WindowFormula, IsUnboundedWhileItsLeasesLackNews) {
  wardens.learn(keys.replace_warden(1));
  EXPECT_EQ(window(0s), unbounded);
  state.wardens = wardens.wardens();
  EXPECT_EQ(window(0s), 20min + skew_allowance);
}

TEST_F(WindowFormula, IsUnboundedUntilEveryPartOfATakeoverIsDone) {
  state.term = 1;
  state.announced = start;
  state.has_regained_history = true;
  ASSERT_EQ(window(1h), 20min + skew_allowance);
  EXPECT_EQ(window(keys.cluster().genesis().max_lease + skew_allowance), unbounded);

  state.has_regained_history = false;
  EXPECT_EQ(window(1h), unbounded);
}

TEST_F(WindowFormula, WaitsOutTheLastConfirmationByAnotherSeatsReplacedWarden) {
  state.term = 1;
  state.announced = start;
  state.has_regained_history = true;
  state.wardens = keys.replace_warden(0, keys.replace_warden(1).list);
  wardens.learn(state.wardens);
  const Duration last_lease_ends =
      ClockCheck::saved_list_lifetime + ClockCheck::reading_lifetime + keys.cluster().genesis().max_lease;
  EXPECT_EQ(window(last_lease_ends + skew_allowance), unbounded);
  EXPECT_EQ(window(last_lease_ends + 1min), 20min + skew_allowance);
}

// The claim itself: once the window has passed since the earliest possible break-in, the disk is gone, and no
// clock within the skew takes any of its leases for live.
TEST_F(WindowFormula, NeverClosesOnALiveLeaseOrADiskThatIsKept) {
  fakes::Random random(1);
  for (int history = 0; history < 2000; ++history) {
    state = {.replicas = {{}}, .vault = {.bays = {{}}}};
    Time last_end = lease(Role::replica, 0s);
    bool is_wiped = false;
    for (Duration at{}; at < 2h; at += random.between(1ms, random.one_of<Duration>({3s, 3min}))) {
      if (!is_wiped && random.percent(10)) last_end = std::max(last_end, lease(Role::replica, at));
      if (!is_wiped && random.percent(4)) {
        wipe(Role::replica, at);
        is_wiped = true;
      }
      const bool is_harmless = is_wiped && last_end + skew_allowance <= start + at;
      ASSERT_TRUE(at <= window(at) || is_harmless) << "history " << history;
    }
  }
}

}  // namespace
}  // namespace keelhold
