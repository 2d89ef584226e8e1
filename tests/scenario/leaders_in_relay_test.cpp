// Two hostile seats of seven pass the lead to each other by handovers, and order nothing else.

#include "scenario/relays.hpp"

namespace keelhold::sim {
namespace {

class LeadersInRelay : public Relays {
 protected:
  void SetUp() override { begin_relay(0s); }
};

// The control.
TEST_P(LeadersInRelay, OneThatCensorsAndKeepsTheLeadIsDeposed) {
  expect_a_payment(false);
  EXPECT_GT(report(2).view_changes, 0U);
}

TEST_P(LeadersInRelay, TwoThatHandOverInTurnCannotCensor) {
  EXPECT_LT(in_seconds(expect_a_payment(true)), in_seconds(longest_delay(2)));
  EXPECT_GT(report(2).epoch, Epoch{GetParam() == 2 ? 4U : 2U}) << "the attack never got going";
}

// The backstop alone would leave them seven times 250 ms.
TEST_P(LeadersInRelay, TheyGainNoFreshGraceByHandingOver) {
  EXPECT_LT(in_seconds(expect_a_payment(true)), 0.5);
}

INSTANTIATE_TEST_SUITE_P(Versions, LeadersInRelay, testing::Values(2, 3));

}  // namespace
}  // namespace keelhold::sim
