#include "storage/first_disk.hpp"

#include <gmock/gmock.h>

#include "execution/state_machine.hpp"
#include "fakes/memory_files.hpp"
#include "fakes/test_cluster.hpp"
#include "ledger/preload.hpp"
#include "storage/checkpoint_file.hpp"
#include "storage/log_format.hpp"
#include "storage/numbered_files.hpp"

namespace keelhold {
namespace {

class FirstDisks : public testing::Test {
 protected:
  Cluster cluster() const { return Cluster::from(genesis).value(); }
  Ledger opened() const { return Ledger::open(cluster(), gateway_keys); }

  Ledger preloaded(u64 segments) const {
    const auto discard = [](const SealedSegment& /*segment*/) { return Expected<>{}; };
    return preload_history(cluster(), gateway_keys, {7, segments, fakes::start_of_time}, 1, discard).value();
  }

  void format(Ledger ledger) {
    files.wipe();
    ASSERT_TRUE(format_first_disk(cluster(), 0, ledger, files));
  }

  // A disk that fails must fail at every later start too.
  bool passes() {
    const bool passed = screen_unused_disk(cluster(), files).has_value();
    files.cut_power();
    EXPECT_EQ(screen_unused_disk(cluster(), files).has_value(), passed);
    EXPECT_FALSE(list_numbered(files, checkpoint_prefix).value().empty());
    EXPECT_FALSE(list_numbered(files, log_prefix).value().empty());
    return passed;
  }

  bool passes(Ledger ledger) {
    format(std::move(ledger));
    return passes();
  }

  fakes::TestCluster keys;
  Genesis genesis = keys.cluster().genesis();
  std::vector<PublicKey> gateway_keys = keys.gateway_keys();
  fakes::MemoryFiles files;
};

TEST_F(FirstDisks, HoldTheOpeningOfTheGenesisFile) {
  EXPECT_TRUE(passes(opened()));
  ++genesis.opening.balance;
  Ledger richer = opened();
  --genesis.opening.balance;
  EXPECT_FALSE(passes(std::move(richer)));
}

TEST_F(FirstDisks, HoldNoOtherGatewaysKeys) {
  gateway_keys[1] = fakes::test_key("thief").public_key();
  EXPECT_FALSE(passes(opened()));
}

TEST_F(FirstDisks, HoldInventedHistoryOnlyIfTheGenesisFileSaysSo) {
  EXPECT_FALSE(passes(preloaded(2)));
  genesis.invented = HistoryPlan{7, 2, fakes::start_of_time};
  EXPECT_TRUE(passes(preloaded(2)));
  EXPECT_FALSE(passes(preloaded(3)));
}

// Whoever deployed had a clock that was ahead. `audit` and `recover` refuse a journal whose time goes back.
TEST_F(FirstDisks, DateNoEntryBeforeTheInventedOnes) {
  genesis.invented = HistoryPlan{7, 2, fakes::start_of_time};
  const Cluster trial = cluster();
  Ledger ledger = preloaded(2);
  StateMachine state = StateMachine::restore(trial, StateMachine::first_snapshot(trial, ledger)).value();
  const SharedBatch batch =
      make_batch({.number = 1}, {NumberedRequest{numbered_command(1, FundAccount{0, 1})}});
  state.execute(Block{.height = Height{1}, .time = fakes::start_of_time - 1h}, {batch});
  EXPECT_GE(decode_entry(state.ledger().journal().entry(trial.invented_entries())).value().time,
            fakes::start_of_time);
}

TEST_F(FirstDisks, HoldTheRecoveredLedgerThatWasSigned) {
  Ledger recovered = preloaded(2);
  genesis.descent = Descent{.ledger = digest_of(manifest_of(Height{}, recovered.snapshot())),
                            .journal_size = recovered.journal().size(),
                            .journal_root = recovered.journal().root()};
  EXPECT_TRUE(passes(preloaded(2)));
  gateway_keys[1] = fakes::test_key("thief").public_key();
  EXPECT_FALSE(passes(preloaded(2)));
}

TEST_F(FirstDisks, HoldNoOtherTimeOrLaterCheckpoint) {
  for (const Height height : {Height{0}, Height{9}}) {
    Ledger ledger = opened();
    format(opened());
    Snapshot pages = StateMachine::first_snapshot(cluster(), ledger);
    Chain chain = decode<Chain>(*pages.front()).value();
    chain.header.height = height;
    chain.header.time = fakes::start_of_time + 24h;
    pages.front() = std::make_shared<const Bytes>(encode(chain));
    ASSERT_TRUE(CheckpointFile::write(files, height, pages));
    EXPECT_FALSE(passes());
  }
}

TEST_F(FirstDisks, KeepNoDamagedStateToBePiecedTogether) {
  format(opened());
  files.flip_bit(numbered_name(checkpoint_prefix, 0), 800);
  EXPECT_TRUE(screen_unused_disk(cluster(), files));
  EXPECT_EQ(files.peek(numbered_name(checkpoint_prefix, 0)), nullptr);
}

TEST_F(FirstDisks, HoldNoOtherFile) {
  format(opened());
  ASSERT_TRUE(write_atomically(files, "dropped-below-1000000-00000000", {}));
  EXPECT_FALSE(passes());
}

TEST_F(FirstDisks, DoNotPassUnread) {
  gateway_keys[1] = fakes::test_key("thief").public_key();
  format(opened());
  for (int failing = 0; failing < 50; ++failing) {
    files.set_unreadable([failing, reads = 0]() mutable { return reads++ == failing; });
    EXPECT_FALSE(screen_unused_disk(cluster(), files)) << failing;
  }
}

TEST_F(FirstDisks, ClaimNoVotes) {
  format(opened());
  FrameBuilder frame(1, 0);
  frame.add(LogStart{cluster().id(), 0, first_incarnation});
  frame.add(OrderingRecord(Reservation{.through = {9}}));
  ASSERT_TRUE(write_atomically(files, numbered_name(log_prefix, 1), frame.finish()));
  EXPECT_FALSE(passes());
}

TEST_F(FirstDisks, HoldNoBlockToReplay) {
  format(opened());
  FrameBuilder frame(1, 0);
  frame.add(LogStart{cluster().id(), 0, first_incarnation});
  frame.add(LoggedBlock{Block{.height = Height{1}}});
  ASSERT_TRUE(write_atomically(files, numbered_name(log_prefix, 1), frame.finish()));
  EXPECT_FALSE(passes());
}

}  // namespace
}  // namespace keelhold
