// What a restart reads on several threads. The simulator runs no job beside its caller, so these have real
// ones.

#include <gtest/gtest.h>

#include <atomic>
#include <future>
#include <thread>

#include "execution/shared_work.hpp"
#include "fakes/fake_process.hpp"
#include "fakes/memory_files.hpp"
#include "storage/checkpoints.hpp"
#include "storage/logged_blocks.hpp"
#include "storage/numbered_files.hpp"

namespace keelhold {
namespace {

// Each job gets a thread at once. As at start-up, nobody hears that it is done.
struct Threads final : Runtime {
  Time now() override { return fakes::start_of_time; }
  u64 random() override { return 1; }
  void submit(Queue /*queue*/, std::function<void()> work, std::function<void()> /*done*/) override {
    running.emplace_back(std::move(work));
  }
  void log(Severity /*severity*/, std::string_view /*line*/) override {}
  void halt(const Error& reason) override { ADD_FAILURE() << reason.message; }

  std::vector<std::jthread> running;
};

TEST(SharedWorks, RunEachTaskOnce) {
  Threads threads;
  std::vector<int> runs(5000);
  SharedWork(threads, 4, runs.size(), [&](std::size_t task) { return ++runs[task] > 0; }).finish();
  EXPECT_EQ(runs, std::vector<int>(5000, 1));
}

TEST(SharedWorks, BeginNoTaskAfterOneHasFailed) {
  Threads threads;
  std::vector<std::size_t> ran;
  SharedWork(threads, 0, 10, [&](std::size_t task) { return ran.emplace_back(task) < 2; }).finish();
  EXPECT_EQ(ran, (std::vector<std::size_t>{0, 1, 2}));
}

TEST(SharedWorks, EndOnlyAfterTheTaskThatAHelperIsRunning) {
  for (const bool is_finished : {false, true}) {
    Threads threads;
    std::promise<void> begun;
    std::atomic<bool> has_ended = false;
    std::optional<SharedWork> work(std::in_place, threads, 1, 1, [&](std::size_t /*task*/) {
      begun.set_value();
      std::this_thread::sleep_for(20ms);
      return has_ended = true;
    });
    begun.get_future().wait();
    is_finished ? work->finish() : work.reset();
    EXPECT_TRUE(has_ended);
  }
}

struct ThreadedRestarts : testing::Test, fakes::FakeProcess {
  static constexpr u64 pieces = 101;

  // Each page is a piece, and empty ones lie between them.
  CheckpointFile write_checkpoint(Height height) {
    Ledger ledger = Ledger::open(cluster, keys.gateway_keys());
    const Snapshot pages =
        StateMachine::snapshot_after({.height = height - 1}, Roster(seats, first_incarnation), ledger);
    std::vector<Snapshot> cut(pieces);
    for (std::size_t page = 0; page < pages.size(); ++page) cut[page * pieces / pages.size()] = {pages[page]};
    CheckpointFile::Writer writer(disk, height);
    for (const Snapshot& piece : cut) EXPECT_TRUE(writer.append(piece));
    return writer.finish().value();
  }

  // Each block has one batch, which was logged when it came. A last batch is in no block. A new file begins
  // after every `per_file` blocks.
  void write_log(u64 blocks, u64 per_file) {
    Log log(runtime, disk);
    runtime.drive([&] { return log.poll(); });
    Tip tip = opening(0);
    for (u64 height = 1; height <= blocks + 1; ++height) {
      if (height % per_file == 1) log.start_file({.executed = {height - 1}}, {});
      const SharedBatch& batch = batches.emplace_back(make_batch(header_after({}, tip), {payment}));
      tip = batch->tip();
      log.append(OrderingRecord{batch});
      if (height <= blocks) log.append(ExecutedBlock{{.height = {height}, .tips = {tip}}, {batch}});
    }
    runtime.wake();
    EXPECT_TRUE(scheduler.run_until([&] { return log.is_synced(log.last_mark()); }, 1s));
    settle(1s);
    runtime.drive({});
  }

  u64 replayed_from(Log& log) {
    u64 count = 0;
    for (LoggedBlocks blocks(threads, log, Height{1}); const auto next = blocks.take_next(); ++count) {
      EXPECT_EQ(next->block.height, Height{count + 1});
      EXPECT_EQ(next->batches.at(0)->digest(), batches.at(count)->digest());
    }
    return count;
  }

  const Request payment = keys.request(0, {MakeTransfer{0, 1, 1}});
  std::vector<SharedBatch> batches;
  fakes::MemoryFiles disk;
  Threads threads;
};

TEST_F(ThreadedRestarts, LoadTheNewestCheckpoint) {
  write_checkpoint(Height{8});
  write_checkpoint(Height{16});
  Checkpoints checkpoints(cluster, threads, disk);
  EXPECT_EQ(checkpoints.read().value().value().height(), Height{16});
  EXPECT_EQ(checkpoints.bad_files().count(), 0U);
}

TEST_F(ThreadedRestarts, TurnToTheOlderCheckpointWhicheverPieceIsDamaged) {
  write_checkpoint(Height{8});
  const CheckpointFile newest = write_checkpoint(Height{16});
  for (u64 piece = 0; piece < pieces; piece += 5) {
    const auto flip = [&] {
      disk.flip_bit(numbered_name(checkpoint_prefix, 16), 8 * newest.offset_of(piece + 1) - 1);
    };
    flip();
    Checkpoints checkpoints(cluster, threads, disk);
    EXPECT_EQ(checkpoints.read().value().value().height(), Height{8}) << piece;
    EXPECT_EQ(checkpoints.bad_files().count(), 1U);
    threads.running.clear();
    flip();
  }
}

TEST_F(ThreadedRestarts, CheckEachPieceAgainstTheManifestThoughItsStoredBytesAreIntact) {
  const std::vector<Snapshot> empty(6);
  std::vector<PackedPiece> packed = PiecePacker().pack(empty, Effort::quick);
  packed[5].digest[0] ^= 1U;
  CheckpointFile::Writer writer(disk, Height{8});
  for (const PackedPiece& piece : packed) ASSERT_TRUE(writer.append(piece));
  const CheckpointFile file = writer.finish().value();
  EXPECT_TRUE(file.read_group(0));
  EXPECT_FALSE(file.read_group(1));
  EXPECT_FALSE(file.read_piece(5));
}

TEST_F(ThreadedRestarts, ReplayTheBlocksOfAllFilesInOrder) {
  write_log(700, 120);
  Log log(threads, disk);
  log.begin_reading();
  EXPECT_EQ(log.read().value().start.executed, Height{700});
  EXPECT_EQ(replayed_from(log), 700U);
  EXPECT_EQ(log.bad_files().count(), 0U);
}

TEST_F(ThreadedRestarts, ReplayUpToABlockThatChangedAfterTheScan) {
  write_log(700, 1000);
  Log log(threads, disk);
  ASSERT_TRUE(log.read());
  const Extent batch = log.find(Height{300})->batches.at(0);
  disk.flip_bit(numbered_name(log_prefix, 1), 8 * (batch.offset + batch.size) - 1);
  EXPECT_EQ(replayed_from(log), 299U);
  EXPECT_EQ(log.bad_files().count(), 1U);
}

// There are more votes than wait undecoded.
TEST_F(ThreadedRestarts, KeepOfALongFileOnlyTheBatchThatNoBlockHasExecuted) {
  write_log(2500, 5000);
  const Log::Votes votes = Log(threads, disk).read().value();
  ASSERT_EQ(votes.records.size(), 1U);
  EXPECT_EQ(std::get<SharedBatch>(votes.records[0])->digest(), batches.back()->digest());
}

TEST_F(ThreadedRestarts, WriteNothingBeforeTheLogIsAskedFor) {
  write_log(10, 5);
  disk.fail_after(0, [] { ADD_FAILURE() << "the disk was changed"; });
  Log log(threads, disk);
  log.begin_reading();
  threads.running.clear();
}

}  // namespace
}  // namespace keelhold
