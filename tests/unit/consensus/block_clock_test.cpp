#include "consensus/block_clock.hpp"

#include <gtest/gtest.h>

#include "fakes/test_cluster.hpp"

namespace keelhold {
namespace {

// At seat 0 of four, whose clock is the latest of the honest ones. Seat 3 is faulty.
struct BlockDates : testing::Test {
  static constexpr Time now{1h};

  fakes::TestCluster keys;
  BlockClock clock{keys.cluster()};
};

TEST_F(BlockDates, LieBetweenHonestClocksAndFPlusOneOfThoseHaveReachedThem) {
  clock.on_reading(1, now - 1s, now);
  clock.on_reading(2, now - 3s, now);
  for (const Time lie : {Time::min(), now - 4s, now - 2s, now, Time::max()}) {
    clock.on_reading(3, lie, now);
    EXPECT_GE(clock.date(now), now - 3s);
    EXPECT_LE(clock.date(now + 1ms), now - 1s + 1ms);
  }
}

TEST_F(BlockDates, AreNotMadeTooOldByALiarWhileAnHonestSeatIsUnheard) {
  clock.on_reading(1, now - 1s, now);
  clock.on_reading(3, now - 1min, now);
  EXPECT_EQ(clock.date(now), now - 1s);
}

TEST_F(BlockDates, KeepUpBetweenTwoSummaries) {
  for (const Seat seat : {1, 2, 3}) clock.on_reading(seat, now, now);
  EXPECT_GT(clock.date(now + 40ms), now + 35ms);
  EXPECT_LE(clock.date(now + 40ms), now + 40ms);
}

}  // namespace
}  // namespace keelhold
