// Two hostile seats of seven pass the lead to each other. One honest clock is ahead, within the permitted
// skew, so they can date a handover before the last.

#include "scenario/relays.hpp"

namespace keelhold::sim {
namespace {

class LeadersInRelayByTwoClocks : public Relays {
 protected:
  void SetUp() override { begin_relay(1500ms); }
};

// The control.
TEST_P(LeadersInRelayByTwoClocks, OneThatCensorsAndKeepsTheLeadIsDeposed) {
  expect_a_payment(false);
  EXPECT_GT(report(2).view_changes, 0U);
}

TEST_P(LeadersInRelayByTwoClocks, TwoThatHandOverInTurnCannotCensor) {
  EXPECT_LT(in_seconds(expect_a_payment(true)), in_seconds(longest_delay(2)));
  ASSERT_GE(handover_dates.size(), GetParam() == 2 ? 4U : 2U) << "the attack never got going";
  EXPECT_GT(handover_dates[0] - handover_dates[1], 1s) << "it never used the second clock";
}

INSTANTIATE_TEST_SUITE_P(Versions, LeadersInRelayByTwoClocks, testing::Values(2, 3));

}  // namespace
}  // namespace keelhold::sim
