// What may hold up the mark below which replicas drop their segments, and what may not.

#include "history/entries.hpp"
#include "storage/first_disk.hpp"
#include "unit/vault/history_world.hpp"

namespace keelhold::history_test {
namespace {

class SafeMark : public HistoryWorld {
 protected:
  SegmentNumber mark() const { return replicas[0]->archive.report().safe_below; }

  void settle(SegmentNumber count) {
    start_vaults();
    grow_to_segments(count);
    scheduler.run_for(3s);
    ASSERT_EQ(mark(), count);
    for (auto& disk : replica_disks) ASSERT_TRUE(disk.sync_names());
  }

  void accept(Seat seat, SegmentNumber end) { start_vault(seat, {.accepted_below = end}); }

  void write_upgraded_disk(Seat seat) {
    UpgradeProof proof{{.last = {.roster = Roster(seats)}, .journal_size = entries.size()}};
    const Digest subject = founding_subject(digest_of(proof.terms), proof.encoded_images);
    for (u16 index = 0; index < 2; ++index)
      proof.signatures.push_back({index, cluster.sign(fakes::TestCluster::operator_key(index), subject)});
    ASSERT_TRUE(format_upgraded_disk(cluster, seat, proof, ledger.snapshot(), replica_disks[seat]));
    start_replica(seat);
  }
};

TEST_F(SafeMark, IsRememberedWholeSoThatALossAmongTheNewestSegmentsHoldsUpNothing) {
  settle(21);
  vaults = {};
  for (Seat seat = 0; seat < seats; ++seat) {
    damage(stores[seat], 20, 0);
    damage(replica_disks[seat], 20, 0);
  }
  grow_unheard(entries.size());
  settle(30);
}

TEST_F(SafeMark, PassesLostSegmentsAndPagesOnceAQuorumOfStoresIsAccepted) {
  settle(6);
  grow_unheard(13 * segment_entries);
  grow_to_segments(30);
  scheduler.run_for(20s);
  EXPECT_TRUE(vaults[0]->vault.report().waits_for_lost);
  accept(0, 30);
  accept(1, 30);
  scheduler.run_for(20s);
  EXPECT_EQ(mark(), 6U);
  EXPECT_FALSE(vaults[0]->vault.report().waits_for_lost);
  accept(2, 30);
  scheduler.run_for(20s);
  EXPECT_EQ(mark(), 30U);
  EXPECT_TRUE(replicas[0]->archive.report().holds_the_rest);
  for (Seat seat = 0; seat < seats; ++seat) expect_whole(stores[seat], {13, 30});
}

TEST_F(SafeMark, PassesALossAtTheEndOfAcceptedStoresButNoLaterOne) {
  settle(5);
  grow_unheard(6 * segment_entries);
  for (Seat seat = 0; seat < seats; ++seat) accept(seat, 6);
  grow_to_segments(9);
  scheduler.run_for(20s);
  EXPECT_EQ(mark(), 9U);
  grow_unheard(10 * segment_entries);
  grow_to_segments(20);
  scheduler.run_for(20s);
  EXPECT_EQ(mark(), 9U);
}

TEST_F(SafeMark, DoesNotPassALossThatDirectlyFollowsTheAcceptance) {
  settle(5);
  for (Seat seat = 0; seat < seats; ++seat) accept(seat, 5);
  grow_unheard(6 * segment_entries);
  grow_to_segments(9);
  scheduler.run_for(20s);
  EXPECT_EQ(mark(), 5U);
  EXPECT_TRUE(vaults[0]->vault.report().waits_for_lost);
}

TEST_F(SafeMark, PassesNothingInAcceptedStoresThatReplicasStillHave) {
  settle(5);
  grow_unheard(6 * segment_entries);
  vaults = {};
  grow_to_segments(20);
  for (Seat seat = 0; seat < seats; ++seat) {
    accept(seat, 20);
    vaults[seat]->store.is_full = [] { return true; };
  }
  scheduler.run_for(30s);
  EXPECT_LE(mark(), 6U);
  expect_whole(replica_disks[0], {6, 20});
}

TEST_F(SafeMark, ASuccessorCountsTheUnsafeSegmentsThatItHasYetToFetch) {
  settle(5);
  vaults = {};
  grow_to_segments(20);
  replace_replica(0);
  replicas[0]->runtime.stall_bulk_read(10s);
  scheduler.run_for(1s);
  ASSERT_FALSE(fakes::segment_file(replica_disks[0], 10));
  EXPECT_GE(replicas[0]->archive.unsafe_bytes(), 15 * nominal_segment_bytes(shape));
}

TEST_F(SafeMark, BeginsAfterTheHistoryThatTheClusterBeganWith) {
  settle(200);
  vaults = {};
  replicas = {};
  for (Seat seat = 0; seat < seats; ++seat) replace_replica(seat);
  write_upgraded_disk(0);
  scheduler.run_for(1s);
  EXPECT_EQ(mark(), 0U) << "one disk proves nothing";
  for (Seat seat = 1; seat < seats; ++seat) write_upgraded_disk(seat);
  u64 reads = 0;
  stores[0].fail_reads([&](ByteView /*bytes*/) { return ++reads == 0; });
  for (Seat seat = 0; seat < seats; ++seat) start_vault(seat, {});
  grow_to_segments(201);
  scheduler.run_for(2s);
  EXPECT_EQ(mark(), 201U);
  EXPECT_LT(reads, 50U);
  stores[0].repair();
}

}  // namespace
}  // namespace keelhold::history_test
