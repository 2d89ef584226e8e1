#include "consensus/lane_window.hpp"

#include <gtest/gtest.h>

namespace keelhold {
namespace {

std::size_t window_at(std::size_t bytes_per_ms, Duration quorum_delay) {
  LaneWindow window;
  for (Time now; now < Time(30s); now += 10ms) window.on_executed(10 * bytes_per_ms, quorum_delay, now);
  return window.bytes(quorum_delay);
}

TEST(LaneWindow, IsTheRateTimesTheDelayWithinTheCredit) {
  EXPECT_NEAR(window_at(3000, 50ms), 3000 * (200 + 6 * 50 + 10), 1000);
  EXPECT_EQ(window_at(100, 50ms), 512 * kib);
  EXPECT_EQ(window_at(50'000, 2ms), 1 * mib);
  EXPECT_EQ(window_at(50'000, 30ms), 2'400'000U);
  EXPECT_EQ(window_at(50'000, 1s), 4 * mib);
}

}  // namespace
}  // namespace keelhold
