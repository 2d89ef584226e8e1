// Witnesses' hosts die, are replaced, or are out of a replica's reach.

#include "fakes/known_bug.hpp"
#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

class WitnessHosts : public Scenario {
 protected:
  // Each replica has three witnesses, and its seat no other host.
  void begin_with_the_smallest_plan() {
    const Opening opening{.accounts = 4, .gateways = 2, .institutions = 2, .balance = 1000};
    begin(calm_plan({.vault_hosts = 1, .opening = opening}, 2min));
    ASSERT_TRUE(settles());
  }

  bool is_answered_within(Duration limit) {
    return eventually([&] { return member().is_answered(never); }, limit);
  }

  bool says(Seat seat, std::string_view name, std::string_view words = "") {
    return std::ranges::any_of(machines(seat).warden()->status().alarms, [&](const Alarm& alarm) {
      return alarm.name == name && alarm.detail.find(words) != std::string::npos;
    });
  }

  Host& host(Seat seat, HostId number) { return *machines(seat).hosts().at(number); }
  MemoryFiles& disk(Seat seat) { return machines(seat).incumbent()->disk().files; }

  // In seats 0 and 1, so that no rebuild can help. These two have the newest votes.
  void kill_the_preferred_witnesses() {
    for (const Seat seat : {0, 1}) {
      for (const std::size_t index : {0, 1}) machines(seat).witnesses()[index]->keep_down(true);
    }
  }

  void restart_the_replicas_agents() {
    for (const Seat seat : {0, 1}) {
      host(seat, 0).stop();
      host(seat, 0).boot();
    }
  }

  void replace_the_dead_hosts() {
    for (const Seat seat : {0, 1}) {
      for (const auto& dead : machines(seat).hosts()) {
        if (!dead->is_kept_down()) continue;
        machines(seat).replace_witness(*dead);
        dead->lose_record();
        dead->keep_down(false);
        dead->boot();
      }
    }
  }

  void confirm_the_disks_when_asked() {
    const auto asks = [&](Seat seat) {
      return says(seat, "witness_down", fmt::format("keelhold confirm-disks --seat {}", seat));
    };
    ASSERT_TRUE(eventually([&] { return asks(0) && asks(1); }));
    for (const Seat seat : {0, 1}) machines(seat).warden()->confirm_disks();
  }

  // Seats 0 to 2 confirm a transfer that seat 3 misses, and `old_disks` too.
  void confirm_without_seat_three() {
    stage().run_for(2s);
    machines(3).cut_power();
    for (const Seat seat : {0, 1}) old_disks.at(seat).copy_from(disk(seat));
    // This brings the third witness up to date, so that the transfer reaches only the preferred.
    order_blocks_through(report(1).executed + 1);
    pay();
    ASSERT_TRUE(stage().scheduler.run_until([&] { return member().is_answered(never); }, 2500ms));
  }

  void restore_disks_that_the_last_witness_shows_to_be_old() {
    for (const Seat seat : {0, 1}) old_disks.at(seat).copy_from(disk(seat));
    order_blocks_through(report(1).executed + 4);
    stage().run_for(1s);
    kill_the_preferred_witnesses();
    for (const Seat seat : {0, 1}) {
      machines(seat).cut_power();
      disk(seat).copy_from(old_disks.at(seat));
    }
    replace_the_dead_hosts();
    for (const Seat seat : {0, 1}) machines(seat).boot();
  }

  // Seat 3 is dead. Of seat 0's three witnesses, one has never had a copy, and one does not come back.
  void cut_the_power_after_a_rebuild_without_one_host(const std::vector<Seat>& seats = {0, 1, 2}) {
    host(0, 2).keep_down(true);
    rebuild(0);
    ASSERT_TRUE(eventually([&] { return seated(0) > first_incarnation && machines(0).is_voting(); }));
    machines(3).cut_power();
    pay();
    ASSERT_TRUE(is_answered_within(10s));
    for (const Seat seat : seats) machines(seat).cut_power();
    host(0, 0).keep_down(true);
    host(0, 2).keep_down(false);
    for (const Seat seat : seats) machines(seat).boot();
    pay();
  }

  // These hosts of seat 1 reach everything but each other.
  u64 keep_apart(const std::vector<HostId>& numbers) {
    std::set<Site> hidden;
    for (const HostId number : numbers) hidden.insert(host(1, number).site());
    return stage().add_cut(
        [hidden](Site from, Site to) { return from != to && hidden.contains(from) && hidden.contains(to); });
  }

  void expect_a_rebuild_with(const std::set<HostId>& wanted) {
    ASSERT_TRUE(eventually([&] { return seated(1) > first_incarnation && machines(1).is_voting(); }));
    for (const HostId number : wanted)
      EXPECT_EQ(std::ranges::count(machines(1).witnesses(), &host(1, number)), 1) << number;
  }

  std::array<MemoryFiles, 2> old_disks;
};

TEST_F(WitnessHosts, ARunningReplicaGoesOnWithThoseThatReplaceTheDead) {
  ASSERT_NO_FATAL_FAILURE(begin_with_the_smallest_plan());
  kill_the_preferred_witnesses();
  pay();
  ASSERT_FALSE(is_answered_within(8s));
  replace_the_dead_hosts();
  EXPECT_TRUE(is_answered_within(20s));
  EXPECT_TRUE(settles());
}

TEST_F(WitnessHosts, AResumedReplicaGoesOnWithThoseThatReplaceTheDead) {
  begin();
  ASSERT_TRUE(settles());
  kill_the_preferred_witnesses();
  for (Seat seat = 0; seat < 4; ++seat) machines(seat).cut_power();
  for (Seat seat = 0; seat < 4; ++seat) machines(seat).boot();
  pay();
  ASSERT_FALSE(is_answered_within(10s));
  replace_the_dead_hosts();
  EXPECT_TRUE(is_answered_within(20s));
  EXPECT_TRUE(settles());
}

TEST_F(WitnessHosts, ReplacingThemLeasesLaterEndsTheStallOfTheSmallestPlan) {
  ASSERT_NO_FATAL_FAILURE(begin_with_the_smallest_plan());
  kill_the_preferred_witnesses();
  pay();
  ASSERT_FALSE(is_answered_within(3 * lease()));
  ASSERT_GE(machines(0).warden()->status().resumes, 2U);
  replace_the_dead_hosts();
  EXPECT_TRUE(settles());
}

TEST_F(WitnessHosts, ReplacingThemEndsTheStallThoughTheLastWasDownAsTheLeaseEnded) {
  ASSERT_NO_FATAL_FAILURE(begin_with_the_smallest_plan());
  const std::array last{machines(0).witnesses().at(2), machines(1).witnesses().at(2)};
  kill_the_preferred_witnesses();
  pay();
  ASSERT_FALSE(is_answered_within(8s));
  for (Host* witness : last) witness->keep_down(true);
  stage().run_for(lease());
  for (Host* witness : last) {
    witness->keep_down(false);
    witness->boot();
  }
  replace_the_dead_hosts();
  EXPECT_TRUE(is_answered_within(1min));
}

TEST_F(WitnessHosts, ReplacingThemEndsTheStallThoughAllThreeHaveDied) {
  ASSERT_NO_FATAL_FAILURE(begin_with_the_smallest_plan());
  for (const Seat seat : {0, 1}) {
    for (Host* witness : machines(seat).witnesses()) witness->keep_down(true);
  }
  pay();
  ASSERT_FALSE(is_answered_within(lease()));
  replace_the_dead_hosts();
  EXPECT_TRUE(is_answered_within(1min));
}

TEST_F(WitnessHosts, TheNamedStepEndsTheStallIfTheAgentsRestartAfterTheLease) {
  ASSERT_NO_FATAL_FAILURE(begin_with_the_smallest_plan());
  kill_the_preferred_witnesses();
  pay();
  ASSERT_FALSE(is_answered_within(lease()));
  restart_the_replicas_agents();
  replace_the_dead_hosts();
  ASSERT_NO_FATAL_FAILURE(confirm_the_disks_when_asked());
  EXPECT_TRUE(is_answered_within(1min));
}

TEST_F(WitnessHosts, TheNamedStepEndsTheStallIfTheReplicasAreKilled) {
  ASSERT_NO_FATAL_FAILURE(begin_with_the_smallest_plan());
  kill_the_preferred_witnesses();
  pay();
  ASSERT_FALSE(is_answered_within(8s));
  restart_the_replicas_agents();
  replace_the_dead_hosts();
  ASSERT_NO_FATAL_FAILURE(confirm_the_disks_when_asked());
  EXPECT_TRUE(is_answered_within(1min));
}

TEST_F(WitnessHosts, ConfirmedDisksKeepATransferThatNoWitnessHas) {
  ASSERT_NO_FATAL_FAILURE(begin_with_the_smallest_plan());
  ASSERT_NO_FATAL_FAILURE(confirm_without_seat_three());
  kill_the_preferred_witnesses();
  for (const Seat seat : {0, 1, 2}) machines(seat).cut_power();
  replace_the_dead_hosts();
  for (const Seat seat : {0, 1, 3}) machines(seat).boot();
  ASSERT_NO_FATAL_FAILURE(confirm_the_disks_when_asked());
  member().read(0);
  EXPECT_TRUE(is_answered_within(1min));
}

TEST_F(WitnessHosts, TheWordHoldsOnlyForAProcessThatWasWaitingForIt) {
  ASSERT_NO_FATAL_FAILURE(begin_with_the_smallest_plan());
  kill_the_preferred_witnesses();
  restart_the_replicas_agents();
  replace_the_dead_hosts();
  ASSERT_NO_FATAL_FAILURE(confirm_the_disks_when_asked());
  restart_the_replicas_agents();
  stage().run_for(2s);
  for (const Seat seat : {0, 1}) machines(seat).warden()->confirm_disks();
  pay();
  EXPECT_FALSE(is_answered_within(30s));
}

TEST_F(WitnessHosts, TheNamedStepReachesADiskThatANewWardenHasInherited) {
  ASSERT_NO_FATAL_FAILURE(begin_with_the_smallest_plan());
  machines(3).cut_power();
  for (const std::size_t index : {0, 1}) machines(0).witnesses()[index]->keep_down(true);
  replace_the_dead_hosts();
  host(0, 0).stop();
  host(0, 0).boot();
  machines(0).replace_warden(TestCluster::later_warden_key(0, 1), stage().keys.replace_warden(0));
  ASSERT_TRUE(
      eventually([&] { return says(0, "witness_down", "keelhold confirm-disks --seat 0"); }, 3 * lease()));
  machines(0).warden()->confirm_disks();
  EXPECT_TRUE(settles());
}

TEST_F(WitnessHosts, ADiskIsStillCalledOldAfterARestart) {
  ASSERT_NO_FATAL_FAILURE(begin_with_the_smallest_plan());
  restore_disks_that_the_last_witness_shows_to_be_old();
  ASSERT_TRUE(eventually([&] { return says(0, "witness_down", "is old"); }));
  restart_the_replicas_agents();
  EXPECT_FALSE(eventually([&] { return says(0, "witness_down", "confirm-disks"); }, 20s));
}

TEST_F(WitnessHosts, NoWordCountsForADiskThatTheLastWitnessShowsToBeOld) {
  ASSERT_NO_FATAL_FAILURE(begin_with_the_smallest_plan());
  restore_disks_that_the_last_witness_shows_to_be_old();
  for (const Seat seat : {0, 1}) {
    ASSERT_TRUE(eventually([&] { return says(seat, "witness_down", "is old, so run `keelhold recover`"); }));
    machines(seat).warden()->confirm_disks();
  }
  pay();
  EXPECT_FALSE(is_answered_within(30s));
}

TEST_F(WitnessHosts, OneThatIsDeadStopsNoSeatThoughAnotherNeverHadACopy) {
  ASSERT_NO_FATAL_FAILURE(begin_with_the_smallest_plan());
  ASSERT_NO_FATAL_FAILURE(cut_the_power_after_a_rebuild_without_one_host({0}));
  const KnownBug known("G880");
  EXPECT_TRUE(is_answered_within(20s));
}

TEST_F(WitnessHosts, TheNamedStepNeedsNoDeadHostToBeReplaced) {
  ASSERT_NO_FATAL_FAILURE(begin_with_the_smallest_plan());
  ASSERT_NO_FATAL_FAILURE(cut_the_power_after_a_rebuild_without_one_host());
  ASSERT_TRUE(eventually([&] { return says(0, "witness_down", "keelhold confirm-disks --seat 0"); }));
  machines(0).warden()->confirm_disks();
  ASSERT_TRUE(waits_for_the_word({1, 2}));
  EXPECT_TRUE(is_answered_within(20s));
}

TEST_F(WitnessHosts, AFinalCopyGivesAnOldDiskItsVotesBack) {
  ASSERT_NO_FATAL_FAILURE(begin_with_the_smallest_plan());
  ASSERT_NO_FATAL_FAILURE(confirm_without_seat_three());
  kill_the_preferred_witnesses();
  stage().run_for(1s);  // for seat 2 to sync the block, which the old disks will have to regain
  machines(2).cut_power();
  for (const Seat seat : {0, 1}) machines(seat).stop_warden();
  stage().run_for(lease());
  for (const Seat seat : {0, 1}) disk(seat).copy_from(old_disks.at(seat));
  replace_the_dead_hosts();
  for (const Seat seat : {0, 1, 3}) machines(seat).boot();
  member().read(0);
  EXPECT_FALSE(is_answered_within(30s)) << "only seat 2 has the transfer's block";
  machines(2).boot();
  EXPECT_TRUE(settles());
}

// It cannot be told from a run in which the disks are true and the transfer was never made.
TEST_F(WitnessHosts, OneCopyThatIsNotFinalResumesNobodyAndTheAlarmNamesTheWayOut) {
  ASSERT_NO_FATAL_FAILURE(begin_with_the_smallest_plan());
  ASSERT_NO_FATAL_FAILURE(confirm_without_seat_three());
  kill_the_preferred_witnesses();
  for (const Seat seat : {0, 1, 2}) machines(seat).cut_power();
  for (const Seat seat : {0, 1}) disk(seat).copy_from(old_disks.at(seat));
  replace_the_dead_hosts();
  for (const Seat seat : {0, 1, 3}) machines(seat).boot();
  member().read(0);
  EXPECT_FALSE(is_answered_within(2 * lease()));
  EXPECT_TRUE(eventually([&] { return says(0, "witness_down", "keelhold recover"); }));
}

TEST_F(WitnessHosts, ARebuildPassesOverThoseThatReplicasCannotReach) {
  const Opening opening{.accounts = 4, .gateways = 2, .institutions = 2, .balance = 1000};
  begin(calm_plan({.replica_hosts = 4, .opening = opening}, 16min));
  keep_apart({0, 1, 2, 3});
  ASSERT_TRUE(settles());
  expect_a_rebuild_with({4, 5, 6});
}

TEST_F(WitnessHosts, NoSuccessorIsSeatedWithTwoThatHaveJustDied) {
  begin();
  for (const HostId number : {2, 5}) host(1, number).cut_power();
  rebuild(1);
  expect_a_rebuild_with({0, 3, 4});
}

TEST_F(WitnessHosts, AWardensPauseRevivesNoDeadHostAndBuriesNoLiveOne) {
  begin();
  host(1, 2).cut_power();
  ASSERT_TRUE(eventually([&] { return says(1, "host_silent"); }));
  for (const Seat seat : {1, 2}) machines(seat).warden_runtime()->pause_for(10s);
  stage().run_for(10s + 1ms);
  EXPECT_FALSE(eventually([&] { return !says(1, "host_silent") || says(2, "host_silent"); }, 5s));
}

TEST_F(WitnessHosts, ADeadSpareDoesNotEndTheAlarmThatNamesAnUnreachedOne) {
  begin();
  host(1, 5).cut_power();
  const u64 cut = keep_apart({0, 1});
  ASSERT_TRUE(settles());
  EXPECT_TRUE(eventually([&] { return says(1, "witness_down", "host 1/1"); }, 15s));
  stage().remove_cut(cut);
  EXPECT_TRUE(eventually([&] { return !says(1, "witness_down"); }, 10s));
}

}  // namespace
}  // namespace keelhold::sim
