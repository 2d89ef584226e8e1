#include <gtest/gtest.h>

#include "disaster/holes.hpp"

namespace keelhold {
namespace {

TEST(Holes, AreWhatNoSurvivorLists) {
  Remains remains;
  EXPECT_EQ(unlisted_segments(remains, 0), std::vector<Hole>{});
  for (const SegmentRange range : {SegmentRange{5, 7}, {1, 4}, {2, 3}, {9, 12}, {14, 15}})
    remains.segments.push_back({range, {}});
  EXPECT_EQ(unlisted_segments(remains, 8), (std::vector<Hole>{{0, 0}, {4, 4}, {7, 7}}));
  EXPECT_EQ(unlisted_segments(remains, 12), (std::vector<Hole>{{0, 0}, {4, 4}, {7, 8}}));
}

TEST(Holes, AreJoinedWhereTheyTouch) {
  EXPECT_EQ(joined({{1, 4}, {9, 9}}, {{2, 3}, {5, 5}, {7, 7}}), (std::vector<Hole>{{1, 5}, {7, 7}, {9, 9}}));
}

}  // namespace
}  // namespace keelhold
