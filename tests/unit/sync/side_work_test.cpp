#include "execution/side_work.hpp"

#include <gtest/gtest.h>

#include <future>
#include <numeric>
#include <thread>

#include "execution/state_machine.hpp"
#include "fakes/test_cluster.hpp"
#include "unit/sync/results.hpp"

namespace keelhold {
namespace {

TEST(SideWorks, RunInOrderWhicheverThreadTakesThem) {
  SideWork side;
  side.open();
  const std::jthread helper([&] { side.help(); });
  std::vector<int> ran;
  for (int task = 0; task < 5000; ++task) {
    side.post([&ran, task] { ran.push_back(task); });
    if (task % 100 != 99) continue;
    side.finish();
    EXPECT_EQ(std::ssize(ran), task + 1);
  }
  side.close();
  std::vector<int> posted(5000);
  std::iota(posted.begin(), posted.end(), 0);
  EXPECT_EQ(ran, posted);
}

TEST(SideWorks, FinishOnlyAfterTheTaskThatTheHelperIsRunning) {
  SideWork side;
  side.open();
  const std::jthread helper([&] { side.help(); });
  std::promise<void> begun;
  std::atomic<bool> has_ended = false;
  side.post([&] {
    begun.set_value();
    std::this_thread::sleep_for(20ms);
    has_ended = true;
  });
  begun.get_future().wait();
  side.finish();
  EXPECT_TRUE(has_ended);
  side.close();
}

TEST(SideWorks, NeedNoHelperAndKeepNoneThatComesAtAnotherTime) {
  SideWork side;
  side.help();
  side.open();
  bool has_run = false;
  side.post([&] { has_run = true; });
  side.finish();
  EXPECT_TRUE(has_run);
  side.close();
  side.help();
}

TEST(SideWorks, GiveALargeBlockTheRootsOfItsResultsAndEntries) {
  fakes::TestCluster keys({.segment_bits = 8});
  Ledger ledger = Ledger::open(keys.cluster(), keys.gateway_keys());
  StateMachine state =
      StateMachine::restore(keys.cluster(), StateMachine::first_snapshot(keys.cluster(), ledger)).value();
  std::vector<SharedBatch> batches;
  for (Seat seat = 0; seat < 4; ++seat) {
    std::vector<Request> requests;
    while (requests.size() < 75) {
      requests.emplace_back(keys.request(seat, std::vector<CallOperation>(5, MakeTransfer{seat, 9, 1})));
    }
    batches.push_back(make_batch({.lane = {seat}}, requests));
  }

  SideWork side;
  side.open();
  const std::jthread helper([&] { side.help(); });
  const Execution execution = state.execute({{}, Height{1}, fakes::start_of_time}, batches, side);
  side.close();

  MerkleTree results;
  for (const Result& result : results_of(execution)) results.append(digest_of(result));
  Bytes entries;
  Journal& journal = state.ledger().journal();
  for (const SealedSegment& segment : journal.take_sealed())
    std::ranges::copy(*segment.entries, std::back_inserter(entries));
  std::ranges::copy(journal.tail_entries(), std::back_inserter(entries));
  const BlockHeader& header = state.chain().header;
  EXPECT_EQ(header.result_count, 300U);
  EXPECT_EQ(header.results_root, results.root());
  EXPECT_EQ(header.journal_size, 1500U);
  EXPECT_EQ(header.journal_root, tree_of(entries).root());
  for (u32 first = 0; const LaneResults& own : execution.lanes) {
    EXPECT_EQ(own.range.first, std::exchange(first, first + 75));
  }
}

}  // namespace
}  // namespace keelhold
