#include <gtest/gtest.h>

#include "fakes/fake_runtime.hpp"
#include "fakes/test_cluster.hpp"
#include "history/neighbours.hpp"

namespace keelhold {
namespace {

TEST(HeldElsewhere, CountsOnlyWhatOtherSeatsHaveVerifiedWithoutAGap) {
  const fakes::TestCluster keys;
  fakes::Scheduler scheduler;
  fakes::FakeRuntime runtime(scheduler);
  Neighbours neighbours(keys.cluster(), runtime);
  PeerId peer = 0;
  const auto claim = [&](Seat seat, SegmentRange range, SegmentNumber held_below) {
    neighbours.on_up(++peer, keys.identity(seat, Role::vault).lease);
    neighbours.on_standing(peer, VaultStanding{range, held_below, range});
    return neighbours.held_elsewhere_below(0, 2);
  };
  EXPECT_EQ(claim(0, {0, 20}, 20), 0U);
  EXPECT_EQ(claim(1, {0, 20}, 20), 0U);
  EXPECT_EQ(claim(2, {10, 20}, 15), 0U);
  EXPECT_EQ(claim(2, {0, 10}, 9), 9U);
  EXPECT_EQ(claim(2, {0, 10}, 10), 15U);
  scheduler.run_for(keys.cluster().genesis().max_lease);
  EXPECT_EQ(neighbours.held_elsewhere_below(0, 2), 0U);
}

}  // namespace
}  // namespace keelhold
