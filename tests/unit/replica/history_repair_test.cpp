// Segments that no disk has whole, and reads that fail.

#include "unit/replica/history_world.hpp"

namespace keelhold::history_test {
namespace {

constexpr u64 entry_bytes = JournalEntry::encoded_bytes;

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
    EXPECT_TRUE(vault_fills(seat, 30s));
    expect_whole(vault_disks[seat], {0, sealed()});
  }

  void lose(Seat seat, SegmentNumber number) {
    ASSERT_TRUE(vault_disks[seat].remove(segment_name(number)) && vault_disks[seat].sync_names());
  }

  Bytes file(Seat seat, SegmentNumber number) const { return *vault_disks[seat].peek(segment_name(number)); }
};

TEST_F(Repair, ASegmentDamagedAtADifferentEntryInEachSeatHeals) {
  settle(20);
  for (Seat seat = 0; seat < seats; ++seat) {
    for (const SegmentNumber number : {0, 2, 15})
      damage(vault_disks[seat], number, 3 * seat * entry_bytes + 30);
  }
  restart_everything();
  for (Seat seat = 0; seat < seats; ++seat) {
    expect_healed(seat);
    EXPECT_EQ(vaults[seat]->vault.report().repaired, 3U);
  }
}

TEST_F(Repair, OneIntactCopyOfEachEntryIsEnoughBesideASeatThatForgesChecksums) {
  settle(20);
  Bytes forged = file(1, 2);
  forged.resize(segment_entries * entry_bytes);
  for (u64 entry = 0; entry < segment_entries; ++entry) forged[entry * entry_bytes + 30] ^= 1;
  const SegmentImage image = derive_segment(SegmentLayout(cluster), std::make_shared<const Bytes>(forged));
  ASSERT_TRUE(write_segment(vault_disks[0], 2, image));
  // Two of the three honest seats have the very same damage as the forgery, in every entry.
  for (u64 entry = 0; entry < segment_entries; ++entry) {
    for (Seat seat = 1; seat < seats; ++seat) {
      if (entry % 3 + 1 != seat) damage(vault_disks[seat], 2, entry * entry_bytes + 30);
    }
  }
  restart_everything();
  for (Seat seat = 0; seat < seats; ++seat) expect_healed(seat);
}

TEST_F(Repair, AReplicaPiecesTogetherWhatNoVaultHasYet) {
  grow_to_segments(10);
  scheduler.run_for(1s);
  for (Seat seat = 0; seat < seats; ++seat) damage(replica_disks[seat], 0, seat * entry_bytes);
  for (Seat seat = 0; seat < seats; ++seat) start_replica(seat);
  replace_replica(0);
  EXPECT_TRUE(scheduler.run_until([&] { return replicas[0]->archive.report().holds_the_rest; }, 30s));
  expect_whole(replica_disks[0], {0, 10});
}

TEST_F(Repair, ASegmentLostForGoodIsReportedAndKeptAndHoldsUpNoReplica) {
  settle(20);
  for (Seat seat = 0; seat < seats; ++seat) {
    lose(seat, 0);
    damage(vault_disks[seat], 2, 30);
    damage(vault_disks[seat], 5, seat * entry_bytes);
  }
  const Bytes damaged = file(1, 2);
  restart_everything();
  scheduler.run_for(1s);
  replace_replica(0);
  grow_to_segments(40);
  scheduler.run_for(20s);
  for (Seat seat = 0; seat < seats; ++seat) {
    const ArchiveReport report = replicas[seat]->archive.report();
    EXPECT_TRUE(report.holds_the_rest);
    EXPECT_EQ(report.safe_below, 40U);
    EXPECT_EQ(vaults[seat]->vault.report().held_below, 0U);
    EXPECT_EQ(vaults[seat]->vault.report().damaged, 1U);
    expect_whole(vault_disks[seat], {3, 40});
  }
  EXPECT_EQ(file(1, 2), damaged);
}

TEST_F(Repair, OneDiskCannotMakeSegmentsCountAsSafe) {
  start_vaults();
  for (Seat seat = 0; seat < seats; ++seat) {
    vaults[seat]->tamper = [](HistoryMessage& message) {
      if (auto* standing = std::get_if<VaultStanding>(&message)) standing->held_below = 0;
      return Duration{};
    };
  }
  grow_to_segments(20);
  scheduler.run_for(1s);
  Shelf(cluster, replica_disks[0]).remove({}, 20, 0);
  ASSERT_TRUE(replica_disks[0].sync_names());
  start_replica(0);
  scheduler.run_for(3s);
  for (const auto& replica : replicas) EXPECT_EQ(replica->archive.report().safe_below, 0U);
}

TEST_F(Repair, FailedReadsInEverySeatAreNotTakenForDamage) {
  settle(20);
  for (auto& disk : vault_disks) disk.fail_reads([](ByteView /*bytes*/) { return true; });
  scheduler.run_for(10s);
  for (Seat seat = 0; seat < seats; ++seat) EXPECT_EQ(vaults[seat]->vault.report().held_below, 0U);
  for (auto& disk : vault_disks) disk.repair();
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
  const ByteView bad_sector = ByteView(whole).subspan(10'000, 200);
  vault_disks[0].fail_reads([&](ByteView bytes) { return !std::ranges::search(bytes, bad_sector).empty(); });
  vault_disks[1].put(segment_name(0), Bytes(whole.begin(), whole.begin() + 13'000));
  for (const Seat seat : {2, 3}) lose(seat, 0);
  restart_everything();
  for (Seat seat = 1; seat < seats; ++seat) expect_healed(seat);
}

}  // namespace
}  // namespace keelhold::history_test
