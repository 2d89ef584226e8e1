// A proposal's proof is checked on the thread that votes, and a hostile leader can repeat one at will.

#include "consensus/view_change.hpp"
#include "scenario/scenario.hpp"
#include "sim/cheap_signature.hpp"
#include "sim/held_seats.hpp"

namespace keelhold::sim {
namespace {

using RepeatedProposals = Scenario;

TEST_F(RepeatedProposals, WithForgedProofsCostFewChecks) {
  constexpr Seat seats = 7;
  constexpr u64 repeats = 1000;
  begin(seats);
  ASSERT_TRUE(settles());
  Process& leader = take_over(0);
  const Tip tip{{0, 1}, {1000, 1}, 1, Digest{1}};
  Proposal proposal{View{}, {Epoch{}, report(1).executed + 20, stage().now(), 0, 1, {tip}}};
  proposal.signature =
      leader.identity().endorse(stage().cluster(), digest_of(ballot_of(View{}, proposal.block))).signature;
  const Summary summary{Epoch{}, 1, stage().now(), {{tip.lane, tip.run, 1, {tip.digest}}}};
  for (Seat seat = 0; seat < seats; ++seat) {
    proposal.summaries.push_back(
        std::make_shared<const SignedSummary>(summary, Endorsement{replica(seat).lease(), {}}));
  }

  const u64 before = signatures_checked();
  for (u64 count = 0; count < repeats; ++count, stage().run_for(100us))
    tell(leader.node(), SeatBits().set(1), OrderingMessage(proposal));
  EXPECT_LT(signatures_checked() - before, repeats / 2);
  EXPECT_TRUE(settles());
}

}  // namespace
}  // namespace keelhold::sim
