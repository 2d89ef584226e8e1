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
    const WardenSettings settings{.hosts = std::vector<PoolHost>(hosts), .shard_segments = 0};
    WardenState state = load_state(settings, disk).value();
    fakes::FakeRuntime runtime(scheduler_);
    Verifier verifier(keys.cluster());
    verifier.learn(state.wardens);
    StateStore store(settings, key_, runtime, disk, *this, verifier, state,
                     [&](const WardenState& saved, Time /*since*/) { saved_lists.push_back(saved.wardens); });
    for (int step = 0; step < 100; ++step) {
      for (const HostId host : reporting) store.on_report(host, records_[host]);
      if (takes_newest_list) state.wardens = verifier.wardens();
      if (store.is_saved() && changes-- > 0) ++state.last_serial;
      store.poll();
      scheduler_.run_for(10ms);
    }
    return store.is_saved();
  }

  WardenRecord& record_at(HostId host) { return records_[host]; }
  bool is_old() { return load_state({.hosts = std::vector<PoolHost>(6), .shard_segments = 0}, disk)->is_old; }

  fakes::TestCluster keys;
  fakes::MemoryFiles disk;
  bool takes_newest_list = false;
  std::vector<SignedWardenList> saved_lists;

 private:
  void send_to_agent(HostId host, const ToAgent& message) override {
    const auto& record = std::get<WardenRecord>(message);
    WardenRecord& held = records_[host];
    if (recording_.contains(host) && (record.term > held.term || record.generation > held.generation))
      held = record;
  }
  void send_to_door(const Address& /*door*/, const ToDoor& /*message*/) override {}
  void send_to_warden(Seat /*seat*/, const ClockMessage& /*message*/) override {}

  fakes::Scheduler scheduler_;
  SigningKey key_ = fakes::TestCluster::warden_key(0);
  std::map<HostId, WardenRecord> records_;
  std::set<HostId> recording_;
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
  EXPECT_FALSE(is_old());

  disk.copy_from(old);
  EXPECT_FALSE(run(6, 0, {1}, {1}));
  EXPECT_TRUE(is_old());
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

}  // namespace
}  // namespace keelhold
