// `recover` and stores that have more than the trusted seat.

#include <deque>

#include "disaster/passed_over.hpp"
#include "history/file_store.hpp"
#include "history/stored_checkpoint.hpp"
#include "scenario/salvages.hpp"

namespace keelhold::sim {
namespace {

TEST_F(Salvages, StoredCheckpointsThatAreAheadOfTheOnlyLogAreNotPassedOver) {
  begin(calm_plan({.segment_bits = 12}));
  pay_for(30ms);
  stage().run_for(100ms);
  machines(3).cut_power();
  const u64 behind = report(0).journal_size;
  pay_for(100ms);
  order_blocks_through(report(0).executed + 3 * stage().cluster().genesis().checkpoint_blocks);
  stage().run_for(2s);
  Files& files = machines(0).incumbent()->disk().files;
  const auto file = CheckpointFile::open(files, newest_checkpoint(0).height()).value();
  cut_all_power();

  const StoredCheckpoint checkpoint{1, file.manifest()};
  std::array<MemoryFiles, 2> contents;
  std::deque<FileStore> readers(contents.begin(), contents.end());
  std::vector<SurvivingDisk> stores;
  for (FileStore& store : readers) {
    ASSERT_TRUE(store_manifest(stage().cluster(), checkpoint, store).is_stored());
    for (std::size_t index = 0; index < checkpoint.manifest.pieces.size(); ++index)
      ASSERT_TRUE(store_piece(checkpoint.piece(index), file.read_piece(index).value(), store).is_stored());
    stores.push_back({static_cast<Seat>(stores.size()), nullptr, Role::vault, &store});
  }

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

}  // namespace
}  // namespace keelhold::sim
