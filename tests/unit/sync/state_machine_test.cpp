#include "execution/state_machine.hpp"

#include <gtest/gtest.h>

#include "fakes/memory_files.hpp"
#include "fakes/test_cluster.hpp"
#include "storage/checkpoint_file.hpp"
#include "unit/sync/results.hpp"

namespace keelhold {
namespace {

class StateMachineTest : public testing::Test {
 protected:
  StateMachine first_state() const {
    Ledger ledger = Ledger::open(keys.cluster(), keys.gateway_keys());
    return StateMachine::restore(keys.cluster(), StateMachine::first_snapshot(keys.cluster(), ledger))
        .value();
  }

  // As a block led by seat 1, with seat 2 as its deputy.
  Execution execute(const Request& request, Duration at) {
    const Block block{state.chain().terms.epoch, state.height() + 1, fakes::start_of_time + at, 1, 2};
    return state.execute(block, {make_batch({}, {request})});
  }

  Disposition hand_over(Seat seat, u64 from, u64 to, Duration at) {
    return results_of(execute(keys.request(HandoverOrder{seat, {from}, {to}}), at))[0]
        .for_operator()
        ->disposition;
  }

  fakes::TestCluster keys;
  StateMachine state = first_state();
};

TEST_F(StateMachineTest, AHandoverEndsTheEpoch) {
  const Execution execution = execute(keys.request(HandoverOrder{3, {1}, {2}}), 0s);
  EXPECT_TRUE(execution.ends_epoch);
  EXPECT_EQ(state.chain().header.epoch, Epoch{1});
  EXPECT_EQ(state.chain().header.roster[3], Incarnation{2});
  EXPECT_EQ(state.chain().terms.first_leader, 1);
}

TEST_F(StateMachineTest, TheDeputyLeadsWhenTheLeaderIsHandedOver) {
  hand_over(1, 1, 2, 0s);
  EXPECT_EQ(state.chain().terms.first_leader, 2);
}

TEST_F(StateMachineTest, AHandoverDoesNothingUnlessItNamesTheIncumbent) {
  EXPECT_EQ(hand_over(0, 1, 3, 0s), Disposition::executed);
  EXPECT_EQ(hand_over(0, 1, 2, 10s), Disposition::decided_earlier);
  EXPECT_EQ(hand_over(0, 3, 1, 20s), Disposition::invalid);
  EXPECT_EQ(state.chain().header.epoch, Epoch{1});
}

TEST_F(StateMachineTest, AWardenCannotEndEpochsWithoutPause) {
  EXPECT_EQ(hand_over(0, 1, 2, 0s), Disposition::executed);
  EXPECT_EQ(hand_over(0, 2, 3, 900ms), Disposition::too_early);
  EXPECT_EQ(hand_over(1, 1, 2, 900ms), Disposition::executed);
  EXPECT_EQ(hand_over(0, 2, 3, 1s), Disposition::executed);
}

TEST_F(StateMachineTest, TimeNeverGoesBack) {
  execute(keys.read_request(0, {ReadMember{}}), 5s);
  execute(keys.read_request(0, {ReadMember{}}), 1s);
  EXPECT_EQ(state.chain().header.time, fakes::start_of_time + 5s);
}

TEST_F(StateMachineTest, ABlockDatedInTheFutureDelaysNoHandover) {
  execute(keys.read_request(0, {ReadMember{}}), 1000h);
  EXPECT_EQ(hand_over(0, 1, 2, 0s), Disposition::executed);
  EXPECT_EQ(hand_over(0, 2, 3, 900ms), Disposition::too_early);
  EXPECT_EQ(hand_over(0, 2, 3, 1s), Disposition::executed);
}

TEST_F(StateMachineTest, AHandoverDatedInTheFutureDelaysTheNextOnlyForSomeBlocks) {
  EXPECT_EQ(hand_over(0, 1, 2, 1000h), Disposition::executed);
  int refused = 0;
  while (refused < 1000 && hand_over(0, 2, 3, 0s) == Disposition::too_early) ++refused;
  EXPECT_EQ(refused, 127);
}

TEST_F(StateMachineTest, TheOperatorsSetTheTimeBackInANewEraAndEpoch) {
  const auto set_time = [&](u64 serial, Time not_before) {
    return execute(keys.request(numbered_command(serial, SetTime{not_before})), 10s).ends_epoch;
  };
  const BlockHeader& header = state.chain().header;
  execute(keys.read_request(0, {ReadMember{}}), 1000h);
  EXPECT_FALSE(set_time(2, fakes::start_of_time));
  EXPECT_FALSE(set_time(1, never));
  EXPECT_EQ(std::pair(header.era, header.time), std::pair(u64{0}, fakes::start_of_time + 1000h));

  EXPECT_TRUE(set_time(2, fakes::start_of_time));
  EXPECT_EQ(std::pair(header.era, header.time), std::pair(u64{1}, fakes::start_of_time + 10s));
  EXPECT_TRUE(set_time(3, fakes::start_of_time + 20s));
  EXPECT_EQ(std::pair(header.era, header.time), std::pair(u64{2}, fakes::start_of_time + 20s));
  EXPECT_FALSE(set_time(2, fakes::start_of_time));
  EXPECT_EQ(header.epoch, Epoch{2});
  EXPECT_EQ(StateMachine::restore(keys.cluster(), state.snapshot()).value().ledger().era(), 2U);
}

// The first checkpoint, if each block opens a new run in every lane of a seat, and comes `gap` after the
// last.
u64 checkpoint_of_new_runs(Duration gap, bool are_first_runs = false, fakes::ClusterShape shape = {}) {
  shape.checkpoint_blocks = 4096;
  const fakes::TestCluster keys(shape);
  Ledger ledger = Ledger::open(keys.cluster(), keys.gateway_keys());
  auto state = StateMachine::restore(keys.cluster(), StateMachine::first_snapshot(keys.cluster(), ledger));
  for (u32 attempt = 1;; ++attempt) {
    Block block{.height = state->height() + 1, .time = fakes::start_of_time + attempt * gap};
    const auto seat = static_cast<Seat>(are_first_runs ? attempt - 1 : 0);
    for (u8 slot = 0; slot < limits::lanes_per_seat && seat < keys.cluster().seats(); ++slot)
      block.tips.push_back({{seat, slot}, {1, attempt}});
    const Execution execution = state->execute(block, {});
    EXPECT_TRUE(results_of(execution).empty());
    if (execution.is_checkpoint) return state->height().value;
  }
}

// Only a checkpoint frees the log of them.
TEST_F(StateMachineTest, SupersededRunsBringACheckpointNearer) {
  EXPECT_LT(checkpoint_of_new_runs(1s), 16U);
  EXPECT_LT(checkpoint_of_new_runs(0s), 128U) << "while agreed time stands still";
}

TEST_F(StateMachineTest, TheyDoSoForAStateOfMegabytesToo) {
  const Opening opening{.accounts = 200'000, .gateways = 1, .institutions = 1};
  EXPECT_LT(checkpoint_of_new_runs(1s, false, {.opening = opening}), 16U);
}

TEST_F(StateMachineTest, SoDoTheFirstRunsOfAnEpoch) {
  EXPECT_LT(checkpoint_of_new_runs(1s, true), 16U);
}

TEST_F(StateMachineTest, RunsAloneBringNoCheckpointWithinAMoment) {
  EXPECT_GT(checkpoint_of_new_runs(1us), 100U);
}

// Several faulty seats can open 4,096 in a second.
TEST_F(StateMachineTest, NorDoAnyNumberWhileAgreedTimeMoves) {
  EXPECT_GT(checkpoint_of_new_runs(1us), 4000U);
}

TEST(Checkpoints, TimeBringsOneOnlyWhenReplayingWouldCostMore) {
  // In a minute of ten blocks a second. Twelve reads count as much as one request.
  const auto checkpoints = [](u64 accounts, std::size_t reads_per_block) {
    fakes::TestCluster keys({.opening = {.accounts = accounts, .gateways = 1, .institutions = 1},
                             .checkpoint_blocks = 4096,
                             .checkpoint_operations = 300'000});
    Ledger ledger = Ledger::open(keys.cluster(), keys.gateway_keys());
    auto state = StateMachine::restore(keys.cluster(), StateMachine::first_snapshot(keys.cluster(), ledger));
    const SharedBatch batch =
        make_batch({}, {keys.read_request(0, std::vector<LedgerRead>(reads_per_block))});
    int count = 0;
    for (Duration at = 100ms; at <= 60s; at += 100ms) {
      const Block block{{}, state->height() + 1, fakes::start_of_time + at};
      count += state->execute(block, {batch}).is_checkpoint ? 1 : 0;
    }
    return count;
  };
  EXPECT_EQ(checkpoints(100, 1000), 12);
  EXPECT_EQ(checkpoints(100, 1), 0);
  EXPECT_EQ(checkpoints(400'000, 1000), 0);
}

TEST(Checkpoints, ComeLessOftenForALargerState) {
  const auto first_checkpoint = [](u64 accounts) {
    const fakes::TestCluster keys(
        {.opening = {.accounts = accounts, .gateways = 1, .institutions = 1}, .checkpoint_blocks = 128});
    Ledger ledger = Ledger::open(keys.cluster(), keys.gateway_keys());
    auto state = StateMachine::restore(keys.cluster(), StateMachine::first_snapshot(keys.cluster(), ledger));
    while (!state->execute({{}, state->height() + 1, fakes::start_of_time}, {}).is_checkpoint) continue;
    return state->height().value;
  };
  EXPECT_EQ(first_checkpoint(100), 128U);
  EXPECT_EQ(first_checkpoint(16 * mib / AccountRow::encoded_bytes + 1), 136U);
}

TEST_F(StateMachineTest, AnEmptyBlockExpiresHoldsUnderItsHeader) {
  execute(keys.request(0, {PlaceHold{{0, 1, 5}, 1}}), 0s);
  state.execute({{}, state.height() + 1, fakes::start_of_time + 1s}, {});
  const Journal& journal = state.ledger().journal();
  ASSERT_EQ(state.chain().header.journal_size, 2U);
  EXPECT_EQ(decode_entry(journal.entry(1)).value().type(), EntryType::expiry);
  EXPECT_EQ(state.chain().header.journal_root, tree_of(journal.tail_entries()).root());
}

// The state machine uses the memory of requests and results again.
TEST_F(StateMachineTest, NoResultDependsOnWhatWasDecodedBeforeIt) {
  GatewayRequest malformed = keys.request(0, {MakeTransfer{0, 1, 5}});
  malformed.command.body.pop_back();
  const std::vector<Request> kinds{
      keys.request(0, {MakeTransfer{0, 1, 5, {}, {1, "id", "text"}}, MakeTransfer{}, OpenOwnAccounts{2}}),
      keys.request(1, {MakeTransfer{1, 2, 5}}),
      malformed,
      keys.read_request(0, {ReadMember{}, ReadBalance{0}}),
      keys.clerk_request(ShowWindow{1}),
      keys.request(9, {CancelKey{}}),
      ledger_read({})};
  fakes::Random random(1);
  for (int step = 0; step < 200; ++step) {
    StateMachine fresh = StateMachine::restore(keys.cluster(), state.snapshot(), random.bytes<16>()).value();
    const Block block{{}, state.height() + 1, fakes::start_of_time};
    const SharedBatch batch = make_batch({}, {random.pick(kinds), random.pick(kinds)});
    ASSERT_EQ(results_of(state.execute(block, {batch})), results_of(fresh.execute(block, {batch})));
    ASSERT_EQ(encode(state.snapshot()), encode(fresh.snapshot()));
  }
}

TEST_F(StateMachineTest, ACheckpointComesBackWholeOrNotAtAll) {
  hand_over(0, 1, 2, 0s);
  fakes::MemoryFiles files;
  ASSERT_TRUE(CheckpointFile::write(files, state.height(), state.snapshot()));
  const auto read = [&] {
    return CheckpointFile::open(files, state.height()).and_then(&CheckpointFile::read_pages);
  };
  EXPECT_EQ(StateMachine::restore(keys.cluster(), read().value()).value().chain().header,
            state.chain().header);

  const std::string name = files.names()[0];
  const Bytes whole = *files.peek(name);
  for (std::size_t index = 0; index < whole.size(); index += 7) {
    Bytes damaged = whole;
    damaged[index] ^= 1;
    files.put(name, damaged);
    EXPECT_FALSE(read()) << index;
  }
}

}  // namespace
}  // namespace keelhold
