// `recover` and stores that have more than the trusted seat.

#include <deque>

#include "disaster/later_clusters.hpp"
#include "disaster/passed_over.hpp"
#include "fakes/fake_store.hpp"
#include "history/file_store.hpp"
#include "history/store_marks.hpp"
#include "history/stored_checkpoint.hpp"
#include "scenario/salvages.hpp"

namespace keelhold::sim {
namespace {

void store_checkpoint(const Cluster& cluster, const CheckpointFile& file, StoreWriter& store) {
  const StoredCheckpoint checkpoint{1, file.manifest()};
  ASSERT_TRUE(store_manifest(cluster, checkpoint, store).is_stored());
  for (std::size_t index = 0; index < checkpoint.manifest.pieces.size(); ++index)
    ASSERT_TRUE(store_piece(checkpoint.piece(index), file.read_piece(index).value(), store).is_stored());
}

// Seat 3 has been away. Two stores hold a later checkpoint, and nothing else.
class LaterCheckpoints : public Salvages {
 protected:
  void fall_behind() {
    pay_for(30ms);
    stage().run_for(100ms);
    machines(3).cut_power();
    behind = report(0).journal_size;
    pay_for(100ms);
    order_blocks_through(report(0).executed + 3 * stage().cluster().genesis().checkpoint_blocks);
    stage().run_for(2s);
    Files& files = machines(0).incumbent()->disk().files;
    const auto file = CheckpointFile::open(files, newest_checkpoint(0).height()).value();
    cut_all_power();
    for (MemoryFiles& content : contents) {
      store_checkpoint(stage().cluster(), file, readers.emplace_back(content));
      stores.push_back({static_cast<Seat>(stores.size()), nullptr, Role::vault, &readers.back()});
    }
  }

  u64 behind = 0;
  std::array<MemoryFiles, 2> contents;
  std::deque<FileStore> readers;
  std::vector<SurvivingDisk> stores;
};

TEST_F(LaterCheckpoints, BehindAHoleAreNotPassedOverOnceTheHoleIsAccepted) {
  begin();
  fall_behind();
  std::vector<SurvivingDisk> disks = disks_of({3});
  disks.insert(disks.end(), stores.begin(), stores.end());
  const auto refused = salvage(stage().cluster(),
                               {.disks = disks,
                                .opening_keys = stage().keys.gateway_keys(),
                                .trusted = 3,
                                .keep_stores = true,
                                .accept_lost_history = true},
                               [](const SealedSegment& /*segment*/) { return Expected<>{}; });
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr("seats {0, 1} have later checkpoints"));
}

TEST_F(LaterCheckpoints, OfOneStoreAreNamedWhenASeatMustBeTrusted) {
  begin(calm_plan({.segment_bits = 12}));
  fall_behind();
  std::vector<SurvivingDisk> disks = disks_of({3}, Role::replica);
  disks.push_back(stores[0]);
  const auto refused = salvage_from(disks);
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr("seats {0} are FURTHER AHEAD"));
  EXPECT_THAT(salvage_from({stores[1]}).error().message, HasSubstr("seats {1} reach furthest"));

  const auto kept = salvage_from(disks, 0).value();
  EXPECT_TRUE(kept.stores_ahead.empty());
  const auto ahead = salvage_from(disks, 3).value().stores_ahead;
  ASSERT_EQ(ahead.size(), 1U);
  EXPECT_EQ(ahead[0].seat, 0);
  EXPECT_EQ(ahead[0].entries, kept.end_of_stores->position);
  EXPECT_GT(ahead[0].entries, behind + 30);
}

TEST_F(LaterCheckpoints, OutrankSegments) {
  begin();
  fall_behind();
  std::vector<SurvivingDisk> disks = disks_of({0, 1}, Role::vault);
  disks.push_back(stores[1]);
  const u64 size = salvage_from(disks, 1).value().end_of_stores->position;
  ASSERT_NE(size % stage().cluster().segment_entries(), 0U);
  EXPECT_THAT(salvage_from(disks).error().message,
              HasSubstr(fmt::format("seats {{1}} are FURTHER AHEAD, with {}", size)));
}

TEST_F(LaterCheckpoints, ThatAreAheadOfTheOnlyLogAreNotPassedOver) {
  begin(calm_plan({.segment_bits = 12}));
  fall_behind();
  std::vector<SurvivingDisk> disks = disks_of({3}, Role::replica);
  const Remains named = read_remains(stage().cluster(), disks).value();
  EXPECT_TRUE(ChosenDisks(stage().cluster(), named, 3, {})
                  .lack_part_of(0, read_remains(stage().cluster(), {stores[0]}).value()));
  disks.push_back(stores[0]);
  EXPECT_TRUE(salvage_from(disks, 3)) << "one store may be forged";
  disks.push_back(stores[1]);
  const auto refused = salvage_from(disks, 3);
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr("seats {0, 1} have later checkpoints"));
  contents[1].fail_reads([](ByteView /*bytes*/) { return true; });
  EXPECT_FALSE(salvage_from(disks, 3)) << "a store that cannot be read may be the second";
  disks.erase(disks.end() - 2);
  EXPECT_TRUE(salvage_from(disks, 3)) << "but alone it stops nothing";
  contents[1].repair();
  ASSERT_TRUE(salvage_from(stores, 0));
  EXPECT_GT(kept_entries().size(), behind + 30);
}

TEST_F(Salvages, ARefusalNamesTheStoreThatIsFurthestAhead) {
  begin();
  pay_for(300ms);
  stage().run_for(2s);
  machines(3).cut_power();
  pay_for(600ms);
  stage().run_for(2s);
  cut_all_power();
  const auto refusal_with = [&](std::vector<SurvivingDisk> disks, Seat store) {
    disks.push_back(disks_of({store}, Role::vault).front());
    return salvage_from(disks).error().message;
  };
  EXPECT_THAT(refusal_with(disks_of({3}), 1), HasSubstr("seats {1} are FURTHER AHEAD"));
  EXPECT_THAT(refusal_with(disks_of({3}, Role::vault), 1), HasSubstr("seats {1} claim segments"));
  EXPECT_THAT(refusal_with(disks_of({1}, Role::replica), 2), testing::Not(HasSubstr("FURTHER AHEAD")));

  std::vector<SurvivingDisk> disks = disks_of({3});
  disks.push_back(disks_of({1}, Role::vault).front());
  const auto ahead = salvage_from(disks, 3).value().stores_ahead;
  ASSERT_EQ(ahead.size(), 1U);
  EXPECT_EQ(ahead[0].seat, 1);
  const Salvaged kept = salvage_from(disks, 1).value();
  EXPECT_EQ(ahead[0].entries, kept.end_of_stores.value().position);
  EXPECT_TRUE(kept.stores_ahead.empty());
}

TEST_F(Salvages, AnEmptyStoreIsNotTrustedBesideAFullOne) {
  begin();
  pay_for(100ms);
  stage().run_for(2s);
  cut_all_power();
  MemoryFiles empty;
  std::vector<SurvivingDisk> stores = disks_of({1}, Role::vault);
  stores.push_back({0, &empty, Role::vault});
  const auto refused = salvage_from(stores, 0);
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr("seat 0 has no intact checkpoint or segment"));
  EXPECT_TRUE(salvage_from(stores, 1));
}

// Its stores hold the newest checkpoint.
class KeptStores : public Salvages {
 protected:
  void SetUp() override {
    begin();
    early.emplace(newest_checkpoint(0));
    pay_for(600ms);
    order_blocks_through(report(0).executed + 3 * stage().cluster().genesis().checkpoint_blocks);
    stage().run_for(2s);
    state.emplace(newest_checkpoint(0));
    ASSERT_GT(state->ledger().journal().sealed(), 2U);
    const auto file = CheckpointFile::open(machines(0).incumbent()->disk().files, state->height()).value();
    cut_all_power();
    for (const SurvivingDisk& disk : disks_of({0, 1, 2, 3}, Role::vault)) {
      stores.push_back({disk.seat, nullptr, Role::vault, &readers.emplace_back(*disk.files)});
      store_checkpoint(stage().cluster(), file, readers.back());
    }
  }

  void lose(SegmentNumber number, std::optional<Role> only = {}) {
    for (const SurvivingDisk& disk : disks_of({0, 1, 2, 3}, only)) {
      if (const auto name = fakes::segment_file(static_cast<MemoryFiles&>(*disk.files), number))
        ASSERT_TRUE(disk.files->remove(*name));
    }
  }

  Expected<Salvaged> accept_loss(const std::vector<SurvivingDisk>& disks, std::optional<Seat> trusted = {}) {
    return salvage(stage().cluster(),
                   {.disks = disks,
                    .opening_keys = stage().keys.gateway_keys(),
                    .trusted = trusted,
                    .keep_stores = true,
                    .accept_lost_history = true},
                   [&](const SealedSegment& segment) {
                     handed_on.insert(segment.number);
                     return Expected<>{};
                   });
  }

  void expect_same(Expected<Salvaged> found, Salvaged& whole) {
    ASSERT_TRUE(found) << found.error().message;
    EXPECT_TRUE(found->descent == whole.descent);
    EXPECT_EQ(manifest_of({}, found->ledger.snapshot()).pieces,
              manifest_of({}, whole.ledger.snapshot()).pieces);
    EXPECT_EQ(to_csv(found->left_out), to_csv(whole.left_out));
  }

  std::optional<StateMachine> early;
  std::optional<StateMachine> state;
  std::deque<FileStore> readers;
  std::vector<SurvivingDisk> stores;
  std::set<SegmentNumber> handed_on;
};

TEST_F(KeptStores, ReplicasRecoverTheSameLedgerPastAHoleInHistory) {
  const std::vector<SurvivingDisk> all = disks_and_witnesses_of({0, 1, 2, 3});
  Salvaged whole = salvage_from(all).value();
  Salvaged from_one = salvage_from(disks_of({2}), 2).value();
  lose(1);
  EXPECT_THAT(salvage_from(all).error().message, HasSubstr("--accept-lost-history"));
  expect_same(accept_loss(all), whole);
  EXPECT_THAT(accept_loss(disks_of({2})).error().message, HasSubstr("--trust-seat"));
  expect_same(accept_loss(disks_of({2}), 2), from_one);
}

TEST_F(KeptStores, ATrustedSeatCannotRewriteWhatIsProvedBehindAHole) {
  const auto forge_up_to = [&](u64 size) {
    while (early->ledger().journal().size() < size)
      mint_one(*early, early->ledger().state().counters().next_serial);
    do {
      early->execute(Block{.height = early->height() + 1}, {});
    } while (early->height() <= last_header().height || early->chain().last_checkpoint != early->height());
    EXPECT_TRUE(
        CheckpointFile::write(machines(3).incumbent()->disk().files, early->height(), early->snapshot()));
    return accept_loss(disks_of({0, 1, 2, 3}), 3);
  };
  const auto refusal = [](const Expected<Salvaged>& found) { return found ? "" : found.error().message; };
  const u64 proved = last_header().journal_size;
  EXPECT_THAT(refusal(forge_up_to(proved - 1)), HasSubstr("it ends too soon"));
  EXPECT_THAT(refusal(forge_up_to(proved)), HasSubstr("differs from what other seats agree on"));
  EXPECT_EQ(forge_up_to(4 * proved).value().descent.proved_size, 0U) << "its own segments are the hole";
}

TEST_F(KeptStores, GetTheSegmentsThatOnlyReplicasHad) {
  const SegmentNumber last = state->ledger().journal().sealed() - 1;
  MemoryFiles& disk = machines(1).incumbent()->disk().files;
  const std::string name = fakes::segment_file(machines(1).store(), last).value();
  disk.put(name, *machines(1).store().peek(name));
  lose(last, Role::vault);
  lose(1);
  ASSERT_TRUE(accept_loss(disks_of({0, 1, 2, 3})));
  EXPECT_TRUE(handed_on.contains(last));
}

TEST_F(KeptStores, RestoreTheSameLedgerPastAHoleInHistory) {
  Salvaged whole = salvage_from(stores, 0).value();
  lose(1);
  EXPECT_THAT(salvage_from(stores, 0).error().message, HasSubstr("--accept-lost-history"));
  expect_same(accept_loss(stores, 0), whole);
}

TEST_F(KeptStores, DoNotGiveUpTheCheckpointBehindAnAcceptedLossOfTheNewestSegments) {
  const Journal& journal = state->ledger().journal();
  for (SegmentNumber number = 2; number <= last_header().journal_size; ++number) lose(number);
  ASSERT_TRUE(
      readers[0].create(accepted_mark(stage().cluster().id(), journal.sealed()), bytes_of("-")).is_stored());
  const auto refused = salvage_from(stores, 0);
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr("--accept-lost-history"));
  EXPECT_EQ(accept_loss(stores, 0).value().descent.found_root(), journal.root());
}

TEST_F(KeptStores, TellALaterClusterFromAForebearThatTheGenesisFileDoesNotName) {
  const Digest origin{1};
  const Digest parent{2};
  for (const Digest& owner : {origin, parent, stage().cluster().id()})
    ASSERT_TRUE(readers[0].create(owner_mark(owner, 0), bytes_of("-")).is_stored());
  const auto is_later_than_a_founding_at = [&](u64 size) {
    Genesis genesis = stage().cluster().genesis();
    genesis.descent = Descent{.origin = origin, .parent = parent, .journal_size = size};
    return was_used_by_later_cluster(Cluster::from(genesis).value(), readers[0]).value();
  };
  EXPECT_FALSE(is_later_than_a_founding_at(state->ledger().journal().size()));
  EXPECT_TRUE(is_later_than_a_founding_at(state->ledger().journal().size() - 1));
}

}  // namespace
}  // namespace keelhold::sim
