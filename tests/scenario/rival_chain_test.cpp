// A hostile leader's door writes two chains in one run. Seat 3 is shown proof of the shorter one first, and
// must then fetch the longer. The leader votes for nothing, so each block needs every honest seat.

#include "consensus/view_change.hpp"
#include "protocol/limits.hpp"
#include "scenario/scenario.hpp"
#include "sim/held_seats.hpp"

namespace keelhold::sim {
namespace {

class RivalChains : public Scenario {
 protected:
  void SetUp() override {
    begin();
    ASSERT_TRUE(settles());
    stage().run_for(500ms);
    Process& leader = take_over(0);
    leader.hooks.send_to_peer = [&leader](PeerId peer, const PeerMessage& message) {
      if (is<Echo>(message) || is<Standing>(message)) leader.node().send_to(peer, message);
    };
  }

  // From the proposal of a chain that seats 1 and 2 hold, until its execution.
  Duration wait_for_chain_beside_rival_of(u64 rival_length, u64 length) {
    const Height height = report(1).executed + 1;
    const Tip tip = write_chain(2, length);
    const SharedSummary listing = summary_that_lists(2, tip);
    const Tip rival = write_chain(1, rival_length);
    propose(SeatBits().set(3), height + 1, rival, summary_that_lists(1, rival));
    stage().run_for(20ms);

    const Time began = stage().now();
    propose(~SeatBits(), height, tip, listing);
    EXPECT_TRUE(eventually([&] { return report(1).executed >= height; }));
    return stage().now() - began;
  }

 private:
  Tip write_chain(Seat to, u64 length) {
    LaneForger lane(replica(0).lease());
    Tip end;
    while (end.number < length) {
      const SharedBatch batch = lane.append(Epoch{}, {stage().keys.read_request(1, {ReadMember{}})});
      tell(replica(0).node(), SeatBits().set(to), OrderingMessage(batch));
      end = batch->tip();
    }
    return end;
  }

  SharedSummary summary_that_lists(Seat seat, const Tip& tip) {
    stage().run_for(100ms);
    SharedSummary summary = next_from<SharedSummary>(seat).value_or(nullptr);
    EXPECT_TRUE(summary != nullptr && lists(summary->summary, tip));
    return summary;
  }

  void propose(SeatBits to, Height height, const Tip& tip, const SharedSummary& listing) {
    const Identity& leader = replica(0).identity();
    const Cluster& cluster = stage().cluster();
    const Block block{Epoch{}, height, stage().now() - 1s, 0, 1, {tip}};
    const auto own = std::make_shared<const SignedSummary>(
        listing->summary, leader.endorse(cluster, digest_of(listing->summary)));
    const Signature signature =
        leader.endorse(cluster, digest_of(ProposedBallot{ballot_of(View{}, block)})).signature;
    tell(replica(0).node(), to, OrderingMessage(Proposal{View{}, block, {own, listing}, signature, false}));
  }
};

// The control.
TEST_F(RivalChains, AShortOneDelaysAFetchLittle) {
  EXPECT_LT(wait_for_chain_beside_rival_of(1, 13), 50ms);
}

TEST_F(RivalChains, ALongOneDelaysAFetchLittle) {
  EXPECT_LT(wait_for_chain_beside_rival_of(12, 13), 50ms);
}

TEST_F(RivalChains, TheLongestDelaysAFetchLittle) {
  EXPECT_LT(wait_for_chain_beside_rival_of(31, 32), 50ms);
}

}  // namespace
}  // namespace keelhold::sim
