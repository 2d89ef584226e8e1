// What storing a new segment costs the seats, and when.

#include "unit/vault/history_world.hpp"

namespace keelhold::history_test {
namespace {

struct NewSegments : HistoryWorld {
  NewSegments() : HistoryWorld(15) {}

  bool is_stored(Seat seat) const { return fakes::segment_file(stores[seat], 0).has_value(); }
};

TEST_F(NewSegments, TheSeatsStoreOneInTurn) {
  start_vaults();
  scheduler.run_for(2s);
  grow_to_segments(1);
  for (Seat seat = 0; seat < seats; ++seat) {
    ASSERT_TRUE(scheduler.run_until([&] { return is_stored(seat); }, 500ms));
    scheduler.run_for(50ms);
    EXPECT_TRUE(seat + 1 == seats || !is_stored(seat + 1)) << seat;
  }
}

TEST_F(NewSegments, AVaultWhoseOwnReplicaLiesTakesItFromAnotherAtOnce) {
  u64 lies = 0;
  replicas[0]->tamper = falsify(lies);
  start_vault(0);
  grow_to_segments(1);
  EXPECT_TRUE(vault_fills(0, 1s));
  EXPECT_GT(lies, 0U);
  expect_whole(stores[0], {0, 1});
}

}  // namespace
}  // namespace keelhold::history_test
