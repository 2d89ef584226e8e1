// More holds fall due than one block ends.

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
  EXPECT_EQ(report(0).journal_size, before + 2 * holds);
}

TEST_F(QuietCluster, CountsNoDueHoldInAVerdictOrABalance) {
  constexpr u64 each = limits::default_quota;
  static_assert(2 * each > limits::expiries_per_block);
  for (const bool pays : {true, false}) {
    begin(calm_plan(
        {.opening = {.accounts = 2, .gateways = 2, .institutions = 2, .balance = each}, .segment_bits = 12}));
    // Member 0's come last.
    for (const AccountId payer : {1, 0}) {
      const u64 before = report(0).journal_size;
      const PlaceHold hold{.transfer = {payer, 1 - payer, 1}, .timeout_seconds = 10};
      for (u64 placed = 0; placed < each; placed += 200)
        world().members[payer]->call({std::vector<CallOperation>(200, hold)});
      ASSERT_TRUE(eventually([&] { return report(0).journal_size == before + each; }));
    }
    stage().run_for(11s);
    ASSERT_EQ(report(0).journal_size, 2 * each) << "no block has ended any";
    pays ? member().call({{MakeTransfer{0, 1, each}}}) : member().read(0);
    const Time asked = stage().now();
    stage().run_for(2s);
    EXPECT_TRUE(member().is_answered(asked));
    EXPECT_EQ(report(0).journal_size, 4 * each + (pays ? 1 : 0));
    EXPECT_TRUE(settles());
  }
}

}  // namespace
}  // namespace keelhold::sim
