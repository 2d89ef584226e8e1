#include "warden/state_store.hpp"

#include <gtest/gtest.h>

#include <set>

#include "fakes/fake_runtime.hpp"
#include "fakes/memory_files.hpp"
#include "fakes/test_cluster.hpp"

namespace keelhold {
namespace {

class StateStores : public testing::Test, WardenLinks {
 protected:
  // Starts a warden that has `hosts` in its configuration, and changes its state `changes` times. The agents
  // in `reporting` say what they have, and those in `recording` also take new records. True if all is saved.
  bool run(std::size_t hosts, int changes, const std::set<HostId>& reporting, std::set<HostId> recording) {
    recording_ = std::move(recording);
    const WardenSettings settings{.hosts = std::vector<PoolHost>(hosts)};
    WardenState state = load_state(settings, disk).value();
    fakes::FakeRuntime runtime(scheduler_);
    Verifier verifier(keys.cluster());
    verifier.learn(state.wardens);
    StateStore store(settings, key_, runtime, disk, *this, verifier, state,
                     [&](const WardenState& saved, Time /*since*/) { saved_lists.push_back(saved.wardens); });
    for (int step = 0; step < 100; ++step) {
      for (const HostId host : reporting) {
        if (step > 0 && reports_once.contains(host)) continue;
        if (step < 10 && report_late.contains(host)) continue;
        if (step == 1 && restored_after_a_report.contains(host)) records_[host] = {};
        WardenRecord record = records_[host];
        if (asked_.erase(host) == 0 || !gives_state) record.contents.clear();
        store.on_report(host, record);
      }
      if (takes_newest_list) state.wardens = verifier.wardens();
      if (store.is_saved() && changes-- > 0) {
        state.last_serial += step_size;
        state.strays = strays;
      }
      store.poll();
      scheduler_.run_for(10ms);
    }
    is_stopped = store.obstacle().has_value();
    return store.is_saved();
  }

  WardenRecord& record_at(HostId host) { return records_[host]; }
  WardenState on_disk() { return load_state({.hosts = std::vector<PoolHost>(6)}, disk).value(); }

  fakes::TestCluster keys;
  fakes::MemoryFiles disk;
  bool takes_newest_list = false;
  u64 step_size = 1;  // of each change
  std::set<HostId> records_once;
  std::set<HostId> reports_once;
  std::set<HostId> report_late;
  std::set<HostId> restored_after_a_report;
  std::vector<Disk> strays;  // after a change
  bool gives_state = true;
  bool is_stopped = false;
  std::vector<SignedWardenList> saved_lists;

 private:
  void send_to_agent(HostId host, const ToAgent& message) override {
    if (std::holds_alternative<AskState>(message)) return void(asked_.insert(host));
    const auto& record = std::get<WardenRecord>(message);
    WardenRecord& held = records_[host];
    if (recording_.contains(host) && (record.term > held.term || record.generation > held.generation))
      held = record;
    if (records_once.contains(host)) recording_.erase(host);
  }
  void send_to_door(const Address& /*door*/, const ToDoor& /*message*/) override {}
  void send_to_warden(Seat /*seat*/, const ClockMessage& /*message*/) override {}

  fakes::Scheduler scheduler_;
  SigningKey key_ = fakes::TestCluster::warden_key(0);
  std::map<HostId, WardenRecord> records_;
  std::set<HostId> recording_;
  std::set<HostId> asked_;
};

// The configuration is on the same disk as the state, so an old copy does not know of the added host.
TEST_F(StateStores, AStateFromBeforeAHostWasAddedCannotBeSavedBesideALaterOne) {
  ASSERT_TRUE(save_state({.hosts = 6}, disk));
  const std::set<HostId> first_six{0, 1, 2, 3, 4, 5};
  ASSERT_TRUE(run(6, 1, first_six, first_six));
  fakes::MemoryFiles old;
  old.copy_from(disk);

  const bool saved_later = run(7, 3, {0, 1, 2, 3, 6}, {0, 1, 2, 6});
  disk.copy_from(old);
  const bool saved_old = run(6, 0, {3, 4, 5}, {3, 4, 5});
  EXPECT_FALSE(saved_later && saved_old);
}

TEST_F(StateStores, AnAddedHostCountsOnceTheEarlierHostsHaveWitnessedAStateWithIt) {
  ASSERT_TRUE(save_state({.hosts = 6}, disk));
  ASSERT_TRUE(run(7, 0, {0, 1, 2, 3, 6}, {0, 1, 2, 3, 6}));
  EXPECT_TRUE(run(7, 3, {0, 1, 2, 6}, {0, 1, 2, 6}));
}

TEST_F(StateStores, OneAgentShowsAStateToBeOldOnlyByARecordThatTheWardenSigned) {
  ASSERT_TRUE(save_state({.hosts = 6}, disk));
  const std::set<HostId> all{0, 1, 2, 3, 4, 5};
  fakes::MemoryFiles old;
  old.copy_from(disk);
  ASSERT_TRUE(run(6, 1, all, all));
  record_at(0).generation += 100;
  EXPECT_TRUE(run(6, 1, all, all));
  EXPECT_FALSE(is_stopped);

  disk.copy_from(old);
  EXPECT_FALSE(run(6, 0, {1}, {1}));
  EXPECT_EQ(on_disk().last_serial, 2U);
}

TEST_F(StateStores, AStateThatTheSignatureDoesNotCoverIsNotTaken) {
  ASSERT_TRUE(save_state({.hosts = 3}, disk));
  const std::set<HostId> all{0, 1, 2};
  fakes::MemoryFiles old;
  old.copy_from(disk);
  ASSERT_TRUE(run(3, 2, all, all));
  WardenState forged = on_disk();
  forged.last_serial = 0;
  record_at(0).contents = encode(forged);
  disk.copy_from(old);
  EXPECT_TRUE(run(3, 0, all, all));
  EXPECT_EQ(on_disk().last_serial, 2U);
}

TEST_F(StateStores, OfTwoStatesWithOneGenerationOnlyTheOneThatWasSavedIsSavedAgain) {
  ASSERT_TRUE(save_state({.hosts = 3}, disk));
  const std::set<HostId> all{0, 1, 2};
  ASSERT_TRUE(run(3, 0, all, all));
  fakes::MemoryFiles old;
  old.copy_from(disk);
  ASSERT_FALSE(run(3, 1, all, {0}));
  disk.copy_from(old);
  step_size = 5;
  ASSERT_TRUE(run(3, 1, {1, 2}, {1, 2}));

  disk.copy_from(old);
  EXPECT_FALSE(run(3, 0, {0, 1}, all));
  EXPECT_TRUE(run(3, 0, all, all));
  EXPECT_EQ(on_disk().last_serial, 5U);
}

// Most agents' disks are as old as the warden's.
TEST_F(StateStores, AStateThatIsKnownToBeOldIsNotSavedThoughTheLaterOneIsWithheld) {
  ASSERT_TRUE(save_state({.hosts = 3}, disk));
  const std::set<HostId> all{0, 1, 2};
  fakes::MemoryFiles old;
  old.copy_from(disk);
  ASSERT_TRUE(run(3, 2, all, all));
  disk.copy_from(old);
  record_at(1) = record_at(2) = {};
  gives_state = false;
  EXPECT_FALSE(run(3, 0, all, all));
}

TEST_F(StateStores, NoLaterStateIsAwaitedFromAnAgentThatHasLostItSince) {
  ASSERT_TRUE(save_state({.hosts = 3}, disk));
  const std::set<HostId> all{0, 1, 2};
  fakes::MemoryFiles old;
  old.copy_from(disk);
  ASSERT_TRUE(run(3, 2, all, all));
  disk.copy_from(old);
  record_at(1) = record_at(2) = {};
  restored_after_a_report = {0};
  EXPECT_TRUE(run(3, 1, all, all));
}

// That state still says six hosts, and three of those six have no later one.
TEST_F(StateStores, AStateThatWasWrittenWithAnAddedHostIsNotTakenUnderTheOldConfiguration) {
  ASSERT_TRUE(save_state({.hosts = 6}, disk));
  const std::set<HostId> first_six{0, 1, 2, 3, 4, 5};
  ASSERT_TRUE(run(6, 0, first_six, first_six));
  fakes::MemoryFiles old;
  old.copy_from(disk);
  records_once = {3, 4, 5};
  ASSERT_TRUE(run(7, 1, {0, 1, 2, 3, 4, 5, 6}, {0, 1, 2, 3, 4, 5, 6}));

  disk.copy_from(old);
  EXPECT_FALSE(run(6, 0, {3, 4, 5}, {3, 4, 5}));
  EXPECT_TRUE(is_stopped);
}

TEST_F(StateStores, OneAgentsOldStateThatDoesNotFitIsPassedOver) {
  ASSERT_TRUE(save_state({.hosts = 3}, disk));
  const std::set<HostId> all{0, 1, 2};
  fakes::MemoryFiles old;
  old.copy_from(disk);
  // It has a disk in a bay that the configuration has given up since.
  strays = {Disk{.place = {0, 9}}};
  ASSERT_TRUE(run(3, 1, all, all));
  WardenState later = decode<WardenState>(record_at(0).contents).value();
  later.strays.clear();
  ++later.generation;
  strays.clear();
  ASSERT_TRUE(save_state(later, disk));
  ASSERT_TRUE(run(3, 1, {1, 2}, {1, 2}));

  disk.copy_from(old);
  EXPECT_TRUE(run(3, 0, all, all));
  EXPECT_FALSE(is_stopped);
}

// They may have been told of a successor since they last spoke.
TEST_F(StateStores, AgentsMustVouchAgainOnceAnAdoptedStateIsWritten) {
  ASSERT_TRUE(save_state({.hosts = 3}, disk));
  const std::set<HostId> all{0, 1, 2};
  fakes::MemoryFiles old;
  old.copy_from(disk);
  ASSERT_TRUE(run(3, 2, all, all));
  disk.copy_from(old);
  reports_once = {1, 2};
  EXPECT_FALSE(run(3, 0, all, all));
}

TEST_F(StateStores, ANewWardenSavesNoStateThatLacksItsAgentsNewsEvenAfterARestart) {
  const SignedWardenList first = keys.replace_warden(0);
  const SignedWardenList second = keys.replace_warden(1, first.list);
  ASSERT_TRUE(save_state({.hosts = 6, .term = 1, .wardens = first}, disk));
  fakes::MemoryFiles before;
  before.copy_from(disk);
  const std::set<HostId> all{0, 1, 2, 3, 4, 5};
  for (const HostId host : all) record_at(host) = {.generation = 1000, .wardens = second};
  EXPECT_FALSE(run(6, 0, all, all));

  // Each half records the first state, with the later list, and the warden restarts.
  takes_newest_list = true;
  EXPECT_FALSE(run(6, 0, {0, 1, 2}, all));
  run(6, 0, {3, 4}, all);
  takes_newest_list = false;
  disk.copy_from(before);
  EXPECT_FALSE(run(6, 0, all, all));

  takes_newest_list = true;
  EXPECT_TRUE(run(6, 0, all, all));
  EXPECT_EQ(std::ranges::count(saved_lists, first), 0);
}

TEST(WardenKeys, NoneIsNamedTwice) {
  const fakes::TestCluster keys;
  const auto is_taken_beside = [&](const PublicKey& key) {
    return is_authentic(keys.cluster(), keys.replace_warden(2, WardenList{}.with_next(1, key)));
  };
  EXPECT_TRUE(is_taken_beside(fakes::TestCluster::later_warden_key(1, 1).public_key()));
  EXPECT_FALSE(is_taken_beside(fakes::TestCluster::later_warden_key(2, 1).public_key()));
  EXPECT_FALSE(is_taken_beside(fakes::TestCluster::warden_key(0).public_key()));
}

// R802. The warden and most of its hosts are restored from snapshots.
TEST_F(StateStores, ALaterStateAtTheSlowestAgentEndsOnlyOneRun) {
  ASSERT_TRUE(save_state({.hosts = 3}, disk));
  const std::set<HostId> all{0, 1, 2};
  fakes::MemoryFiles old;
  old.copy_from(disk);
  ASSERT_TRUE(run(3, 5, all, all));
  disk.copy_from(old);
  record_at(0) = record_at(1) = {};
  report_late = {2};
  run(3, 0, all, all);
  ASSERT_TRUE(is_stopped);
  EXPECT_TRUE(run(3, 0, all, all));
  EXPECT_FALSE(is_stopped);
}

TEST_F(StateStores, ARestoredWardenThatHasGrantedALeaseOvertakesTheLostState) {
  const std::set<HostId> all{0, 1, 2};
  for (const std::set<HostId>& late : {std::set<HostId>{2}, {0, 1}}) {
    record_at(0) = record_at(1) = record_at(2) = {};
    report_late = late;
    ASSERT_TRUE(save_state({.hosts = 3}, disk));
    ASSERT_TRUE(run(3, 9, all, all));
    ASSERT_TRUE(save_state({.hosts = 3, .latest_lease_start = Time(1s)}, disk));
    record_at(0) = record_at(1) = {};
    for (int runs = 0; runs < 2; ++runs) {
      EXPECT_TRUE(run(3, 3 * runs, all, all));
      EXPECT_FALSE(is_stopped);
      report_late.clear();
    }
    EXPECT_EQ(decode<WardenState>(record_at(2).contents).value().last_serial, 3U);
  }
}

}  // namespace
}  // namespace keelhold
