// No sealed segment is lost: what archives and vaults keep, claim, fetch and repair.

#include "unit/replica/history_world.hpp"

namespace keelhold::history_test {
namespace {

// All files but the one marker that a disk may have, so that a stray file or a leaked marker counts.
std::size_t files_on(const fakes::MemoryFiles& disk) {
  const std::vector<std::string> names = disk.names();
  const bool has_marker = std::ranges::any_of(
      names, [](const std::string& name) { return Shelf::dropped_below(name).has_value(); });
  return names.size() - (has_marker ? 1 : 0);
}

class Keeping : public HistoryWorld {
 protected:
  using HistoryWorld::HistoryWorld;

  ArchiveReport archive(Seat seat) const { return replicas[seat]->archive.report(); }
  VaultReport vault(Seat seat) const { return vaults[seat]->vault.report(); }

  // Every vault has them, and replicas have let go of all but the last few.
  void settle(SegmentNumber count) {
    start_vaults();
    grow_to_segments(count);
    for (Seat seat = 0; seat < seats; ++seat) ASSERT_TRUE(vault_fills(seat));
    scheduler.run_for(1s);
  }
};

TEST_F(Keeping, AReplicaKeepsASegmentUntilAQuorumOfSeatsHoldsIt) {
  fakes::MemoryFiles second_disk;
  const VaultProcess second_of_one_seat(*this, 1, second_disk, everything, 0);
  start_vault(0);
  start_vault(1);
  grow_to_segments(20);
  scheduler.run_for(5s);
  EXPECT_EQ(second_of_one_seat.vault.report().held_below, 20U);
  EXPECT_EQ(archive(0).safe_below, 0U);
  EXPECT_TRUE(archive(0).holds_the_rest);
  expect_whole(replica_disks[0], {0, 20});

  start_vault(2);
  scheduler.run_for(2s);
  EXPECT_EQ(archive(0).safe_below, 20U);
  EXPECT_EQ(files_on(replica_disks[0]), 4U);
  expect_whole(replica_disks[0], {16, 20});
}

TEST_F(Keeping, ShardsAddUpToASeatButAGapBetweenThemDoesNot) {
  std::array<fakes::MemoryFiles, 3> disks;
  start_vault(0);
  start_vault(1);
  const VaultProcess low(*this, 2, disks[0], {0, 5}, 0);
  const VaultProcess high(*this, 2, disks[2], {10, 100}, 0);
  grow_to_segments(20);
  scheduler.run_for(3s);
  EXPECT_EQ(archive(3).safe_below, 5U);
  const VaultProcess middle(*this, 2, disks[1], {5, 10}, 0);
  scheduler.run_for(3s);
  EXPECT_EQ(archive(3).safe_below, 20U);
  EXPECT_EQ(disks[1].names().size(), 5U);
  expect_whole(disks[1], {5, 10});
}

TEST_F(Keeping, SegmentsOutliveEveryReplicaWhileNoVaultRuns) {
  grow_to_segments(100);
  scheduler.run_for(1s);
  for (Seat seat = 0; seat < seats; ++seat) {
    replace_replica(seat);
    EXPECT_FALSE(archive(seat).holds_the_rest);
    ASSERT_TRUE(scheduler.run_until([&] { return archive(seat).holds_the_rest; }, 10s));
    expect_whole(replica_disks[seat], {0, 100});
  }
}

TEST_F(Keeping, ASuccessorDoesNotCopyAllHistoryBecauseVaultsAreDown) {
  settle(100);
  vaults[2].reset();
  vaults[3].reset();
  replace_replica(0);
  scheduler.run_for(10s);
  EXPECT_FALSE(archive(0).holds_the_rest);
  EXPECT_EQ(files_on(replica_disks[0]), 16U);
  start_vault(2);
  scheduler.run_for(2s);
  EXPECT_TRUE(archive(0).holds_the_rest);
  EXPECT_EQ(files_on(replica_disks[0]), 4U);
}

TEST_F(Keeping, ASuccessorTakesTheWordOfEnoughReplicasForWhatVaultsHaveNotCheckedAgain) {
  settle(100);
  for (Seat seat = 0; seat < seats; ++seat) {
    vaults[seat]->tamper = [](HistoryMessage& message) {
      if (auto* standing = std::get_if<VaultStanding>(&message)) standing->held_below = 0;
      return Duration{};
    };
  }
  replicas[3]->tamper = [](HistoryMessage& message) {
    if (auto* standing = std::get_if<ArchiveStanding>(&message)) standing->safe_below = 1'000'000;
    return Duration{};
  };
  grow_to_segments(110);
  scheduler.run_for(2s);
  replace_replica(0);
  scheduler.run_for(5s);
  EXPECT_EQ(archive(0).safe_below, 100U);
  EXPECT_TRUE(archive(0).holds_the_rest);
  expect_whole(replica_disks[0], {100, 110});
}

TEST_F(Keeping, ARestartedReplicaChecksItsSegmentsAndFetchesTheDamaged) {
  grow_to_segments(10);
  scheduler.run_for(1s);
  damage(replica_disks[0], 3, 100);
  start_replica(0);
  ASSERT_TRUE(scheduler.run_until([&] { return archive(0).holds_the_rest; }, 10s));
  expect_whole(replica_disks[0], {0, 10});
}

// A process that is killed leaves its writes in the page cache, where the next one reads them.
TEST_F(Keeping, AFileThatIsFoundAtTheStartIsSyncedBeforeItIsClaimed) {
  grow_to_segments(1);
  fakes::MemoryFiles whole;
  ASSERT_TRUE(write_segment(cluster, whole, segments.at(0)));
  fakes::MemoryFiles disk;
  ASSERT_TRUE(disk.create(segment_name(0)).value()->write(0, *whole.peek(segment_name(0))));
  const VaultProcess restarted(*this, 0, disk, everything, 0);
  ASSERT_TRUE(scheduler.run_until([&] { return restarted.vault.report().held_below == 1; }, 10s));
  expect_whole(disk, {0, 1});
}

TEST_F(Keeping, AFailedWriteHaltsAndIsNeverClaimed) {
  start_vaults();
  replica_disks[0].fail_after(2);
  vault_disks[1].fail_after(2);
  grow_to_segments(1);
  scheduler.run_for(2s);
  EXPECT_TRUE(replicas[0]->runtime.halted());
  EXPECT_FALSE(archive(0).holds_the_rest);
  EXPECT_TRUE(vaults[1]->runtime.halted());
  EXPECT_EQ(vault(1).held_below, 0U);
}

TEST_F(Keeping, OneSeatCannotGiveAVaultAFalseList) {
  grow_to_segments(10);
  replicas[2].reset();
  replicas[3].reset();
  fakes::MemoryFiles twin_disk;
  ReplicaProcess twin(*this, 0, twin_disk);
  u64 lies = 0;
  twin.tamper = replicas[0]->tamper = [&](HistoryMessage& message) {
    if (auto* standing = std::get_if<ArchiveStanding>(&message)) standing->sealed = 1'000'000;
    if (auto* list = std::get_if<Roots>(&message)) list->roots.assign(++lies + 100, Digest{1});
    return Duration{};
  };
  start_vault(0);
  scheduler.run_for(3s);
  EXPECT_GT(lies, 0U);
  EXPECT_EQ(vault(0).sealed, 10U);
  EXPECT_EQ(vault(0).held_below, 0U);
  start_replica(2);
  EXPECT_TRUE(vault_fills(0));
}

TEST_F(Keeping, AVaultServesButClaimsNothingUntilItKnowsTheRoots) {
  settle(10);
  for (Seat seat = 1; seat < seats; ++seat) {
    replicas[seat].reset();
    vaults[seat].reset();
  }
  start_vault(0);
  scheduler.run_for(3s);
  EXPECT_EQ(vault(0).sealed, std::nullopt);
  EXPECT_EQ(vault(0).held_below, 0U);
  expect_statement(0, 1, entries.size());
}

TEST_F(Keeping, ANewShardCopiesFromItsOwnSeat) {
  settle(200);
  std::array<u64, seats> slices{};
  network.on_peer_send = [&](const fakes::FakeNode& from, const PeerMessage& message) {
    if (std::holds_alternative<Slice>(std::get<HistoryMessage>(message))) ++slices[from.lease().terms.seat];
  };
  fakes::MemoryFiles disk;
  const VaultProcess successor(*this, 2, disk, everything, 0);
  scheduler.run_for(3s);
  expect_whole(disk, {0, 200});
  EXPECT_GT(slices[2], 150U);
}

TEST_F(Keeping, ScrubbingRepairsEveryKindOfDamage) {
  settle(20);
  const SegmentLayout layout(cluster);
  for (Seat seat = 0; seat < 3; ++seat) {
    damage(vault_disks[seat], 1, 5);
    damage(vault_disks[seat], 2 + seat, layout.file_bytes - 1);
    vault_disks[seat].put(segment_name(6 + seat), Bytes(10));
    ASSERT_TRUE(vault_disks[seat].remove(segment_name(10 + seat)));
  }
  scheduler.run_for(20s);
  for (Seat seat = 0; seat < 3; ++seat) {
    expect_whole(vault_disks[seat], {0, 20});
    EXPECT_EQ(vault(seat).repaired, 4U);
    EXPECT_EQ(vault(seat).held_below, 20U);
  }
}

TEST_F(Keeping, ASegmentLostEverywhereIsNotClaimedAndHoldsUpNoOther) {
  settle(20);
  for (Seat seat = 0; seat < seats; ++seat) damage(vault_disks[seat], 3, 5);
  destroy_vault(0);
  start_vaults();
  scheduler.run_for(10s);
  for (Seat seat = 0; seat < seats; ++seat) EXPECT_EQ(vault(seat).held_below, 3U);
  expect_whole(vault_disks[0], {4, 20});
  EXPECT_NE(vault_disks[1].peek(segment_name(3)), nullptr);
}

TEST_F(Keeping, AThrottledShardThatKeepsDyingStillFillsAndKeepsUp) {
  settle(60);
  destroy_vault(0);
  const u64 segment_a_second = SegmentLayout(cluster).entry_bytes();
  int periods = 0;
  do {
    ASSERT_LT(++periods, 15);
    start_vault(0, segment_a_second);
    for (int second = 0; second < 5; ++second) {
      grow_to_segments(sealed() + 2);
      scheduler.run_for(1s);
    }
    expect_whole(vault_disks[0], {60, sealed()});
    expect_whole(vault_disks[0], {0, vault(0).held_below});
  } while (vault(0).held_below < sealed());
  EXPECT_GT(periods, 8);
}

TEST_F(Keeping, VaultsEmptiedOneAfterAnotherLoseNothingOnABadNetwork) {
  network.weather = {.in_order = false, .lost_per_mille = 50, .repeated_per_mille = 50, .late_per_mille = 50};
  start_vaults();
  for (int round = 0; round < 12; ++round) {
    const auto seat = static_cast<Seat>(round % seats);
    grow_to(entries.size() + 70);
    scheduler.run_for(scheduler.random().between(10ms, 300ms));
    replace_replica(seat);
    destroy_vault(seat);
    start_vault(seat);
    ASSERT_TRUE(vault_fills(seat, 60s));
    expect_whole(vault_disks[seat], {0, sealed()});
  }
}

// Segments of several slices.
class KeepingLarge : public Keeping {
 protected:
  KeepingLarge() : Keeping(13) {}

  // Returns how many slices the old shard of the same seat was asked for.
  u64 rebuild_beside(const std::function<Duration(HistoryMessage&)>& tamper) {
    u64 asked = 0;
    vaults[0]->tamper = [&](HistoryMessage& message) {
      if (std::holds_alternative<Slice>(message)) ++asked;
      return tamper(message);
    };
    fakes::MemoryFiles disk;
    const VaultProcess successor(*this, 0, disk, everything, 0);
    EXPECT_TRUE(scheduler.run_until([&] { return successor.vault.report().held_below == sealed(); }, 3s));
    expect_whole(disk, {0, sealed()});
    vaults[0]->tamper = {};
    return asked;
  }
};

TEST_F(KeepingLarge, AHostileSourceIsDroppedEvenInTheShardsOwnSeat) {
  settle(24);
  u64 lies = 0;
  const auto delay_slices = [](Duration delay) {
    return [delay](HistoryMessage& message) { return std::holds_alternative<Slice>(message) ? delay : 0s; };
  };
  const u64 slices_of_one_round = 8 * SegmentLayout(cluster).slices();
  for (const u64 asked : {rebuild_beside(falsify(lies)), rebuild_beside(delay_slices(900ms)),
                          rebuild_beside(delay_slices(1h))}) {
    EXPECT_GT(asked, 0U);
    EXPECT_LE(asked, slices_of_one_round);
  }
}

TEST_F(KeepingLarge, ARestartedShardLeavesCheckingToItsSuccessorOnceItsWholeRangeIsSafe) {
  settle(24);
  constexpr SegmentRange full{0, 24};
  vaults[0].reset();
  vaults[0] = std::make_unique<VaultProcess>(*this, 0, vault_disks[0], full, 0);
  start_vault(1);
  std::array<fakes::MemoryFiles, 2> disks;
  std::optional<VaultProcess> successor(std::in_place, *this, 0, disks[0], full, 1);
  const VaultProcess successor_of_growing(*this, 1, disks[1], everything, 1);
  ASSERT_TRUE(vault_fills(1, 500ms));
  EXPECT_LT(vault(0).held_below, 12U);
  EXPECT_EQ(vault(0).present_below, 24U);
  successor.reset();
  EXPECT_TRUE(vault_fills(0, 500ms));
}

class GreedySeats : public KeepingLarge {
 protected:
  void expect_its_rate_and_no_other_delayed(fakes::FakeNode& greedy, u64 least_bytes, u64 most_bytes) {
    grow_to_segments(4);
    scheduler.run_for(1s);
    replicas[0]->tamper = [this](HistoryMessage& message) {
      if (const auto* slice = std::get_if<Slice>(&message)) bytes_ += slice->entries->size();
      return Duration{};
    };
    for (int request = 0; request < 2000; ++request) {
      greedy.send(greedy.peers(), HistoryMessage{FetchSlice{1, 0, 0}});
    }
    scheduler.run_for(200ms);
    EXPECT_GT(bytes_, least_bytes);
    EXPECT_LT(bytes_, most_bytes);
    start_vault(0);
    EXPECT_TRUE(vault_fills(0, 500ms));
  }

 private:
  u64 bytes_ = 0;
};

TEST_F(GreedySeats, AVaultGetsItsRateAndDelaysNoOtherSeat) {
  start_vault(3);
  expect_its_rate_and_no_other_delayed(vaults[3]->node, 10 * mib, 32 * mib);
}

TEST_F(GreedySeats, AReplicaGetsAFifthOfThat) {
  expect_its_rate_and_no_other_delayed(replicas[3]->node, 10 * mib / 5, 32 * mib / 5);
}

}  // namespace
}  // namespace keelhold::history_test
