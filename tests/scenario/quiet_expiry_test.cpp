// More holds fall due than one block ends.

#include "fakes/known_bug.hpp"
#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

using QuietCluster = Scenario;

TEST_F(QuietCluster, EndsAllTheHoldsThatAreDue) {
  constexpr u64 calls = 50;
  constexpr u64 holds_per_call = 200;
  constexpr u64 holds = calls * holds_per_call;
  begin(calm_plan(
      {.opening = {.accounts = 4, .gateways = 2, .institutions = 2, .balance = holds}, .segment_bits = 12}));
  const u64 before = report(0).journal_size;
  const PlaceHold hold{.transfer = {.debit = 0, .credit = 1, .amount = 1}, .timeout_seconds = 30};
  for (u64 call = 0; call < calls; ++call) member().call({std::vector<CallOperation>(holds_per_call, hold)});
  ASSERT_TRUE(eventually([&] { return report(0).journal_size == before + holds; }, 20s));
  stage().run_for(31s);
  member().read(0);
  stage().run_for(5s);
  ASSERT_GT(report(0).journal_size, before + holds) << "the first have expired";
  const KnownBug known("W742");
  EXPECT_EQ(report(0).journal_size, before + 2 * holds);
}

}  // namespace
}  // namespace keelhold::sim
