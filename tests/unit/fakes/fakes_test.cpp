// The simulator finds only what its fakes can do, so they are tested too.

#include <gtest/gtest.h>

#include "fakes/fake_network.hpp"
#include "fakes/memory_files.hpp"
#include "fakes/test_cluster.hpp"

namespace keelhold::fakes {
namespace {

TEST(MemoryFiles, APowerCutLosesUnsyncedWritesAndNames) {
  MemoryFiles files;
  ASSERT_TRUE(write_atomically(files, "kept", Bytes{1, 2}));
  ASSERT_TRUE((*files.open("kept"))->write(2, Bytes{3}));
  ASSERT_TRUE((*files.create("nameless"))->sync());
  files.cut_power();
  EXPECT_EQ(files.names(), std::vector<std::string>{"kept"});
  EXPECT_EQ(*files.peek("kept"), (Bytes{1, 2}));
}

TEST(MemoryFiles, APowerCutCanTearAWriteButNeverTouchesSyncedBytes) {
  Random random(1);
  std::set<Bytes> outcomes;
  for (int round = 0; round < 100; ++round) {
    MemoryFiles files;
    files.put("log", Bytes(100, 1));
    ASSERT_TRUE((*files.open("log"))->write(100, Bytes(2000, 2)));
    files.cut_power(random);
    const Bytes& left = *files.peek("log");
    ASSERT_EQ(std::ranges::count(left, 1), 100);
    outcomes.insert(left);
  }
  EXPECT_GT(outcomes.size(), 10U);
}

TEST(MemoryFiles, FailsFromTheChosenChangeUntilRepaired) {
  MemoryFiles files;
  files.fail_after(2);
  EXPECT_FALSE(write_atomically(files, "file", Bytes{1}));
  EXPECT_FALSE(files.sync_names());
  files.repair();
  EXPECT_TRUE(write_atomically(files, "file", Bytes{1}));
}

TEST(MemoryFiles, NoLaterSyncWritesWhatAFailedOneWasMeantFor) {
  MemoryFiles files;
  files.put("file", Bytes{0, 0});
  const auto file = files.open("file").value();
  ASSERT_TRUE(file->write(0, Bytes{1}));
  files.fail_after(0);
  EXPECT_FALSE(file->sync());
  files.repair();
  ASSERT_TRUE(file->write(1, Bytes{2}) && file->sync());
  EXPECT_EQ(*files.peek("file"), (Bytes{1, 2}));
  EXPECT_EQ(*files.peek_synced("file"), (Bytes{0, 2}));
}

TEST(FakeRuntime, LogJobsKeepTheirOrderThroughAPause) {
  Scheduler scheduler;
  FakeRuntime runtime(scheduler, {.slow_jobs_per_mille = 300});
  std::vector<int> done;
  for (int job = 0; job < 20; ++job) {
    runtime.run(Queue::log, [job] { return job; }, [&](int which) { done.push_back(which); });
  }
  runtime.pause();
  scheduler.run_for(100ms);
  EXPECT_TRUE(done.empty());
  runtime.resume();
  scheduler.run_for(10s);
  EXPECT_EQ(done.size(), 20U);
  EXPECT_TRUE(std::ranges::is_sorted(done));
}

TEST(FakeRuntime, PollsWhenAskedByItsOwnClockUntilItHalts) {
  Scheduler scheduler;
  FakeRuntime runtime(scheduler, {.skew = 2s});
  int polls = 0;
  runtime.drive([&] {
    ++polls;
    return runtime.now() + 100ms;
  });
  scheduler.run_for(1s);
  runtime.halt({"disk full"});
  scheduler.run_for(1s);
  EXPECT_EQ(polls, 10);
}

struct Member final : PeerLogic {
  Member(FakeNetwork& network, Scheduler& scheduler, const Lease& lease)
      : runtime(scheduler), node(network, runtime) {
    node.join_mesh(lease, *this);
  }

  void on_peer_up(PeerId peer, const Lease& /*lease*/) override {
    ++links;
    node.send_to(peer, RecoveryMessage{Echo{}});
  }
  void on_peer_down(PeerId /*peer*/) override { --links; }
  void on_peer_message(PeerId /*peer*/, PeerMessage /*message*/) override { ++messages; }
  Time poll() override { return never; }

  FakeRuntime runtime;
  FakeNode node;
  int links = 0;
  int messages = 0;
};

TEST(FakeNetwork, ALinkReturnsAfterAResetAndEndsWithALease) {
  const TestCluster test({.max_lease = 10s});
  Scheduler scheduler;
  FakeNetwork network(scheduler, test.cluster());
  Member first(network, scheduler, test.identity(0).lease);
  Member second(network, scheduler, test.identity(1).lease);
  scheduler.run_for(1s);
  network.reset_links([](const FakeNode&, const FakeNode&) { return true; });
  scheduler.run_for(1s);
  EXPECT_EQ(first.links, 1);
  EXPECT_EQ(second.messages, 2);
  scheduler.run_for(8s);
  EXPECT_EQ(first.links + second.links, 0);
}

}  // namespace
}  // namespace keelhold::fakes
