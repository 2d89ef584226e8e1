// Segments that no disk has whole, and reads that fail.

#include "unit/vault/history_world.hpp"

namespace keelhold::history_test {
namespace {

class Repair : public HistoryWorld {
 protected:
  using HistoryWorld::HistoryWorld;

  // Every vault has them, and replicas have let go of all but the last four.
  void settle(SegmentNumber count) {
    start_vaults();
    grow_to_segments(count);
    for (Seat seat = 0; seat < seats; ++seat) ASSERT_TRUE(vault_fills(seat));
    scheduler.run_for(1s);
    for (auto& disk : replica_disks) ASSERT_TRUE(disk.sync_names());
  }

  void restart_everything() {
    for (auto& replica : replicas) replica.reset();
    for (auto& vault : vaults) vault.reset();
    for (Seat seat = 0; seat < seats; ++seat) start_replica(seat);
    start_vaults();
  }

  void expect_healed(Seat seat) {
    scheduler.run_until([&] { return vaults[seat]->vault.report().scrubbed >= 2 * sealed(); }, 30s);
    EXPECT_TRUE(vault_fills(seat, 0s));
    expect_whole(stores[seat], {0, sealed()});
  }

  void lose(Seat seat, SegmentNumber number) {
    ASSERT_TRUE(stores[seat].remove(name(seat, number)) && stores[seat].sync_names());
  }

  std::string name(Seat seat, SegmentNumber number) const {
    return fakes::segment_file(stores[seat], number).value();
  }
  Bytes file(Seat seat, SegmentNumber number) const { return *stores[seat].peek(name(seat, number)); }
};

TEST_F(Repair, ASegmentDamagedAtADifferentChunkInEachSeatHeals) {
  settle(20);
  for (Seat seat = 0; seat < seats; ++seat) {
    for (const SegmentNumber number : {0, 2, 15}) damage(stores[seat], number, seat);
  }
  restart_everything();
  for (Seat seat = 0; seat < seats; ++seat) {
    expect_healed(seat);
    EXPECT_EQ(vaults[seat]->vault.report().repaired, 3U);
  }
}

TEST_F(Repair, OneIntactCopyOfEachChunkIsEnoughBesideAStoreWithAForgery) {
  settle(20);
  Bytes forged = *segments[2].entries;
  for (u64 entry = 0; entry < segment_entries; ++entry) forged[entry * entry_bytes + 30] ^= 1;
  stores[0].put(name(0, 2), encode_object(shape, [&] {
                  ObjectContents contents = segment_contents(shape, 2, forged).value();
                  derive_rows(shape, contents);
                  return contents;
                }()));
  for (u64 chunk = 0; chunk < shape.chunks(); ++chunk) {
    for (Seat seat = 1; seat < seats; ++seat) {
      if (chunk % 3 + 1 != seat) damage(stores[seat], 2, chunk);
    }
  }
  restart_everything();
  for (Seat seat = 0; seat < seats; ++seat) expect_healed(seat);
}

TEST_F(Repair, AReplicaPiecesTogetherWhatNoVaultHasYet) {
  grow_to_segments(10);
  scheduler.run_for(1s);
  for (Seat seat = 0; seat < seats; ++seat) damage(replica_disks[seat], 0, seat);
  for (Seat seat = 0; seat < seats; ++seat) start_replica(seat);
  replace_replica(0);
  EXPECT_TRUE(scheduler.run_until([&] { return replicas[0]->archive.report().holds_the_rest; }, 30s));
  expect_whole(replica_disks[0], {0, 10});
}

TEST_F(Repair, ASegmentLostForGoodIsReportedAndKeptAndHoldsUpNoReplica) {
  settle(20);
  for (Seat seat = 0; seat < seats; ++seat) {
    lose(seat, 0);
    damage(stores[seat], 2, 0);
    damage(stores[seat], 5, seat);
  }
  const Bytes damaged = file(1, 2);
  restart_everything();
  scheduler.run_for(1s);
  replace_replica(0);
  grow_to_segments(40);
  scheduler.run_for(30s);
  for (Seat seat = 0; seat < seats; ++seat) {
    const ArchiveReport report = replicas[seat]->archive.report();
    EXPECT_TRUE(report.holds_the_rest);
    EXPECT_EQ(report.safe_below, 40U);
    EXPECT_EQ(vaults[seat]->vault.report().lost, (std::vector<NodeId>{{0, 0}, {0, 2}}));
    expect_whole(stores[seat], {3, 40});
  }
  EXPECT_EQ(file(1, 2), damaged);
}

TEST_F(Repair, OneDiskCannotMakeSegmentsCountAsSafe) {
  start_vaults();
  for (Seat seat = 0; seat < seats; ++seat) {
    vaults[seat]->tamper = [](HistoryMessage& message) {
      if (auto* holdings = std::get_if<VaultHoldings>(&message))
        holdings->confirmed = holdings->also_confirmed = {};
      return Duration{};
    };
  }
  grow_to_segments(20);
  scheduler.run_for(1s);
  RecentFiles(shape, replica_disks[0]).record_safe(20, 0);
  ASSERT_TRUE(replica_disks[0].sync_names());
  start_replica(0);
  scheduler.run_for(3s);
  for (const auto& replica : replicas) EXPECT_EQ(replica->archive.report().safe_below, 0U);
}

TEST_F(Repair, FailedReadsInEverySeatAreNotTakenForDamage) {
  settle(20);
  for (auto& disk : stores) disk.fail_reads([](ByteView /*bytes*/) { return true; });
  scheduler.run_for(10s);
  for (const auto& one : vaults) {
    EXPECT_EQ(one->vault.report().trouble, StoreTrouble::unreadable);
    EXPECT_TRUE(one->vault.report().damaged.empty() && one->vault.report().lost.empty());
  }
  for (auto& disk : stores) disk.repair();
  for (Seat seat = 0; seat < seats; ++seat) {
    expect_healed(seat);
    EXPECT_EQ(vaults[seat]->vault.report().repaired, 0U);
  }
}

// Segments of several slices.
class RepairLarge : public Repair {
 protected:
  RepairLarge() : Repair(13) {}
};

TEST_F(RepairLarge, ABadSectorAndAShortFileMakeAWholeSegment) {
  settle(6);
  const Bytes whole = file(0, 0);
  const u64 bad = fakes::chunk_extent(shape, stores[0], name(0, 0), 3).value().offset;
  stores[0].spoil_sector(name(0, 0), bad);
  stores[1].put(name(1, 0), Bytes(whole.data(), whole.data() + 2 * bad));
  for (const Seat seat : {2, 3}) lose(seat, 0);
  restart_everything();
  for (Seat seat = 0; seat < seats; ++seat) expect_healed(seat);
}

}  // namespace
}  // namespace keelhold::history_test
