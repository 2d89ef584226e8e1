// No sealed segment is lost: what archives and vaults keep, claim, fetch and repair.

#include "unit/vault/history_world.hpp"

namespace keelhold::history_test {
namespace {

std::size_t segments_on(const fakes::MemoryFiles& disk) {
  return std::ranges::count_if(disk.names(),
                               [](const std::string& name) { return name.starts_with("segment"); });
}

class Keeping : public HistoryWorld {
 protected:
  using HistoryWorld::HistoryWorld;

  ArchiveReport archive(Seat seat) const { return replicas[seat]->archive.report(); }
  auto vault(Seat seat) const { return vaults[seat]->vault.report(); }

  // Every vault has them, and replicas have let go of all but the last few.
  void settle(SegmentNumber count) {
    start_vaults();
    grow_to_segments(count);
    for (Seat seat = 0; seat < seats; ++seat) ASSERT_TRUE(vault_fills(seat));
    scheduler.run_for(1s);
  }
};

// With no scrub, so only a sample can stumble on one of them.
TEST_F(Keeping, SegmentsThatVanishBelowTheirIndexesAllComeBack) {
  settle(130);
  start_vault(0, {});
  ASSERT_TRUE(vault_fills(0));
  const auto remove = [&](SegmentNumber first, SegmentNumber end) {
    for (SegmentNumber number = first; number < end; ++number)
      ASSERT_TRUE(stores[0].remove(fakes::segment_file(stores[0], number).value()));
  };
  const auto has = [&](SegmentNumber number) { return fakes::segment_file(stores[0], number).has_value(); };
  remove(0, 120);
  ASSERT_TRUE(scheduler.run_until([&] { return has(0); }, 20s));
  scheduler.run_for(2s);
  expect_whole(stores[0], {0, 130});
  // Whatever removed them was not done yet.
  remove(7, 8);
  scheduler.run_for(35s);
  expect_whole(stores[0], {0, 130});
}

TEST_F(Keeping, TheCensusTakesNoOtherJournalsSegmentForOneThatIsGone) {
  settle(300);
  const std::string file = fakes::segment_file(stores[0], 270).value();
  stores[0].put(file_name_of({{ObjectKind::segment, {0, 270}}}), *stores[0].peek(file));
  ASSERT_TRUE(stores[0].remove(file));
  start_vault(0, {});
  ASSERT_TRUE(scheduler.run_until([&] { return vault(0).census == Census::complete; }, 5s));
  EXPECT_NE(stores[0].peek(file), nullptr);
}

TEST_F(Keeping, AReplicaKeepsASegmentUntilAQuorumOfSeatsHoldsIt) {
  fakes::MemoryFiles second_disk;
  const VaultProcess second_of_one_seat(*this, 1, second_disk);
  start_vault(0);
  start_vault(1);
  grow_to_segments(20);
  scheduler.run_for(5s);
  EXPECT_EQ(second_of_one_seat.vault.report().confirmed_below, 20U);
  EXPECT_EQ(archive(0).safe_below, 0U);
  EXPECT_TRUE(archive(0).holds_the_rest);
  expect_whole(replica_disks[0], {0, 20});

  start_vault(2);
  scheduler.run_for(2s);
  EXPECT_EQ(archive(0).safe_below, 20U);
  EXPECT_EQ(segments_on(replica_disks[0]), 4U);
  expect_whole(replica_disks[0], {16, 20});
}

TEST_F(Keeping, AReplicasDiskStaysSmallHoweverLongTheJournal) {
  settle(300);
  // Four segments, a marker, and the pages that the last sixteen segments closed.
  EXPECT_LE(replica_disks[0].names().size(), 4U + 1 + 7);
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
  ASSERT_TRUE(replica_disks[2].sync_names());
  replicas[2].reset();
  replicas[3].reset();
  replace_replica(0);
  scheduler.run_for(10s);
  EXPECT_FALSE(archive(0).holds_the_rest);
  EXPECT_EQ(segments_on(replica_disks[0]), 16U);
  start_replica(2);
  scheduler.run_for(2s);
  EXPECT_TRUE(archive(0).holds_the_rest);
  EXPECT_EQ(segments_on(replica_disks[0]), 4U);
}

TEST_F(Keeping, ASuccessorTakesTheWordOfEnoughReplicasForWhatVaultsHaveNotCheckedAgain) {
  settle(100);
  for (Seat seat = 0; seat < seats; ++seat) {
    vaults[seat]->tamper = [](HistoryMessage& message) {
      if (auto* holdings = std::get_if<VaultHoldings>(&message))
        holdings->confirmed = holdings->also_confirmed = {};
      return Duration{};
    };
  }
  replicas[3]->tamper = [](HistoryMessage& message) {
    if (auto* standing = std::get_if<ArchiveHoldings>(&message)) standing->safe_below = 1'000'000;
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
  damage(replica_disks[0], 3, 1);
  start_replica(0);
  ASSERT_TRUE(scheduler.run_until([&] { return archive(0).holds_the_rest; }, 10s));
  expect_whole(replica_disks[0], {0, 10});
}

// A process that is killed leaves its writes in the page cache, where the next one reads them.
TEST_F(Keeping, AFileThatIsFoundAtTheStartIsSyncedBeforeItIsClaimed) {
  grow_to_segments(1);
  const EncodedObject whole = encode_segment(shape, segments.at(0));
  fakes::MemoryFiles disk;
  ASSERT_TRUE(disk.create(file_name_of({whole.id})).value()->write(0, whole.bytes));
  const VaultProcess restarted(*this, 0, disk);
  ASSERT_TRUE(scheduler.run_until([&] { return restarted.vault.report().confirmed_below == 1; }, 10s));
  expect_whole(disk, {0, 1});
}

TEST_F(Keeping, AReplicaSyncsAFileThatItFindsBeforeItHoldsIt) {
  grow_unheard(segment_entries);
  const EncodedObject whole = encode_segment(shape, segments.at(0));
  fakes::MemoryFiles disk;
  ASSERT_TRUE(disk.create(file_name_of({whole.id})).value()->write(0, whole.bytes));
  const ReplicaProcess restarted(*this, 0, disk);
  ASSERT_TRUE(scheduler.run_until([&] { return restarted.archive.report().holds_the_rest; }, 10s));
  expect_whole(disk, {0, 1});
}

TEST_F(Keeping, ASuccessorLearnsOfGapsBelowAnIndex) {
  settle(64);
  for (const SegmentNumber number : {5, 41})
    ASSERT_TRUE(stores[0].remove(*fakes::segment_file(stores[0], number)));
  ASSERT_TRUE(stores[0].sync_names());
  // This vault lives to mend only the one that it is told of.
  start_vault(0, {.recheck = {{0, 41}}});
  vaults[0]->store.tamper = [](Offer& offer) {
    if (offer.node != NodeId{0, 41}) offer.entries.clear();
  };
  scheduler.run_for(2s);
  ASSERT_EQ(vault(0).damaged, (std::vector<NodeId>{{0, 5}}));
  start_vault(0, {.recheck = vault(0).damaged});
  scheduler.run_for(2s);
  expect_whole(stores[0], {0, 64});
}

TEST_F(Keeping, TheTroubleOfAFailedSyncEndsOnAQuietLedger) {
  start_vault(0);
  grow_to_segments(3);
  ASSERT_TRUE(vault_fills(0));
  stores[0].fail_after(0);
  start_vault(0);
  const auto has = [&](StoreTrouble trouble) {
    return scheduler.run_until([&] { return vault(0).trouble == trouble; }, 10s);
  };
  ASSERT_TRUE(has(StoreTrouble::unwritable));
  for (const Seat seat : {1, 2, 3}) start_vault(seat);
  for (const Seat seat : {1, 2, 3}) ASSERT_TRUE(vault_fills(seat));
  scheduler.run_for(5s);
  stores[0].repair();
  EXPECT_TRUE(has(StoreTrouble::none));
}

TEST_F(Keeping, AFileThatIsFoundAtTheStartIsReadBackBeforeItIsClaimed) {
  start_vault(0);
  grow_to_segments(3);
  ASSERT_TRUE(vault_fills(0));
  damage(stores[0], 1, 2);
  start_vault(0, {});
  vaults[0]->store.is_full = [] { return true; };
  scheduler.run_for(3s);
  EXPECT_EQ(vault(0).confirmed_below, 1U);
}

TEST_F(Keeping, ASegmentIsNotClaimedWithoutThePageThatItCloses) {
  start_vault(0);
  vaults[0]->store.tamper = [](Offer& offer) {
    if (offer.kind != ObjectKind::segment) offer.children.clear();
  };
  grow_to_segments(6);
  scheduler.run_for(3s);
  EXPECT_EQ(vault(0).confirmed_below, 3U);
}

TEST_F(Keeping, AFailedWriteIsNeverClaimedAndHaltsOnlyAReplica) {
  start_vaults();
  replica_disks[0].fail_after(2);
  stores[1].fail_after(2);
  grow_to_segments(1);
  scheduler.run_for(2s);
  EXPECT_TRUE(replicas[0]->runtime.halted());
  EXPECT_FALSE(archive(0).holds_the_rest);
  EXPECT_EQ(vault(1).trouble, StoreTrouble::unwritable);
  EXPECT_EQ(vault(1).stored, 0U);
  stores[1].repair();
  EXPECT_TRUE(vault_fills(1));
  EXPECT_EQ(vault(1).trouble, StoreTrouble::none);
}

TEST_F(Keeping, FullStoresAreReportedAndServeWhatTheyHaveWhileReplicasKeepTheRest) {
  settle(20);
  for (const Seat seat : {1, 2}) vaults[seat]->store.is_full = [] { return true; };
  grow_to_segments(50);
  scheduler.run_for(10s);
  EXPECT_EQ(vault(0).trouble, StoreTrouble::none);
  EXPECT_EQ(vault(1).trouble, StoreTrouble::full);
  EXPECT_EQ(vault(1).missing, 30U);
  EXPECT_EQ(archive(0).safe_below, 20U);
  expect_whole(replica_disks[0], {20, 50});
  vaults[0].reset();
  vaults[3].reset();
  expect_all_answers(0);
  vaults[1]->store.is_full = {};
  EXPECT_TRUE(vault_fills(1));
  EXPECT_EQ(vault(1).trouble, StoreTrouble::none);
  EXPECT_EQ(vault(1).missing, 0U);
}

TEST_F(Keeping, NoReplicaCanGiveAVaultAFalseTop) {
  grow_to(10 * segment_entries + 3);
  u64 lies = 0;
  for (const auto& replica : replicas) {
    replica->tamper = [&](HistoryMessage& message) {
      auto* top = std::get_if<JournalTop>(&message);
      if (top == nullptr) return Duration{};
      if (++lies % 3 == 0) {
        top->attested.endorsements.pop_back();
        return Duration{};
      }
      top->open_roots.back()[0] ^= 1;
      if (lies % 3 == 1)
        top->attested.header.journal_root =
            OpenPages::restore(shape, 10, top->open_roots)->root(top->tail_root);
      return Duration{};
    };
  }
  start_vault(0);
  scheduler.run_for(3s);
  EXPECT_GT(lies, 10U);
  EXPECT_EQ(vault(0).sealed, std::nullopt);
  EXPECT_FALSE(vault(0).serving);
  replicas[2]->tamper = {};
  EXPECT_TRUE(vault_fills(0));
}

TEST_F(Keeping, AHostileVaultAddsNothingToItsStore) {
  start_vault(0);
  u64 offers = 0;
  vaults[0]->store.tamper = [&](Offer& offer) {
    ++offers;
    offer.entries.empty() ? offer.children[0][0] ^= 1 : offer.entries[30] ^= 1;
  };
  grow_to_segments(10);
  scheduler.run_for(5s);
  EXPECT_GT(offers, 0U);
  EXPECT_TRUE(stores[0].names().empty());
}

TEST_F(Keeping, ASuccessorCopiesNothingAndReadsLittle) {
  settle(300);
  const std::vector<std::string> before = stores[2].names();
  u64 fetches = 0;
  u64 reads = 0;
  network.on_peer_send = [&](const fakes::FakeNode& /*from*/, const PeerMessage& message) {
    fetches += std::holds_alternative<FetchChunks>(std::get<HistoryMessage>(message)) ? 1 : 0;
  };
  stores[2].fail_reads([&](ByteView /*bytes*/) { return ++reads == 0; });
  start_vault(2, {});
  scheduler.run_for(500ms);
  EXPECT_TRUE(vault_fills(2, 0s));
  EXPECT_TRUE(vault(2).serving);
  EXPECT_EQ(fetches, 0U);
  EXPECT_LT(reads, 30U);
  EXPECT_EQ(stores[2].names(), before);
}

TEST_F(Keeping, TwoVaultsOnOneStoreWriteEachObjectOnce) {
  const VaultProcess successor(*this, 0, stores[0]);
  settle(70);
  EXPECT_EQ(stores[0].names(), stores[1].names());
  EXPECT_EQ(successor.vault.report().stored, 70U);
}

TEST_F(Keeping, ScrubbingRepairsEveryKindOfDamageAndOverwritesNothing) {
  settle(20);
  for (Seat seat = 0; seat < 3; ++seat) {
    fakes::MemoryFiles& store = stores[seat];
    const auto flip_last = [&](const std::string& file) {
      store.flip_bit(file, 8 * store.peek(file)->size() - 1);
    };
    damage(store, 1, 0);
    flip_last(*fakes::segment_file(store, 2 + seat));
    store.put(*fakes::segment_file(store, 6 + seat), Bytes(10));
    flip_last(*fakes::newest_file(store, ObjectKind::page, {1, 3}));
    flip_last(*fakes::newest_file(store, ObjectKind::index, {2, 0}));
  }
  const std::string damaged = *fakes::segment_file(stores[0], 1);
  const Bytes as_damaged = *stores[0].peek(damaged);
  scheduler.run_for(25s);
  for (Seat seat = 0; seat < 3; ++seat) {
    expect_whole(stores[seat], {0, 20});
    EXPECT_EQ(stores[seat].names().size(), stores[3].names().size() + 5);
    EXPECT_TRUE(vault_fills(seat, 0s));
  }
  EXPECT_EQ(*stores[0].peek(damaged), as_damaged);
}

TEST_F(Keeping, VaultsThatEachLiveBrieflyStillScrubEverything) {
  settle(60);
  for (SegmentNumber number = 0; number < 50; number += 7) damage(stores[0], number, 1);
  for (int life = 0; life < 10; ++life) {
    start_vault(0);
    scheduler.run_for(3s);
  }
  expect_whole(stores[0], {0, 60});
}

TEST_F(Keeping, AStoreThatIsFoundEmptyIsReportedBeforeItIsRefilled) {
  settle(100);
  vaults[0].reset();
  stores[0].wipe();
  start_vault(0);
  EXPECT_TRUE(scheduler.run_until([&] { return vault(0).missing > 50; }, 2s));
  EXPECT_TRUE(vault_fills(0));
}

TEST_F(Keeping, AStoreThatIsEmptiedUnderItsVaultIsReportedAndRefilled) {
  settle(100);
  start_vault(0, {});
  ASSERT_TRUE(vault_fills(0));
  scheduler.run_for(7s);
  stores[0].wipe();
  EXPECT_TRUE(scheduler.run_until([&] { return vault(0).missing > 50; }, 5s));
  EXPECT_TRUE(vault_fills(0));
  scheduler.run_for(1s);
  EXPECT_EQ(stores[0].names(), stores[1].names());
  EXPECT_TRUE(vault(0).lost.empty());
}

TEST_F(Keeping, ASegmentLostEverywhereIsReportedByEverySeatAndHoldsUpNoOther) {
  settle(20);
  for (Seat seat = 0; seat < seats; ++seat) damage(stores[seat], 3, 1);
  destroy_vault(0);
  start_vaults();
  scheduler.run_for(15s);
  const std::vector<NodeId> lost{{0, 3}};
  for (Seat seat = 0; seat < seats; ++seat) EXPECT_EQ(vault(seat).lost, lost);
  expect_whole(stores[0], {4, 20});
  // A successor is told what to look at.
  start_vault(1, {.recheck = lost});
  EXPECT_TRUE(scheduler.run_until([&] { return vault(1).lost == lost; }, 2s));
  // Even if no other vault asks it for that.
  vaults = {};
  start_vault(1, {.recheck = lost});
  EXPECT_TRUE(scheduler.run_until([&] { return vault(1).damaged == lost; }, 2s));
}

TEST_F(Keeping, NothingIsCalledLostWhileTooFewSeatsAnswer) {
  settle(20);
  vaults[2].reset();
  vaults[3].reset();
  for (const Seat seat : {0, 1}) damage(stores[seat], 3, 1);
  scheduler.run_for(20s);
  EXPECT_EQ(vault(0).damaged, (std::vector<NodeId>{{0, 3}}));
  EXPECT_TRUE(vault(0).lost.empty());
  start_vault(3);
  EXPECT_TRUE(vault_fills(0));
}

TEST_F(Keeping, ARefillGoesOnWhereTheLastVaultStopped) {
  settle(200);
  destroy_vault(0);
  int lives = 0;
  for (; segments_on(stores[0]) < 200; ++lives) {
    ASSERT_LT(lives, 15);
    const std::size_t before = segments_on(stores[0]);
    start_vault(0);
    scheduler.run_until([&] { return segments_on(stores[0]) >= before + 20; }, 1s);
  }
  EXPECT_GT(lives, 5);
  EXPECT_TRUE(vault_fills(0));
  EXPECT_EQ(segments_on(stores[0]), 200U);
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
    expect_whole(stores[seat], {0, sealed()});
  }
}

// Segments of several slices.
class KeepingLarge : public Keeping {
 protected:
  KeepingLarge() : Keeping(13) {}

  // Returns how many times seat 1's vault sent chunks.
  u64 refill_beside(const std::function<Duration(HistoryMessage&)>& tamper) {
    u64 asked = 0;
    vaults[1]->tamper = [&](HistoryMessage& message) {
      if (std::holds_alternative<Chunks>(message)) ++asked;
      return tamper(message);
    };
    destroy_vault(0);
    start_vault(0);
    EXPECT_TRUE(vault_fills(0, 3s));
    expect_whole(stores[0], {0, sealed()});
    vaults[1]->tamper = {};
    return asked;
  }
};

TEST_F(KeepingLarge, AHostileSourceIsDropped) {
  settle(24);
  u64 lies = 0;
  const auto delay_chunks = [](Duration delay) {
    return [delay](HistoryMessage& message) { return std::holds_alternative<Chunks>(message) ? delay : 0s; };
  };
  const u64 replies_of_one_round = 8 * segment_entries / limits::entries_per_slice;
  for (const u64 asked :
       {refill_beside(falsify(lies)), refill_beside(delay_chunks(900ms)), refill_beside(delay_chunks(1h))}) {
    EXPECT_GT(asked, 0U);
    EXPECT_LE(asked, replies_of_one_round);
  }
}

class GreedySeats : public KeepingLarge {
 protected:
  void expect_its_rate_and_no_other_delayed(fakes::FakeNode& greedy, u64 least_bytes, u64 most_bytes) {
    grow_to_segments(4);
    scheduler.run_for(1s);
    replicas[0]->tamper = [this](HistoryMessage& message) {
      if (const auto* reply = std::get_if<Chunks>(&message)) bytes_ += encoded_size(*reply);
      return Duration{};
    };
    for (int request = 0; request < 2000; ++request) {
      greedy.send(greedy.peers(),
                  HistoryMessage{FetchChunks{1, 0, segments[0].root, 0, static_cast<u32>(shape.chunks())}});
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
