// The setting itself: its floor is one, and its attackers bite.

#include <gtest/gtest.h>

#include "national/run.hpp"

namespace keelhold::sim::national {
namespace {

TEST(NationalSetting, RequestsTakeALittleLongerThanTheirFloor) {
  const Outcome outcome = run({.length = 1s});
  EXPECT_EQ(outcome.failure, std::nullopt);
  EXPECT_EQ(outcome.unanswered, 0U);
  EXPECT_GT(outcome.latencies.p50, outcome.floor.p50);
  EXPECT_LT(outcome.latencies.p50, outcome.floor.p50 * 3 / 2);
}

TEST(NationalSetting, ALeaderThatIsFarTooSlowCountsAsHostileAndDeposed) {
  const Outcome outcome = run({.length = 2s, .hostile = {0, 4}, .attack = Attack::slow, .hold = 200ms});
  EXPECT_EQ(outcome.hostile_deposed, 1U);
  EXPECT_EQ(outcome.honest_deposed, 0U);
}

}  // namespace
}  // namespace keelhold::sim::national
