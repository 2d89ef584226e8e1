#include "host/agent.hpp"

#include <gtest/gtest.h>

#include "fakes/fake_runtime.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

// An agent with one bay, on a machine that only notes what it is told to do.
struct Agents : testing::Test, Machine {
  using Acts = std::vector<std::string>;

  std::vector<std::string> approved_variants() override { return {}; }
  bool has_sandbox() override { return true; }
  bool is_empty(Bay /*bay*/) override { return is_disk_empty; }

  bool prepare(Bay /*bay*/, const Start& /*order*/) override { return is_linked; }
  Expected<Digest> start(Bay /*bay*/, const Start& /*order*/) override {
    acts.emplace_back("start");
    return Digest{};
  }
  u32 pid(Bay /*bay*/) override { return 1; }
  void tell(Bay /*bay*/, const ToProcess& /*message*/) override { acts.emplace_back("tell"); }
  void kill(Bay /*bay*/) override { acts.emplace_back("kill"); }
  Expected<bool> has_fork_notice(Bay /*bay*/) override { return false; }
  void set_aside(Bay /*bay*/) override {}
  Expected<bool> has_set_aside() override { return keeps_a_disk; }
  void wipe(Bay /*bay*/) override { acts.emplace_back("wipe"); }
  Term warden_term() override { return 0; }
  WardenRecord saved_record() override { return {.generation = saved_generation}; }
  void save_record(const WardenRecord& record) override { records.push_back(record.generation); }
  WitnessReport witness_report() override { return {}; }
  void report_to_warden(const AgentReport& report) override {
    if (!report.bays.empty()) bay = report.bays.front();
    says_it_keeps_a_disk = report.has_set_aside;
    ++reports;
  }

  Agents() {
    runtime.drive([this] { return agent.poll(); });
  }

  Acts after(Duration duration = 1s) {
    runtime.wake();
    scheduler.run_for(duration);
    return std::exchange(acts, {});
  }
  Acts after(const ToAgent& message) {
    agent.on_warden_message(message);
    return after();
  }

  void start_process() {
    ASSERT_EQ(after(BayOrder{0, 5, Start{}}), Acts{"start"});
    agent.on_process_message(0, Born{key});
  }
  Relay grant(const PublicKey& to, Duration length = 1min) {
    return {0, 5, Grant{{{.key = to, .starts = scheduler.now(), .expires = scheduler.now() + length}}}};
  }

  void finish_saving() {
    if (saves_done == records.size()) return;
    saved_generation = records[saves_done++];
    agent.on_record_saved({});
  }

  const PublicKey key{1};
  std::size_t saves_done = 0;
  u64 saved_generation = 0;
  Acts acts;
  bool is_linked = true;
  bool is_disk_empty = true;
  Expected<bool> keeps_a_disk = false;
  std::optional<bool> says_it_keeps_a_disk;
  std::vector<u64> records;  // the generations that it was asked to save
  BayReport bay;
  int reports = 0;
  fakes::Scheduler scheduler;
  fakes::FakeRuntime runtime{scheduler};
  Agent agent{1, runtime, *this};
};

TEST_F(Agents, GoOnReportingWhileAProgramIsLinked) {
  is_linked = false;
  EXPECT_EQ(after(BayOrder{0, 5, Start{}}), Acts{});
  EXPECT_TRUE(bay.busy);
  is_linked = true;
  EXPECT_EQ(after(), Acts{"start"});
}

TEST_F(Agents, TakeNoFailedLookForAHostThatKeepsNoDisk) {
  const auto report_after = [&](Expected<bool> look) {
    keeps_a_disk = std::move(look);
    after();
    return says_it_keeps_a_disk;
  };
  EXPECT_EQ(report_after(failure("no luck")), std::nullopt);
  for (const bool is_kept : {true, false, true}) {
    EXPECT_EQ(report_after(is_kept), is_kept);
    EXPECT_EQ(report_after(failure("no luck")), is_kept);
  }
}

TEST_F(Agents, FallSilentWhileAKilledProcessDoesNotEnd) {
  start_process();
  ASSERT_EQ(after(BayOrder{0, 6, Kill{}}), Acts{"kill"});
  after(7s);
  EXPECT_GT(std::exchange(reports, 0), 0);
  after(3s);
  reports = 0;
  after(1min);
  EXPECT_EQ(reports, 0);
  agent.on_exit(0, "killed");
  after();
  EXPECT_GT(reports, 0);
}

TEST_F(Agents, TellOnlyTheVeryNextProcessOfAFinalCopy) {
  start_process();
  ASSERT_EQ(after(grant(key)), Acts{"tell"});
  agent.on_process_message(0, ReplicaReport{.disk = {.final_copy = Bytes{1}}});
  for (const u64 serial : {6, 7}) {
    agent.on_exit(0, "exit status 0");
    ASSERT_EQ(after(BayOrder{0, serial, Start{}}), Acts{"start"});
    agent.on_process_message(0, Born{key});
    EXPECT_EQ(after(Relay{0, serial, grant(key).message}), Acts(serial == 6 ? 2 : 1, "tell"));
  }
}

TEST_F(Agents, CountTheirOwnPauseNeitherForNorAgainstASilentProcess) {
  start_process();
  ASSERT_EQ(after(grant(key)), Acts{"tell"});
  after(6s);
  runtime.pause_for(20s);
  after(21s);
  EXPECT_GT(bay.process->silent_for, 7s);
  EXPECT_LT(bay.process->silent_for, 9s);
}

TEST_F(Agents, TakeNoExitAtTheEndOfALeaseForACrash) {
  start_process();
  ASSERT_EQ(after(grant(key)), Acts{"tell"});
  after(58s);
  agent.on_exit(0, "exit status 0");
  after();
  EXPECT_FALSE(bay.crashed);
}

TEST_F(Agents, GiveAProcessOneLeaseForItsFirstKeyAndKillItWhenThatEnds) {
  start_process();
  agent.on_process_message(0, Born{PublicKey{2}});
  EXPECT_EQ(after(grant(PublicKey{2})), Acts{});
  Relay for_an_earlier_process = grant(key);
  --for_an_earlier_process.serial;
  EXPECT_EQ(after(for_an_earlier_process), Acts{});
  const Time end = scheduler.now() + 1min;
  EXPECT_EQ(after(grant(key)), Acts{"tell"});
  EXPECT_EQ(after(grant(key, 10min)), Acts{});
  EXPECT_EQ(after(end - 1ms - scheduler.now()), Acts{});
  agent.on_process_message(0, ReplicaReport{});
  EXPECT_EQ(after(2ms), Acts{"kill"});
}

TEST_F(Agents, RunNothingUnderALeaseWhoseStartTheirClocksContradict) {
  u64 serial = 0;
  for (const Duration offset : {-6s, 6s}) {
    ASSERT_EQ(after(BayOrder{0, ++serial, Start{}}), Acts{"start"});
    agent.on_process_message(0, Born{key});
    Relay relay = grant(key);
    relay.serial = serial;
    std::get<Grant>(relay.message).lease.terms.starts += offset;
    EXPECT_EQ(after(relay), Acts{"kill"});
    agent.on_exit(0, "killed");
  }
}

TEST_F(Agents, LetNoProcessFloodTheWarden) {
  start_process();
  after();
  for (const bool is_door : {true, false}) {
    reports = 0;
    for (int turn = 0; turn < 1000; ++turn) {
      const ReplicaReport replica{.phase = turn % 2 == 0 ? ReplicaPhase::ready : ReplicaPhase::voting};
      agent.on_process_message(0, is_door ? FromProcess{DoorReport{.serving = turn % 2 == 0}} : replica);
      after(1ms);
    }
    EXPECT_LT(reports, 50);
  }
  after();
  EXPECT_EQ(bay.process->replica->phase, ReplicaPhase::voting);
}

TEST_F(Agents, PassOnAChangeOfPhaseAtOnce) {
  start_process();
  for (const ReplicaPhase phase : {ReplicaPhase::catching_up, ReplicaPhase::ready, ReplicaPhase::voting}) {
    agent.on_process_message(0, ReplicaReport{.phase = phase});
    after(1ms);
    EXPECT_EQ(bay.process->replica->phase, phase);
  }
}

TEST_F(Agents, PassOnLittleOfALargeReport) {
  start_process();
  ReplicaReport large{.evidence = std::vector<Equivocation>(limits::seats)};
  large.door.waits.counts.resize(1000);
  large.door.stages.microseconds.resize(1000);
  large.door.flooders.resize(1000);
  large.observations.links.resize(1000);
  large.ledger.entries.resize(1000);
  large.leader_changes.resize(1000);
  agent.on_process_message(0, large);
  after();
  EXPECT_LT(encode(bay).size(), 1 * kib);
}

TEST_F(Agents, KillAProcessThatGetsNoLease) {
  start_process();
  EXPECT_EQ(after(1min), Acts{"kill"});
}

TEST_F(Agents, AllowLongerOnlyForScreeningAPreparedDisk) {
  u64 serial = 0;
  const auto acts_in_two_minutes = [&](bool is_unused, bool has_files) {
    is_disk_empty = !has_files;
    EXPECT_EQ(after(BayOrder{0, ++serial, Start{{}, is_unused}}), Acts{"start"});
    return after(2min);
  };
  for (const bool is_unused : {false, true}) {
    EXPECT_EQ(acts_in_two_minutes(is_unused, !is_unused), Acts{"kill"});
    agent.on_exit(0, "killed");
  }
  EXPECT_EQ(acts_in_two_minutes(true, true), Acts{});
  EXPECT_EQ(after(9min), Acts{"kill"});
}

TEST_F(Agents, IgnoreAnOrderThatIsRepeatedOrLate) {
  start_process();
  EXPECT_EQ(after(BayOrder{0, 4, Wipe{}}), Acts{});
  EXPECT_EQ(after(BayOrder{0, 5, Start{}}), Acts{});
}

TEST_F(Agents, WipeOnlyOnceTheProcessIsGoneAndStartOnlyOnceTheWipeIsDone) {
  start_process();
  EXPECT_EQ(after(BayOrder{0, 6, Wipe{}}), Acts{"kill"});
  EXPECT_TRUE(bay.busy);
  agent.on_exit(0, "killed");
  EXPECT_EQ(after(), Acts{"wipe"});
  EXPECT_TRUE(bay.busy);
  EXPECT_FALSE(bay.empty);
  EXPECT_EQ(after(BayOrder{0, 7, Start{}}), Acts{});
  agent.on_wiped(0, {});
  EXPECT_EQ(after(), Acts{"start"});
}

TEST_F(Agents, NeverCallADiskEmptyWhoseWipeFailed) {
  EXPECT_EQ(after(BayOrder{0, 1, Wipe{}}), Acts{"wipe"});
  agent.on_wiped(0, failure("the disk is read-only"));
  after();
  EXPECT_FALSE(bay.empty);
}

TEST_F(Agents, EndWhatAReplacedWardenStarted) {
  start_process();
  agent.on_new_warden();
  EXPECT_EQ(after(), Acts{"kill"});
}

TEST_F(Agents, SaveOnlyEverLaterRecordsOfTheWardenThatTheyObey) {
  for (const u64 generation : {2, 2, 1, 3}) {
    after(WardenRecord{.generation = generation});
    finish_saving();
  }
  after(WardenRecord{.term = 1, .generation = 4});
  EXPECT_EQ(records, (std::vector<u64>{2, 3}));
}

TEST_F(Agents, SaveOnlyLaterRecordsThanThoseThatAreStillBeingSaved) {
  for (const u64 generation : {2, 2, 1}) after(WardenRecord{.generation = generation});
  finish_saving();
  EXPECT_EQ(records, std::vector<u64>{2});
  for (const u64 generation : {3, 5, 4}) after(WardenRecord{.generation = generation});
  finish_saving();
  finish_saving();
  EXPECT_EQ(records, (std::vector<u64>{2, 3, 5}));
}

TEST_F(Agents, KeepOnlyTheLatestRecordWaitingBehindASlowDisk) {
  for (const u64 generation : {1, 2, 3, 4}) after(WardenRecord{.generation = generation});
  agent.on_record_saved({});
  agent.on_record_saved({});
  EXPECT_EQ(records, (std::vector<u64>{1, 4}));
}

}  // namespace
}  // namespace keelhold
