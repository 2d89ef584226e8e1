#include "net/repeat_callers.hpp"

#include <gtest/gtest.h>

namespace keelhold {
namespace {

class Repeats : public testing::Test {
 protected:
  static constexpr u32 churning = 0x0a000001;
  static constexpr u32 other = 0x0a000002;

  // Each caller leaves at once.
  int excess_of_churn(int calls, Duration gap) {
    int excess = 0;
    for (int call = 0; call < calls; ++call, now += gap) {
      excess += callers.is_excess(churning, now) ? 1 : 0;
      callers.on_left(churning, now);
    }
    return excess;
  }

  int excess_of_crowd(u32 ip, int calls) {
    int excess = 0;
    while (calls-- > 0) excess += callers.is_excess(ip, now) ? 1 : 0;
    return excess;
  }

  RepeatCallers callers;
  Time now = Time() + 1h;
};

TEST_F(Repeats, AreAffordableAtThePaceOfCommands) {
  EXPECT_EQ(excess_of_churn(100, 0ms), 0);
  now += 5s;
  EXPECT_EQ(excess_of_churn(10'000, 50ms), 0);
}

TEST_F(Repeats, AreNearlyAllExcessInAStorm) {
  EXPECT_NEAR(excess_of_churn(10'000, 1ms), 10'000 - 100 - 200, 3);
}

TEST_F(Repeats, LeaveFirstCallsAloneAlsoAtTheirOwnAddress) {
  excess_of_churn(1000, 0ms);
  EXPECT_EQ(excess_of_crowd(other, 10'000), 0);
  EXPECT_EQ(excess_of_crowd(churning, 10'000), 1);
}

TEST_F(Repeats, AreForgottenAfterAMinute) {
  for (int count = 0; count < 1000; ++count) callers.on_left(churning, now);
  now += 1min;
  EXPECT_EQ(excess_of_crowd(churning, 1000), 0);
}

TEST_F(Repeats, AreRememberedForOnlySoManyAddresses) {
  excess_of_churn(1000, 0ms);
  for (u32 ip = 1; ip <= 65'536; ++ip) callers.on_left(ip, now);
  EXPECT_EQ(excess_of_crowd(churning, 1), 0);
  EXPECT_EQ(excess_of_crowd(1, 1), 1);
}

}  // namespace
}  // namespace keelhold
