#include "base/wait_histogram.hpp"

#include <gtest/gtest.h>

namespace keelhold {
namespace {

TEST(WaitHistogram, TheSlowestPercentLiesInItsBucket) {
  WaitHistogram waits;
  EXPECT_FALSE(waits.percentile(0.99));
  for (int count = 0; count < 980; ++count) waits.add(4ms);
  for (int count = 0; count < 20; ++count) waits.add(200ms);
  EXPECT_EQ(waits.percentile(0.99), 200ms);
  EXPECT_LE(waits.percentile(0.5), 5ms);
  EXPECT_GT(waits.percentile(0.5), 3ms);
}

TEST(WaitHistogram, SinceLeavesOutWhatCameBefore) {
  WaitHistogram waits;
  waits.add(1h);
  const WaitHistogram earlier = waits;
  waits.add(1ms);
  EXPECT_EQ(earlier.percentile(1), WaitHistogram::bounds.back());
  EXPECT_EQ(waits.since(earlier).percentile(1), 1ms);
  EXPECT_FALSE(earlier.since(waits).percentile(1));
}

TEST(WaitHistogram, AnyCountsGiveAWaitWithinTheBounds) {
  for (const std::size_t size : {1, 21, 5000}) {
    const WaitHistogram lie{std::vector<u64>(size, ~u64{0}), ~u64{0}};
    EXPECT_GE(lie.percentile(0.99), 0ms);
    EXPECT_LE(lie.percentile(0.99), WaitHistogram::bounds.back());
  }
}

}  // namespace
}  // namespace keelhold
