// A successor keeps its place while it gains on the cluster, and false claims of that buy little.

#include <gtest/gtest.h>

#include "unit/warden/seat_rig.hpp"

namespace keelhold {
namespace {

constexpr Incarnation first{1};
constexpr Incarnation second{2};

// The last seat's first lease ends one slack after its turn.
struct SlowSuccessor {
  explicit SlowSuccessor(Duration period)
      : rig([period](WardenSettings& settings) { settings.period = period; }, 0, 3) {
    rig.other_blocks = 1'000'000;
    rig.tamper_report = [this](Incarnation own, ReplicaReport& report) {
      if (own != second || age() >= ready_after) return;
      report.phase = ReplicaPhase::catching_up;
      claim(report);
    };
    EXPECT_TRUE(rig.run_until([&] { return rig.process_of(second) != nullptr; }, period + 5s));
    started = rig.scheduler.now();
  }

  Duration age() const { return rig.scheduler.now() - std::min(started, rig.scheduler.now()); }

  // Until it is seated or given up.
  double seconds_as_successor() {
    EXPECT_TRUE(
        rig.run_until([&] { return rig.seated == second || rig.process_of(second) == nullptr; }, 20min));
    return in_seconds(age());
  }

  void gain_for(Duration length) {
    claim = [this, length](ReplicaReport& report) {
      report.executed = Height{static_cast<u64>(std::min(age(), length) / 1s)};
    };
  }

  SeatRig rig;
  Time started = never;
  Duration ready_after = 1h;
  std::function<void(ReplicaReport&)> claim = [](ReplicaReport& report) { report.executed = {}; };
};

// At the default period the timeout is 60 s.
TEST(ReadyDeadlines, ASuccessorThatGainsIsSeatedAfterItsTimeout) {
  SlowSuccessor slow(16min);
  slow.gain_for(1h);
  slow.ready_after = 170s;
  slow.seconds_as_successor();
  EXPECT_EQ(slow.rig.seated, second);
}

TEST(ReadyDeadlines, SoIsOneThatGoesOnFetchingPieces) {
  SlowSuccessor slow(16min);
  slow.claim = [&](ReplicaReport& report) {
    report = {.phase = ReplicaPhase::fetching, .pieces_fetched = static_cast<u32>(slow.age() / 1s)};
  };
  slow.ready_after = 170s;
  slow.seconds_as_successor();
  EXPECT_EQ(slow.rig.seated, second);
}

TEST(ReadyDeadlines, OneThatStopsGainingIsGivenUp) {
  SlowSuccessor slow(16min);
  slow.gain_for(80s);
  EXPECT_NEAR(slow.seconds_as_successor(), 110, 2);
}

TEST(ReadyDeadlines, OneThatExecutesAndGetsNoNearerHasOnlyItsTimeout) {
  SlowSuccessor slow(16min);
  slow.claim = [&](ReplicaReport& report) {
    // Now and then it wins back a little of what it has lost.
    const auto seconds = static_cast<u64>(slow.age() / 1s);
    slow.rig.other_blocks = 1'000'000 + 10 * seconds;
    report.executed = Height{1000 + seconds + (seconds % 4 == 3 ? 15 : 0)};
  };
  EXPECT_NEAR(slow.seconds_as_successor(), 60, 2);
}

TEST(ReadyDeadlines, EndlessClaimsLeaveTheNextSuccessorTimeBeforeTheLeaseEnds) {
  SlowSuccessor hostile(16min);
  hostile.gain_for(1h);
  EXPECT_NEAR(hostile.seconds_as_successor(), 180, 2);
  EXPECT_TRUE(hostile.rig.run_until([&] { return hostile.rig.seated > second; }, 10s));
  EXPECT_EQ(hostile.rig.warden->status().resumes, 0U);
}

TEST(ReadyDeadlines, AClaimToBeReadyAtTheLastMomentBuysNoMore) {
  SlowSuccessor hostile(16min);
  hostile.gain_for(1h);
  hostile.ready_after = 175s;
  ASSERT_TRUE(
      hostile.rig.run_until([&] { return hostile.rig.warden->status().rebuild_step == "draining"; }, 3min));
  hostile.ready_after = 1h;
  EXPECT_NEAR(hostile.seconds_as_successor(), 180, 2);
}

TEST(ReadyDeadlines, UnderAShortPeriodEndlessClaimsMakeTheSeatWholeNoLater) {
  SlowSuccessor hostile(40s);
  hostile.gain_for(1h);
  ASSERT_TRUE(hostile.rig.run_until([&] { return hostile.rig.seated > second; }, 1min));
  std::map<Incarnation, Time> leased_until;
  for (const Grant& grant : hostile.rig.replica_grants)
    leased_until[grant.lease.terms.incarnation] = grant.lease.terms.expires;
  EXPECT_GT(hostile.rig.warden->status().resumes, 0U);
  EXPECT_LT(leased_until.at(first), leased_until.at(second));
}

// The drain would take 3 s, and the lease ends 15 s after the turn.
TEST(ReadyDeadlines, ADrainDoesNotRunIntoTheEndOfTheLease) {
  SlowSuccessor slow(1min);
  slow.ready_after = 13s;
  slow.seconds_as_successor();
  EXPECT_EQ(slow.rig.seated, second);
  EXPECT_EQ(slow.rig.warden->status().resumes, 0U);
}

}  // namespace
}  // namespace keelhold
