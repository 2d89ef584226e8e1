#include "consensus/block_pace.hpp"

#include <gtest/gtest.h>

#include "fakes/test_cluster.hpp"

namespace keelhold {
namespace {

// At four seats an honest leader keeps 1 ms between blocks.
bool is_exceeded_at(Duration gap, Duration gap_in_ledger) {
  const fakes::TestCluster keys;
  BlockPace pace(keys.cluster());
  for (int block = 0; block < 10'000; ++block) {
    if (pace.is_exceeded_by_block(0, Time(1h + block * gap), Time(1h + block * gap_in_ledger))) return true;
  }
  return false;
}

TEST(BlockPaces, OnlyBlocksThatAreTooFastByBothClocksExceedIt) {
  EXPECT_TRUE(is_exceeded_at(800us, 800us));
  EXPECT_FALSE(is_exceeded_at(1ms, 1ms));
  EXPECT_FALSE(is_exceeded_at(100us, 1ms));
  EXPECT_FALSE(is_exceeded_at(1ms, 0ms));
}

}  // namespace
}  // namespace keelhold
