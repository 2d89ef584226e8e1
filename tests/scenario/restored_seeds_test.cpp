// Seeds of `keelhold-sim --restores` that have failed. A change to the protocol can give a seed another run.

#include <gtest/gtest.h>

#include "fakes/known_bug.hpp"
#include "sim/run.hpp"

namespace keelhold::sim {
namespace {

TEST(SoakRestoredSeeds, AnAlarmNamesRecoverWhenOnlyOneSeatIsInTheLatestEpoch) {
  const RunResult result = run_restores(1781, Verbosity::quiet);
  const KnownBug known("R1231", KnownBug::Saying{"no alarm names a step"});
  EXPECT_EQ(result.failure, std::nullopt);
}

}  // namespace
}  // namespace keelhold::sim
