#include <gtest/gtest.h>

#include "execution/executor.hpp"
#include "fakes/fake_process.hpp"
#include "fakes/memory_files.hpp"
#include "storage/checkpoints.hpp"
#include "storage/log.hpp"
#include "unit/sync/results.hpp"

namespace keelhold {
namespace {

struct Executions : testing::Test, fakes::FakeProcess {
  StateMachine first_state() const {
    Ledger ledger = Ledger::open(cluster, keys.gateway_keys());
    return StateMachine::restore(cluster, StateMachine::first_snapshot(cluster, ledger)).value();
  }

  // The next block, which ends lane 0 with `batch`.
  Block block_with(const SharedBatch& batch) {
    batches[batch->digest()] = batch;
    Block block{state.chain().terms.epoch, state.height() + 1, fakes::start_of_time, 0, 1, Tips{}};
    block.tips = {batch->tip()};
    return block;
  }

  std::optional<std::vector<SharedBatch>> gather(const Block& block) const {
    return state.gather(block, [&](const Tip& tip) {
      return batches.contains(tip.digest) ? batches.at(tip.digest) : nullptr;
    });
  }

  Execution execute(const Block& block) { return state.execute(block, gather(block).value()); }

  StateMachine state = first_state();
  std::map<Digest, SharedBatch> batches;
  const SharedBatch first = batch_after({}, opening(0), 1);
  const SharedBatch second = batch_after({}, first->tip(), 2);
};

TEST_F(Executions, TakeOnlyTheNextBlockOfThisEpochAndAllOfItsBatchesInOrder) {
  const Block block = block_with(second);
  EXPECT_FALSE(gather(block));
  block_with(first);
  EXPECT_EQ(gather(block), (std::vector{first, second}));
  for (const Height height : {Height{0}, Height{2}}) EXPECT_FALSE(gather({block.epoch, height}));
  EXPECT_FALSE(gather({block.epoch + 1, block.height}));
}

TEST_F(Executions, TakeEachBatchOnce) {
  block_with(first);
  execute(block_with(second));
  EXPECT_TRUE(results_of(execute(block_with(first))).empty());
  EXPECT_TRUE(results_of(execute(block_with(second))).empty());
}

TEST_F(Executions, GiveEachRequestOfABatchItsOwnResult) {
  std::vector<Request> requests;
  for (const Amount amount : {1, 2000, 1, 0})
    requests.emplace_back(keys.request(0, {MakeTransfer{0, 1, amount}}));
  const std::array outcomes{Verdict::ok, Verdict::insufficient_funds, Verdict::ok, Verdict::invalid};
  const Execution execution = execute(block_with(make_batch(header_after({}, opening(0)), requests)));
  for (std::size_t index = 0; index < requests.size(); ++index) {
    EXPECT_EQ(results_of(execution).at(index).request, request_digest(requests[index]));
    EXPECT_EQ(results_of(execution)[index].for_gateway()->calls.at(0).verdict, outcomes[index]);
  }
}

TEST_F(Executions, TakeInNothingMoreOfASupersededRun) {
  execute(block_with(first));
  block_with(second);
  const SharedBatch restarted = batch_after({}, {first->lane, {first->run.lease, 2}}, 3);
  const Block block = block_with(restarted);
  EXPECT_EQ(gather(block), std::vector{restarted});
  execute(block);
  EXPECT_EQ(gather(block_with(second)), std::vector<SharedBatch>());
}

TEST_F(Executions, LetNoSeatAlwaysGoFirst) {
  std::set<Seat> went_first;
  Tips tips;
  for (Seat seat = 0; seat < seats; ++seat) tips.push_back(opening(seat));
  for (Seat round = 0; round < seats; ++round) {
    Block block;
    for (Tip& tip : tips) tip = (block = block_with(batch_after({}, tip))).tips[0];
    block.tips = tips;
    went_first.insert(gather(block).value().front()->lane.seat);
    execute(block);
  }
  EXPECT_EQ(went_first.size(), seats);
}

TEST_F(Executions, LeaveAHeaderThatCoversThePastTheBlockTheResultsAndTheJournal) {
  const BlockHeader before = state.chain().header;
  const Block block = block_with(first);
  const Execution execution = execute(block);
  const BlockHeader& header = state.chain().header;
  EXPECT_EQ(before.parent, cluster.id());
  EXPECT_EQ(header.parent, digest_of(before));
  EXPECT_EQ(header.block, digest_of(block));
  EXPECT_EQ(header.result_count, 1U);
  EXPECT_EQ(header.results_root, digest_of(results_of(execution).at(0)));
  EXPECT_EQ(header.journal_size, state.ledger().journal().size());
  EXPECT_EQ(header.journal_root, state.ledger().journal().root());
}

TEST_F(Executions, BeginAnEpochWithEmptyLanesAndTheNewRoster) {
  const Block last =
      block_with(make_batch(header_after({}, opening(0)), {keys.request(HandoverOrder{3, {1}, {2}})}));
  ASSERT_TRUE(execute(last).ends_epoch);
  const Chain& chain = state.chain();
  EXPECT_EQ(chain.terms.epoch, Epoch{1});
  EXPECT_EQ(chain.terms.start, last.height);
  EXPECT_EQ(chain.terms.roster[3], Incarnation{2});
  EXPECT_EQ(chain.tips, Tips{});
  EXPECT_FALSE(gather({last.epoch, last.height + 1}));
}

TEST_F(Executions, NeverSeatAnEarlierIncarnationAgain) {
  const auto roster_after = [&](Incarnation from, Incarnation to) {
    const Block block{state.chain().terms.epoch, state.height() + 1, state.chain().header.time + 1min};
    state.execute(block, {make_batch({}, {keys.request(HandoverOrder{3, from, to})})});
    return state.chain().terms.roster[3];
  };
  const Incarnation later_term = start_of_term(1) + 1;
  EXPECT_EQ(roster_after({1}, {5}), Incarnation{5});
  EXPECT_EQ(roster_after({4}, {6}), Incarnation{5});
  EXPECT_EQ(roster_after({6}, {7}), Incarnation{5});
  EXPECT_EQ(roster_after({5}, {4}), Incarnation{5});
  EXPECT_EQ(roster_after({1}, later_term + 1), later_term + 1);
  EXPECT_EQ(roster_after({1}, later_term), later_term + 1);
  EXPECT_EQ(roster_after({5}, {6}), later_term + 1);
}

TEST_F(Executions, RefuseACheckpointWhoseRosterOrEpochIsNotItsHeaders) {
  const auto is_restored_with = [&](const std::function<void(Chain&)>& change) {
    Chain chain = state.chain();
    change(chain);
    Snapshot pages = state.snapshot();
    pages[0] = std::make_shared<const Bytes>(encode(chain));
    return StateMachine::restore(cluster, pages).has_value();
  };
  EXPECT_TRUE(is_restored_with([](Chain& /*same*/) {}));
  EXPECT_FALSE(is_restored_with([](Chain& bad) { ++bad.terms.roster[0]; }));
  EXPECT_FALSE(is_restored_with([](Chain& bad) { ++bad.terms.epoch; }));
  EXPECT_FALSE(is_restored_with([](Chain& bad) { ++bad.terms.start; }));
  EXPECT_FALSE(is_restored_with([](Chain& bad) { bad.tips = {Tip{{seats}}}; }));
}

TEST_F(Executions, ShowTheDoorARevocationOrANewKeyAtOnce) {
  Executor executor(runtime, first_state());
  const auto order = [&](u64 serial, const NumberedAction& action) {
    executor.execute_here({{}, Height{serial}},
                          {make_batch({}, {keys.request(numbered_command(serial, action))})});
  };
  order(1, RevokeGateway{0});
  EXPECT_FALSE(executor.gateway(0));
  const PublicKey key = fakes::test_key("new").public_key();
  order(2, AdmitGateway{1, 1, key});
  EXPECT_EQ(executor.gateway(1).value().key, key);
  executor.execute_here({{}, Height{3}}, {make_batch({}, {keys.request(stop_command(StopGateway{2}))})});
  EXPECT_FALSE(executor.gateway(2));
}

TEST_F(Executions, HaltAtABlockThatRaisesTheVersionBeyondThisRelease) {
  Executor executor(runtime, first_state());
  const Request raise = keys.request(numbered_command(1, RaiseVersion{newest_ledger_version + 1}));
  executor.start({{}, Height{1}}, {make_batch({}, {raise}), first});
  EXPECT_FALSE(executor.take_finished());
  EXPECT_EQ(executor.height(), Height{0});
  EXPECT_TRUE(runtime.halted());
}

TEST_F(Executions, ACheckpointIsWrittenOnlyOnceItsBlockIsInTheLogAndOfferedOnlyOnceOnDisk) {
  fakes::MemoryFiles files;
  Checkpoints checkpoints(cluster, runtime, files);
  LogMark synced = 4;
  runtime.drive([&] { return checkpoints.poll(synced); });
  checkpoints.save(state.height(), state.snapshot(), 5);
  settle(1s);
  EXPECT_TRUE(files.names().empty());
  synced = 5;
  runtime.wake();
  ASSERT_TRUE(scheduler.run_until([&] { return !checkpoints.names().empty(); }, 1s));
  files.cut_power();
  EXPECT_TRUE(CheckpointFile::open(files, state.height()).and_then(&CheckpointFile::read_pages));
}

struct LogSyncs : Executions {
  LogSyncs() {
    runtime.drive([this] { return log.poll(); });
    log.start_file({}, {});
    settle(1s);
  }

  std::size_t votes_after_a_power_cut() {
    fakes::MemoryFiles copy;
    files.cut_power();
    copy.copy_from(files);
    return Log(runtime, copy).read().value().records.size();
  }

  fakes::MemoryFiles files;
  Log log{runtime, files};
};

TEST_F(LogSyncs, CoverNoRecordThatCameWhileTheyRan) {
  const LogMark early = log.append(Reservation{});
  log.poll();
  const LogMark late = log.append(Reservation{});
  EXPECT_FALSE(log.is_synced(early));
  ASSERT_TRUE(scheduler.run_until([&] { return log.is_synced(early); }, 1s));
  EXPECT_FALSE(log.is_synced(late));
  EXPECT_FALSE(log.is_synced(0));
  EXPECT_EQ(votes_after_a_power_cut(), 1U);
}

TEST_F(LogSyncs, OfANewFileCoverItsNameAndTheVotesThatItTakesOver) {
  log.start_file({}, {Reservation{}, EnteredView{}});
  runtime.wake();
  ASSERT_TRUE(scheduler.run_until([&] { return log.is_synced(log.last_mark()); }, 1s));
  EXPECT_EQ(votes_after_a_power_cut(), 2U);
}

TEST_F(LogSyncs, ComeBeforeTheOldFileIsRemoved) {
  log.append(Reservation{});
  settle(1s);
  runtime.stall_log(1min);
  log.start_file({}, {Reservation{}});
  log.drop_through(Height{100});
  settle(1s);
  ASSERT_TRUE(files.sync_names());
  EXPECT_EQ(votes_after_a_power_cut(), 1U);
}

TEST_F(LogSyncs, KeepTheNewestFileThoughNoBlockInItIsNeeded) {
  log.append(Reservation{});
  log.drop_through(Height{100});
  settle(1s);
  ASSERT_TRUE(files.sync_names());
  EXPECT_EQ(votes_after_a_power_cut(), 1U);
}

TEST_F(LogSyncs, KeepEveryFileWithABlockAboveTheOldestCheckpoint) {
  log.append(ExecutedBlock{block_with(first), {first}});
  log.start_file({}, {});
  settle(1s);
  log.drop_through(Height{0});
  settle(1s);
  Log again(runtime, files);
  ASSERT_TRUE(again.read());
  EXPECT_NE(again.find(Height{1}), nullptr);
}

}  // namespace
}  // namespace keelhold
