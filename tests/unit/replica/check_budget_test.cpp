#include "replica/check_budget.hpp"

#include <gtest/gtest.h>

#include "fakes/test_cluster.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

TEST(CheckBudget, AFloodOfAccusationsIsCutShortAndSilencesNobodyElse) {
  const fakes::TestCluster keys;
  CheckBudget budget(keys.cluster());
  const auto accusation = CheckBudget::account_for(Equivocation{}, false);
  u64 checks = 0;
  Time now(1h);
  for (; now < Time(1h + 10s); now += 100us) {
    if (!budget.allows(1, accusation, now)) continue;
    budget.charge(1, accusation, 1, now);
    ++checks;
  }
  EXPECT_LT(checks, 300U);
  EXPECT_TRUE(budget.allows(2, accusation, now));
  EXPECT_TRUE(budget.allows(1, CheckBudget::account_for(Prepare{}, false), now - 1s));
}

TEST(CheckBudget, ASeatMayAccuseAllFaultySeatsOfTheLargestClusterAtOnce) {
  const fakes::TestCluster keys;
  CheckBudget budget(keys.cluster());
  const auto accusation = CheckBudget::account_for(Equivocation{}, false);
  const Time now(1h);
  // Two votes, and a lease for each.
  budget.charge(1, accusation, 4 * (limits::seats / 3), now);
  EXPECT_TRUE(budget.allows(1, accusation, now));
}

// A faulty seat can have an honest one pass on any number of accusations.
TEST(CheckBudget, AccusationsDoNotCrowdOutTheVotesThatASeatShows) {
  const fakes::TestCluster keys;
  CheckBudget budget(keys.cluster());
  const Time now(1h);
  budget.charge(1, CheckBudget::account_for(Equivocation{}, false), 10'000, now);
  EXPECT_TRUE(budget.allows(1, CheckBudget::account_for(SignedBallot{}, false), now));
}

}  // namespace
}  // namespace keelhold
