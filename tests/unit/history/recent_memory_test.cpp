#include <gtest/gtest.h>

#include "history/recent_entries.hpp"

namespace keelhold {
namespace {

TEST(RecentMemory, SealedSegmentsTakeAtMostAThirdOfAReplicas) {
  constexpr std::size_t replica_bytes = 1'500'000'000;
  // The largest segment, with the longest texts. All four share these bytes, so that the test needs fewer.
  const auto entries = std::make_shared<const Bytes>(200'000'000);
  RecentEntries recent(u64{1} << 18, 1);
  for (SegmentNumber number = 0; number < 4; ++number) {
    recent.on_sealed(
        {.number = number, .entries = entries, .tree = std::make_shared<MerkleTree>(), .offsets = {0}});
  }
  const auto kept = static_cast<std::size_t>(entries.use_count() - 1);
  ASSERT_GT(kept, 0U);
  EXPECT_LE(kept * entries->size(), replica_bytes / 3);
}

}  // namespace
}  // namespace keelhold
