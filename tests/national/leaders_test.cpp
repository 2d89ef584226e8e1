// Between distant sites, honest leaders stay, and slow ones gain little.

#include <gtest/gtest.h>

#include "fakes/known_bug.hpp"
#include "national/run.hpp"

namespace keelhold::sim::national {
namespace {

void expect_a_steady_leader(const Setting& setting) {
  const Outcome outcome = run(setting);
  EXPECT_EQ(outcome.failure, std::nullopt);
  EXPECT_EQ(outcome.unanswered, 0U);
  EXPECT_EQ(outcome.honest_deposed, 0U);
}

TEST(NationalLeaders, OneStaysThroughHeavyStallsAndLossBesideSeatsThatComplain) {
  expect_a_steady_leader({.length = 8s,
                          .stall_gap = 1500ms,
                          .lost_per_mille = 10,
                          .hostile = {1, 2},
                          .attack = Attack::complain});
}

TEST(NationalLeaders, OneOnABusyHostStaysBesideSeatsThatComplain) {
  expect_a_steady_leader({.length = 4s, .busy = {0, 3}, .hostile = {1, 2}, .attack = Attack::complain});
}

TEST(NationalLeaders, OneStaysThoughLanesAreHiddenFromIt) {
  expect_a_steady_leader({.length = 4s, .hostile = {1, 2}, .attack = Attack::hide});
}

TEST(NationalLeaders, OneStaysThoughSummariesAreTakenBack) {
  expect_a_steady_leader({.first_site = 3, .length = 4s, .hostile = {2, 3}, .attack = Attack::withdraw});
}

// It is 30 ms from two followers, whose quorum the hostile seats bring within 20 ms.
TEST(NationalLeaders, SoDoesOneAtTheFurthestSiteThoughLanesAreHiddenFromIt) {
  const Outcome outcome = run({.first_site = 3, .length = 4s, .hostile = {2, 3}, .attack = Attack::hide});
  EXPECT_EQ(outcome.unanswered, 0U);
  EXPECT_LE(outcome.honest_deposed, 1U);
  const KnownBug known("S1380");
  EXPECT_EQ(outcome.honest_deposed, 0U);
}

TEST(NationalLeaders, OneThatIsAlways50MillisecondsLateIsDeposed) {
  const Outcome outcome =
      run({.first_site = 2, .length = 2s, .hostile = {0, 4}, .attack = Attack::slow, .hold = 50ms});
  EXPECT_EQ(outcome.hostile_deposed, 1U);
}

}  // namespace
}  // namespace keelhold::sim::national
