// A replica that has executed a payment is offered a checkpoint, whose journal may lack that payment.

#include <gtest/gtest.h>

#include "history/entries.hpp"
#include "storage/fork_notice.hpp"
#include "unit/replica/lone_replica.hpp"

namespace keelhold {
namespace {

class FetchedJournal : public testing::Test, protected LoneReplica {
 protected:
  static constexpr Height far_ahead{5000};

  // The replica pays `own`, and its peers pay `theirs`.
  void pay(u64 own, u64 theirs, u64 entries = 1) {
    for (u64 entry = 0; entry < entries; ++entry) {
      const GatewayRequest request = keys.request(0, {MakeTransfer{0, 1, own}});
      execute({request});
      execute_at_peers(own == theirs ? request : keys.request(0, {MakeTransfer{0, 1, theirs}}));
    }
  }

  void pay_at_peers(u64 entries) {
    for (u64 entry = 0; entry < entries; ++entry) execute_at_peers(keys.request(0, {MakeTransfer{0, 1, 1}}));
  }

  void fetch(Height height = far_ahead) {
    BlockHeader last = theirs_.chain().header;
    last.height = height - 1;
    const Snapshot pages = StateMachine::snapshot_after(last, last.roster, theirs_.ledger());
    fakes::MemoryFiles their_disk;
    const CheckpointFile file = CheckpointFile::write(their_disk, height, pages).value();
    for (int round = 0; round < 20 && !runtime->halted(); ++round) {
      for (const Seat seat : others) {
        deliver(member(seat), Standing{scheduler.now(), height, {file.name()}});
        deliver(member(seat), file.manifest());
        for (u32 index = 0; index < file.manifest().pieces.size(); ++index)
          deliver(member(seat), Piece{file.name(), index, file.read_piece(index).value()});
      }
    }
  }

  // A peer serves the first segment.
  void serve_history() {
    const SealedSegment segment = theirs_.ledger().journal().take_sealed().front();
    const std::vector<ByteView> entries = split_entries(*segment.entries, cluster.segment_entries()).value();
    const u64 chunk_entries = TreeShape(cluster).fan_out();
    for (int round = 0; round < 100 && !runtime->halted(); ++round) {
      const fakes::FakePeerLinks asked = std::exchange(peers, {});
      for (const LookUp& look_up : asked.sent<HistoryMessage, LookUp>()) {
        const Position at = std::get<ChainFrom>(look_up.sought).start;
        const FoundEntry found{
            at, {entries[at].begin(), entries[at].end()}, tree_of(*segment.entries).path(at)};
        deliver(member(0), LookedUp{look_up.query, {found}});
      }
      for (const FetchChunks& wanted : asked.sent<HistoryMessage, FetchChunks>()) {
        Chunks reply{wanted.query, wanted.first};
        for (u64 chunk = wanted.first; chunk < wanted.first + wanted.count; ++chunk) {
          reply.chunks.emplace_back(entries[chunk * chunk_entries].data(),
                                    std::to_address(entries[(chunk + 1) * chunk_entries - 1].end()));
        }
        deliver(member(0), reply);
      }
      deliver(member(0), ArchiveHoldings{1, {0, 1}});
    }
  }

  bool has_found_fork() {
    files.cut_power();
    return runtime->halted() && files.peek(fork_notice_name) != nullptr;
  }

 private:
  void execute_at_peers(const Request& request) {
    const SharedBatch batch = make_batch(header_after({}, their_lane_), {request});
    their_lane_ = batch->tip();
    Block block{{}, theirs_.height() + 1, fakes::start_of_time, 0, 1, Tips{}};
    block.tips = {their_lane_};
    const u64 size = theirs_.chain().header.journal_size;
    theirs_.execute(block, {batch});
    ASSERT_EQ(theirs_.chain().header.journal_size, size + 1);
  }

  Ledger first_ = Ledger::open(cluster, keys.gateway_keys());
  StateMachine theirs_ =
      StateMachine::restore(cluster, StateMachine::first_snapshot(cluster, first_)).value();
  Tip their_lane_ = opening(0);
};

TEST_F(FetchedJournal, IsInstalledIfItContinuesTheReplicasOwn) {
  pay(5, 5, cluster.segment_entries() + 1);
  pay_at_peers(1);
  fetch();
  EXPECT_EQ(replica->report().executed, far_ahead);
  EXPECT_FALSE(has_found_fork());
}

TEST_F(FetchedJournal, IsInstalledIfTheReplicasOwnEndsWithASegment) {
  pay(5, 5, cluster.segment_entries());
  pay_at_peers(1);
  fetch();
  EXPECT_EQ(replica->report().executed, far_ahead);
}

TEST_F(FetchedJournal, ShowsAForkByAnotherEntryAndIsNotStored) {
  pay(5, 6);
  pay_at_peers(1);
  fetch();
  EXPECT_TRUE(has_found_fork());
  EXPECT_FALSE(CheckpointFile::open(files, far_ahead));
}

TEST_F(FetchedJournal, ShowsAForkByBeingShorter) {
  execute({keys.request(0, {MakeTransfer{0, 1, 5}})});
  fetch();
  EXPECT_TRUE(has_found_fork());
}

TEST_F(FetchedJournal, ShowsAForkByAnotherSegment) {
  pay(5, 6, cluster.segment_entries());
  pay_at_peers(cluster.segment_entries());
  fetch();
  EXPECT_TRUE(has_found_fork());
}

TEST_F(FetchedJournal, ShowsAForkInASegmentThatOnlyTheOthersHaveSealed) {
  pay(5, 6);
  pay_at_peers(cluster.segment_entries());
  fetch();
  ASSERT_EQ(replica->report().executed, far_ahead) << "catching up waits for no history";
  serve_history();
  EXPECT_TRUE(has_found_fork());
}

TEST_F(FetchedJournal, ReplacesTheReplicasOwnOnlyOnceHistoryHasProvedIt) {
  pay(5, 5);
  settle(1s);
  const std::vector<std::string> own_files = files.names();
  const auto are_kept = [&] { return std::ranges::includes(files.names(), own_files); };
  const u64 own_size = replica->report().journal_size;
  pay_at_peers(cluster.segment_entries());
  for (u64 later = 0; later < 4; ++later) fetch(far_ahead + 1000 * later);
  settle(1s);
  ASSERT_EQ(replica->report().executed, far_ahead + 3000);
  EXPECT_TRUE(are_kept());
  EXPECT_EQ(read_mark(files).value().value().size, own_size);
  serve_history();
  EXPECT_FALSE(CheckpointFile::open(files, Height{}));
  EXPECT_EQ(read_mark(files).value().value().size, replica->report().journal_size);
}

}  // namespace
}  // namespace keelhold
