#include <gtest/gtest.h>

#include "unit/warden/seat_rig.hpp"
#include "warden/state.hpp"

namespace keelhold {
namespace {

constexpr Incarnation first{1};
constexpr Incarnation second{2};

void long_period(WardenSettings& settings) {
  settings.period = 16min;
}

// The first incarnation has been replaced by one that runs, and no other disk is left.
testing::AssertionResult settles(SeatRig& rig, Duration limit) {
  const auto settled = [&] {
    return rig.seated > first && rig.process_of(rig.seated) != nullptr &&
           rig.disks_in_use(Role::replica) == 1;
  };
  if (rig.run_until(settled, limit)) return testing::AssertionSuccess();
  return testing::AssertionFailure() << "incarnation " << rig.seated.value << " is seated, and "
                                     << rig.disks_in_use(Role::replica) << " disks are in use";
}

TEST(Rebuild, AReplicaThatIsBehindIsReplacedOnlyIfItGetsNoFurther) {
  for (const bool is_stuck : {false, true}) {
    SeatRig rig(long_period);
    rig.tamper_report = [&](Incarnation own, ReplicaReport& report) {
      if (own == first) report.executed = Height{is_stuck ? 0 : rig.sealed / 5};
    };
    rig.successors_get_ready = false;
    for (int second_of = 0; second_of < 14; ++second_of) {
      ++rig.sealed;
      rig.run_for(1s);
    }
    EXPECT_EQ(rig.has_alarm("replica_faulty"), is_stuck);
    EXPECT_EQ(rig.warden->status().incumbent.replica.value().phase != ReplicaPhase::voting, is_stuck);
    rig.successors_get_ready = true;
    EXPECT_EQ(static_cast<bool>(settles(rig, 3s)), is_stuck);
  }
}

TEST(Rebuild, SoIsOneThatNeverHearsOfItsOwnHandover) {
  SeatRig rig(long_period);
  rig.tamper_report = [&](Incarnation own, ReplicaReport& report) {
    if (own == first) report = {.phase = ReplicaPhase::ready};
  };
  ++rig.sealed;
  EXPECT_TRUE(settles(rig, 15s));
}

TEST(Rebuild, EachPeriodBringsAnotherHostAndVariantAndTheSeatIsNeverEmpty) {
  SeatRig rig;
  rig.run_for(1s);
  for (int round = 0; round < 8; ++round) {
    const Incarnation old = rig.seated;
    const RigHost* host = rig.host_of(old);
    const std::string variant = rig.process_of(old)->variant;
    ASSERT_TRUE(rig.run_until([&] { return rig.seated != old || rig.process_of(old) == nullptr; }, 20500ms));
    ASSERT_EQ(rig.seated, old + 1);
    EXPECT_TRUE(rig.process_of(old)->draining);
    EXPECT_NE(rig.host_of(rig.seated), host);
    EXPECT_NE(rig.process_of(rig.seated)->variant, variant);
    EXPECT_TRUE(settles(rig, 1s));
  }
  const WardenStatus status = rig.warden->status();
  EXPECT_EQ(status.rebuilds, 8U);
  EXPECT_EQ(status.resumes, 0U);
  EXPECT_TRUE(status.last_rebuild);
  EXPECT_TRUE(status.alarms.empty());
  EXPECT_TRUE(std::ranges::all_of(rig.replica_grants, &Grant::first_start));
}

// Runs one rebuild for each step at which `arm` can plant a fault, until the fault comes too late to matter.
void at_every_step(const std::function<void(SeatRig&, u64 step, bool& struck)>& arm) {
  for (u64 step = 0;; ++step) {
    SCOPED_TRACE(step);
    SeatRig rig;
    rig.sealed = 3;
    bool struck = false;
    arm(rig, step, struck);
    rig.run_for(8s);
    if (!struck) {
      EXPECT_GE(step, 10U);
      return;
    }
    EXPECT_TRUE(settles(rig, 10s));
    rig.run_for(1s);
    EXPECT_EQ(rig.warden->status().incumbent.incarnation, rig.seated);
    // Each store's first, in its turn or because it died with its host.
    const auto is_vault_replaced = [&] {
      const WardenStatus status = rig.warden->status();
      return status.history_complete && status.vaults.size() == 2 && status.vaults[0].incarnation > first + 1 &&
             status.vaults[0].place.host != status.vaults[1].place.host && rig.disks_in_use(Role::vault) == 2;
    };
    EXPECT_TRUE(rig.run_until(is_vault_replaced, 5s));
  }
}

void after_action(SeatRig& rig, u64 step, bool& struck, std::function<void()> fault) {
  rig.on_warden_acts = [&struck, left = step, fault]() mutable {
    if (struck || left-- > 0) return;
    struck = true;
    fault();
  };
}

void restart_warden(SeatRig& rig) {
  rig.kill_warden();
  rig.scheduler.after(200ms, [&] { rig.start_warden(); });
}

TEST(Rebuild, SurvivesTheWardenLosingPowerAtEveryWrite) {
  at_every_step([](SeatRig& rig, u64 step, bool& struck) {
    rig.files.fail_after(step, [&] {
      struck = true;
      restart_warden(rig);
    });
  });
}

TEST(Rebuild, SurvivesTheWardenLosingPowerAfterEveryOrder) {
  at_every_step([](SeatRig& rig, u64 step, bool& struck) {
    after_action(rig, step, struck, [&] { restart_warden(rig); });
  });
}

TEST(Rebuild, SurvivesAnyHostLosingPowerAfterEveryOrder) {
  for (HostId id : {0, 1, 4, 5}) {
    for (const Duration lag : {0ms, 2ms}) {
      SCOPED_TRACE(id);
      at_every_step([=](SeatRig& rig, u64 step, bool& struck) {
        after_action(rig, step, struck, [&rig, id, lag] {
          rig.scheduler.after(lag, [&rig, id] { rig.hosts[id]->power_off(); });
          rig.scheduler.after(200ms, [&rig, id] { rig.hosts[id]->power_on(); });
        });
      });
    }
  }
}

TEST(Rebuild, AHandoverThatWasHeldBackFindsItsDisk) {
  SeatRig rig;
  rig.handovers_commit = false;
  ASSERT_TRUE(rig.run_until([&] { return rig.handovers.size() == 1; }, 10s));
  rig.crash(second);
  ASSERT_TRUE(rig.run_until([&] { return rig.handovers.size() == 2; }, 10s));
  EXPECT_EQ(rig.process_of(second), nullptr);

  rig.commit(rig.handovers.front());
  ASSERT_TRUE(rig.run_until([&] { return rig.process_of(second) != nullptr; }, 5s));
  EXPECT_FALSE(rig.process_of(second)->grant->first_start);
  rig.handovers_commit = true;
  EXPECT_TRUE(settles(rig, 5s));
  EXPECT_EQ(rig.seated, Incarnation{3});
}

TEST(Rebuild, HostsDoNotRunOutWhileNoHandoverCommits) {
  SeatRig rig;
  rig.handovers_commit = false;
  rig.run_for(5min);
  EXPECT_TRUE(rig.has_alarm("lease_ended"));
  EXPECT_TRUE(rig.has_alarm("rebuild_late"));
  EXPECT_EQ(rig.warden->status().rebuilds, 0U);
  EXPECT_GT(rig.warden->status().window_of_vulnerability.length.value(), 5min);
  EXPECT_TRUE(rig.run_until([&] { return rig.process_of(first) != nullptr; }, 1s));
  rig.handovers_commit = true;
  EXPECT_TRUE(settles(rig, 5s));
}

TEST(Rebuild, EverythingOffForLongerThanALeaseResumesWithoutWaitingForAHandover) {
  SeatRig rig;
  rig.run_for(2s);
  rig.kill_warden();
  for (const auto& host : rig.hosts) host->power_off();
  rig.doors_answer = false;
  rig.run_for(1h);
  for (const auto& host : rig.hosts) host->power_on();
  rig.start_warden();
  ASSERT_TRUE(rig.run_until([&] { return rig.process_of(first) != nullptr; }, 1s));
  EXPECT_FALSE(rig.process_of(first)->grant->first_start);
  EXPECT_EQ(rig.warden->status().rebuilds, 0U);
  rig.doors_answer = true;
  EXPECT_TRUE(settles(rig, 10s));
}

TEST(Rebuild, AnAgentEndsALeaseWithoutItsWarden) {
  SeatRig rig;
  rig.run_for(1s);
  rig.kill_warden();
  rig.run_for(33s);
  EXPECT_NE(rig.process_of(first), nullptr);
  rig.run_for(2s);
  EXPECT_EQ(rig.process_of(first), nullptr);
  EXPECT_NE(rig.host_of(first), nullptr);
}

TEST(Rebuild, IsBroughtForwardByAnyFault) {
  const std::function<void(SeatRig&)> faults[] = {
      [](SeatRig& rig) { rig.crash(first); }, [](SeatRig& rig) { rig.process_of(first)->hung = true; },
      [](SeatRig& rig) { rig.process_of(first)->unfit = true; },
      [](SeatRig& rig) { rig.host_of(first)->power_off(); }, [](SeatRig& rig) { rig.warden->rebuild_now(); }};
  for (const auto& fault : faults) {
    SeatRig rig(long_period);
    rig.run_for(20s);
    ASSERT_EQ(rig.replica_grants.size(), 1U);
    fault(rig);
    EXPECT_TRUE(rig.run_until([&] { return rig.seated == second; }, 7s));
    EXPECT_EQ(rig.warden->status().resumes, 0U);
  }
}

TEST(Rebuild, IsBroughtForwardByProofOfTwoVotesAndByNoForgery) {
  SeatRig rig(long_period);
  const auto vote = [&](u8 block) {
    const Ballot ballot{.block = {block}};
    return SignedBallot{ballot, rig.cluster.identity(0).endorse(rig.cluster.cluster(), digest_of(ballot))};
  };
  SignedBallot forged = vote(1);
  forged.ballot.block = {2};
  std::vector<Equivocation> evidence{{vote(1), vote(1)}, {vote(1), forged}};
  rig.tamper = [&](Seat /*seat*/, DoorStanding& standing) { standing.evidence = evidence; };
  rig.run_for(10s);
  EXPECT_EQ(rig.replica_grants.size(), 1U);

  evidence = {{vote(1), vote(2)}};
  rig.run_for(10s);
  EXPECT_EQ(rig.seated, second);
  EXPECT_EQ(rig.replica_grants.size(), 2U);
  EXPECT_EQ(rig.warden->status().evidence.size(), 1U);
}

TEST(Rebuild, ASuccessorThatNeverGetsReadyIsReplaced) {
  SeatRig rig;
  rig.successors_get_ready = false;
  rig.run_for(25s);
  EXPECT_TRUE(rig.handovers.empty());
  EXPECT_EQ(rig.host_of(second), nullptr);
  rig.successors_get_ready = true;
  EXPECT_TRUE(settles(rig, 5s));
}

TEST(Rebuild, OneSeatsWordMovesNothing) {
  SeatRig rig(long_period);
  rig.tamper = [&](Seat seat, DoorStanding& standing) {
    if (seat != 3) return;
    const BlockHeader lie{.height = {99}, .epoch = {9}, .roster = {{9}, {1}, {1}, {1}}};
    const Digest subject = digest_of(lie);
    const Endorsement own = rig.cluster.identity(3).endorse(rig.cluster.cluster(), subject);
    const Identity stolen = rig.cluster.identity(2, Role::replica, {1}, fakes::start_of_time - 1h);
    standing.attested = AttestedHeader{lie, {own, stolen.endorse(rig.cluster.cluster(), subject)}};
    standing.synced = {
        lie, rig.cluster.identity(3).endorse(rig.cluster.cluster(), synced_digest(lie, standing.query))};
  };
  rig.run_for(10s);
  EXPECT_EQ(rig.warden->status().incumbent.incarnation, first);
  EXPECT_NE(rig.process_of(first), nullptr);
}

TEST(Rebuild, ThePredecessorServesUntilAQuorumHasTheHandoverOnDisk) {
  SeatRig rig;
  rig.seats_that_sync = 2;
  rig.run_for(15s);
  ASSERT_EQ(rig.seated, second);
  ASSERT_NE(rig.process_of(first), nullptr);
  rig.crash(first);
  rig.run_for(3s);
  EXPECT_NE(rig.process_of(first), nullptr);
  rig.seats_that_sync = 3;
  EXPECT_TRUE(settles(rig, 1s));
}

TEST(Rebuild, MissingSegmentsDelayTheWipeAndNotTheKill) {
  SeatRig rig;
  rig.archives_hold_the_rest = false;
  ASSERT_TRUE(rig.run_until([&] { return rig.seated == second; }, 7s));
  rig.run_for(1s);
  EXPECT_EQ(rig.process_of(first), nullptr);
  rig.run_for(17s);
  ASSERT_EQ(rig.seated, second);
  // A clean process has been started there since, or nobody could ever fetch them.
  EXPECT_NE(rig.process_of(first), nullptr);
  EXPECT_TRUE(rig.has_alarm("wipe_delayed"));
  rig.archives_hold_the_rest = true;
  EXPECT_TRUE(settles(rig, 1s));
}

TEST(Rebuild, KillFirstEmptiesTheSeatBeforeTheSuccessorStarts) {
  SeatRig rig([](WardenSettings& settings) { settings.kill_first = true; });
  ASSERT_TRUE(rig.run_until([&] { return rig.process_of(second) != nullptr; }, 10s));
  EXPECT_EQ(rig.process_of(first), nullptr);
  EXPECT_TRUE(settles(rig, 2s));
  EXPECT_EQ(rig.warden->status().resumes, 0U);
}

TEST(Rebuild, RepeatedCrashesRaiseAnAlarmThatOutlastsTheWardenAndEndsAfterAnHour) {
  SeatRig rig(long_period);
  for (u64 crashes = 0; crashes < 3; ++crashes) {
    rig.run_for(1min);
    EXPECT_EQ(rig.warden->status().crashes, crashes);
    EXPECT_FALSE(rig.has_alarm("repeated_crashes"));
    rig.crash(rig.seated);
  }
  rig.run_for(1min);
  rig.kill_warden();
  rig.start_warden();
  rig.run_for(50min);
  EXPECT_TRUE(rig.has_alarm("repeated_crashes"));
  rig.run_for(10min);
  EXPECT_FALSE(rig.has_alarm("repeated_crashes"));
  EXPECT_EQ(rig.warden->status().crashes, 3U);
}

TEST(Rebuild, CrashesCannotSteerAnIncumbentToItsSuccessorsVariant) {
  SeatRig rig(long_period);
  rig.handovers_commit = false;
  rig.run_for(1s);
  std::set<std::string> seen;
  for (int crash = 0; crash < 8; ++crash) {
    const PublicKey key = rig.process_of(first)->key;
    rig.crash(first);
    ASSERT_TRUE(
        rig.run_until([&] { return rig.process_of(first) && rig.process_of(first)->key != key; }, 1min));
    ASSERT_NE(rig.process_of(second), nullptr);
    EXPECT_NE(rig.process_of(first)->variant, rig.process_of(second)->variant);
    seen.insert(rig.process_of(first)->variant);
  }
  EXPECT_EQ(seen.size(), 2U);
}

TEST(Rebuild, TakesUpNewlyApprovedImagesWithinAPeriod) {
  SeatRig rig;
  rig.run_for(10s);
  rig.variants = {"new-a", "new-b"};
  rig.run_for(20s);
  for (const auto& host : rig.hosts) {
    for (const auto& [bay, process] : host->processes) EXPECT_TRUE(process.variant.starts_with("new"));
  }
}

TEST(Warden, DoesNotWaitForTimesThatItSavedWhileItsClockWasAhead) {
  SeatRig rig;
  rig.successors_get_ready = false;
  ASSERT_TRUE(rig.run_until([&] { return rig.process_of(second) != nullptr; }, 10s));
  rig.crash(second);
  rig.run_for(200ms);
  rig.kill_warden();
  rig.run_for(1s);
  rig.files.repair();
  WardenState state = load_state(rig.settings, rig.files).value();
  ASSERT_TRUE(state.rebuild && state.rebuild->failures == 1 && !state.rebuild->successor);
  ++state.generation;
  state.rebuild->last_start += 1h;
  WardenState::for_each_disk(state, [](Disk& disk) {
    disk.created += 1h;
    disk.ordered += 1h;
  });
  ASSERT_TRUE(save_state(state, rig.files));

  rig.successors_get_ready = true;
  rig.start_warden();
  EXPECT_TRUE(settles(rig, 5s));
  rig.run_for(2 * rig.settings.period);
  EXPECT_GE(rig.warden->status().vault_rebuilds, state.vault.rebuilds + 2);
}

TEST(Warden, DoesNothingOnADamagedOrMissingStateUntilItHasItsAgents) {
  for (const bool is_missing : {false, true}) {
    SeatRig rig;
    rig.run_for(30s);
    const Incarnation before = rig.seated;
    rig.kill_warden();
    for (const auto& host : rig.hosts) host->power_off();
    rig.run_for(1s);
    Bytes state = *rig.files.peek("state");
    state[10] ^= 1;
    state[state.size() / 2 + 10] ^= 1;  // the second copy
    rig.files.put("state", state);
    if (is_missing) rig.files.wipe();
    EXPECT_FALSE(has_state(rig.files).value());
    rig.on_warden_acts = [] { ADD_FAILURE() << "it acts without a state"; };
    rig.start_warden();
    rig.run_for(10s);
    EXPECT_TRUE(rig.has_alarm("state_unwitnessed"));
    rig.on_warden_acts = nullptr;
    for (const auto& host : rig.hosts) host->power_on();
    EXPECT_TRUE(rig.run_until([&] { return rig.seated > before; }, 30s));
  }
}

// Agents that have recorded nothing cannot show that a warden has never run.
TEST(Warden, DoesNothingWithoutAStateThoughAllItsAgentsAnswerWithEmptyRecords) {
  for (const bool is_missing : {false, true}) {
    SeatRig rig;
    rig.run_for(30s);
    rig.kill_warden();
    for (const auto& host : rig.hosts) host->power_off();
    rig.run_for(1s);
    rig.files.put("state", Bytes(rig.files.peek("state")->size(), 1));
    if (is_missing) rig.files.wipe();
    for (const auto& host : rig.hosts) {
      host->lose_record();
      host->power_on();
    }
    rig.on_warden_acts = [] { ADD_FAILURE() << "it acts without a state"; };
    rig.start_warden();
    rig.run_for(30s);
    EXPECT_TRUE(rig.has_alarm("state_unwitnessed"));
    EXPECT_FALSE(has_state(rig.files).value());
    for (const auto& host : rig.hosts) EXPECT_EQ(host->saved_record().generation, 0U);
  }
}

// No handover commits, so the first disk is resumed again and again, with a slack of 15 s.
TEST(SlowDisks, OneThatTakesLongerToReadThanTheSlackGetsALongerLeaseWhichTheWindowCovers) {
  SeatRig rig;
  rig.handovers_commit = false;
  rig.run_for(1min);
  const auto length = [](const Grant& grant) { return grant.lease.terms.expires - grant.lease.terms.starts; };
  RigHost::Disk& disk = rig.hosts[0]->disks.at(0);
  EXPECT_EQ(length(*disk.grant), 15s);
  rig.crash({1});
  ASSERT_TRUE(rig.run_until(
      [&] {
        const RigHost::Process* process = rig.process_of({1});
        disk.hangs = process == nullptr || rig.scheduler.now() < process->granted + 20s;
        return !disk.hangs;
      },
      1min));
  const Time ends = disk.grant->lease.terms.expires;
  rig.handovers_commit = true;
  ASSERT_TRUE(rig.run_until([&] { return rig.host_of({1}) == nullptr; }, 1min));
  EXPECT_FALSE(
      rig.warden->window_of_vulnerability().has_passed(ends - rig.replica_grants.front().lease.terms.starts));
}

// The slack is 15 s, and a full lease 35 s.
TEST(SlowDisks, AfterAnOutageOnlyTheFirstLeaseIsTooShortWhateverTheClockSays) {
  for (Duration phase = 0s; phase < 35s; phase += 5s) {
    SeatRig rig;
    rig.handovers_commit = false;
    rig.run_for(5s);
    RigHost& host = *rig.hosts[0];
    host.power_off();
    rig.run_for(37s + phase);
    host.power_on();
    const auto has_read = [&] {
      const RigHost::Process* process = rig.process_of({1});
      return !(host.disks.at(0).hangs = process == nullptr || rig.scheduler.now() < process->granted + 20s);
    };
    EXPECT_TRUE(rig.run_until(has_read, 15s + 20s + 5s)) << in_seconds(phase);
  }
}

// The host's clock is ahead, so each process ends early, and its warden grants a stub up to the lease's
// end. Other seats start again at whole multiples of 35 s.
TEST(SlowDisks, TheStubOfALeaseKeepsNoneOutOfStep) {
  for (Duration phase = 0s; phase < 35s; phase += 10s) {
    SeatRig rig;
    rig.handovers_commit = false;
    rig.run_for(5s);
    RigHost& host = *rig.hosts[0];
    host.power_off();
    rig.run_for(37s + phase);
    host.power_on();
    const auto has_read = [&] {
      const RigHost::Process* process = rig.process_of({1});
      return !(host.disks.at(0).hangs = process == nullptr || rig.scheduler.now() < process->granted + 20s);
    };
    const Time settled = rig.scheduler.now() + 130s;
    const auto has_settled = [&] {
      const RigHost::Process* process = rig.process_of({1});
      if (process != nullptr && process->grant &&
          rig.scheduler.now() > std::max(process->grant->lease.terms.expires - 6s, process->granted + 1s))
        rig.crash({1});
      return has_read() && rig.scheduler.now() > settled;
    };
    ASSERT_TRUE(rig.run_until(has_settled, 200s));
    const Time ends = rig.process_of({1})->grant->lease.terms.expires;
    EXPECT_LT(in_seconds((ends + 1s).time_since_epoch() % 35s), 2) << in_seconds(phase);
  }
}

TEST(OldImages, AHostThatHasMissedAnUpgradeRaisesAnAlarm) {
  SeatRig rig;
  for (const auto& host : rig.hosts) host->image_list_version = 2;
  rig.hosts[1]->image_list_version = 1;
  EXPECT_FALSE(rig.run_until([&] { return rig.has_alarm("images_behind"); }, 5s));
  EXPECT_TRUE(rig.run_until([&] { return rig.has_alarm("images_behind"); }, 10s));
  rig.hosts[1]->image_list_version = 2;
  EXPECT_TRUE(rig.run_until([&] { return !rig.has_alarm("images_behind"); }, 2s));
}

TEST(HostAlarms, AKernelThatRefusesBbrRaisesOneUntilThatIsFixed) {
  SeatRig rig;
  const auto is_raised = [&] { return rig.has_alarm("no_bbr"); };
  EXPECT_FALSE(rig.run_until(is_raised, 5s));
  rig.hosts[1]->lacks_bbr = true;
  EXPECT_TRUE(rig.run_until(is_raised, 2s));
  rig.hosts[1]->lacks_bbr = false;
  EXPECT_TRUE(rig.run_until([&] { return !is_raised(); }, 2s));
}

TEST(HungDisks, AWardenWhoseOwnDiskTakesNothingSaysSoAndBlamesNoDoor) {
  SeatRig rig(
      [](WardenSettings& settings) {
        settings.period = 16min;
        settings.doors = 1;
      },
      2);
  rig.run_for(2s);
  rig.stall_saves(1min);
  rig.run_for(25s);
  EXPECT_TRUE(rig.has_alarm("state_unwitnessed"));
  EXPECT_EQ(rig.warden->status().alarms.size(), 1U);
  rig.run_for(1min);
  EXPECT_FALSE(rig.has_alarm("state_unwitnessed"));
}

}  // namespace
}  // namespace keelhold
