#include <gtest/gtest.h>

#include "execution/executor.hpp"
#include "fakes/fake_process.hpp"

namespace keelhold {
namespace {

struct ExecutingAhead : testing::Test, fakes::FakeProcess {
  StateMachine first_state() const {
    Ledger ledger = Ledger::open(cluster, keys.gateway_keys());
    return StateMachine::restore(cluster, StateMachine::first_snapshot(cluster, ledger)).value();
  }

  // In the first epoch, with the next batch of lane 0.
  void decide(const Request& request) {
    const SharedBatch batch =
        make_batch(header_after({}, blocks.empty() ? opening(0) : blocks.back().tips[0]), {request});
    batches[batch->digest()] = batch;
    blocks.push_back({{}, Height{blocks.size() + 1}, fakes::start_of_time, 0, 1, Tips{batch->tip()}});
  }

  void decide_transfers(int count) {
    for (; count > 0; --count) decide(keys.request(0, {MakeTransfer{0, 1, 1}}));
  }

  void execute_ahead() {
    executor.execute_ahead(
        [&](Height height) { return height.value <= blocks.size() ? &blocks[height.value - 1] : nullptr; },
        find);
    settle(1s);
  }

  // Without waiting for a job.
  bool takes_next_block() {
    const Block& block = blocks.at(executor.height().value);
    executor.start(block, gather(cluster, executor.chain(), block, find).value());
    return executor.take_finished().has_value();
  }

  std::vector<Block> blocks;
  std::map<Digest, SharedBatch> batches;
  const BatchFinder find = [this](const Tip& tip) { return batches.at(tip.digest); };
  Executor executor{runtime, first_state()};
};

TEST_F(ExecutingAhead, ShowsAfterEachBlockWhatExecutingOneAtATimeWould) {
  decide_transfers(20);
  decide(keys.request(numbered_command(1, RevokeGateway{1})));
  decide_transfers(43);
  StateMachine plain = first_state();
  for (const Block& block : blocks) {
    execute_ahead();
    ASSERT_TRUE(takes_next_block());
    plain.execute(block, plain.gather(block, find).value());
    ASSERT_EQ(encode(executor.chain()), encode(plain.chain()));
    EXPECT_EQ(executor.gateway(1).has_value(), block.height <= Height{20});
    EXPECT_EQ(executor.is_busy(), block != blocks.back());
  }
}

TEST_F(ExecutingAhead, LeavesOutWhatAnEpochDecidedBeyondItsEnd) {
  decide(keys.request(HandoverOrder{3, {1}, {2}}));
  decide_transfers(8);
  execute_ahead();
  execute_ahead();
  ASSERT_TRUE(takes_next_block());
  ASSERT_FALSE(executor.is_busy());
  EXPECT_EQ(executor.machine().ledger().journal().size(), 0U);
}

TEST_F(ExecutingAhead, HaltsOnlyAtTheBlockThatNeedsALaterRelease) {
  decide_transfers(1);
  decide(keys.request(numbered_command(1, RaiseVersion{newest_ledger_version + 1})));
  decide_transfers(30);
  execute_ahead();
  execute_ahead();
  EXPECT_TRUE(takes_next_block());
  EXPECT_EQ(executor.ledger_version(), newest_ledger_version);
  EXPECT_FALSE(runtime.halted());
  EXPECT_FALSE(takes_next_block());
  EXPECT_TRUE(runtime.halted());
}

}  // namespace
}  // namespace keelhold
