// A journal with `recovery` entries, after which a position is no longer an index.

#include "unit/vault/history_world.hpp"

namespace keelhold::history_test {
namespace {

using RecoveredHistory = HistoryWorld;

TEST_F(RecoveredHistory, IsServedAcrossItsLeapsAlsoFromARefilledStore) {
  start_vaults();
  for (const u64 index : {segment_entries - 1, 3 * segment_entries, (5 * segment_entries) + 7}) {
    grow_to(index);
    execute([](ClearingLedger& clearing) { clearing.skip_lost_numbers({}, fakes::start_of_time); });
    ASSERT_EQ(entries[index].entry.type(), EntryType::recovery);
    execute(call(0, {MakeTransfer{0, 1, 1}}));
  }
  grow_to((8 * segment_entries) + 5);
  scheduler.run_for(2s);
  ASSERT_EQ(replicas[0]->archive.report().safe_below, sealed());
  expect_all_answers(0);

  destroy_vault(0);
  start_vault(0);
  ASSERT_TRUE(vault_fills(0));
  expect_whole(stores[0], {0, sealed()});
  for (Seat seat = 1; seat < seats; ++seat) destroy_vault(seat);
  expect_all_answers(0);
}

}  // namespace
}  // namespace keelhold::history_test
