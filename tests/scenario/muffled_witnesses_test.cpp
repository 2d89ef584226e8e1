// A two-faced leader tries to spend its followers' budgets for checks, so that the votes which they show each
// other are dropped.

#include "consensus/cut.hpp"
#include "consensus/view_change.hpp"
#include "scenario/scenario.hpp"
#include "sim/agreed_time.hpp"

namespace keelhold::sim {
namespace {

// The attacker has the leader's replica process, and nothing else.
//
// A decoy is an empty block, the same for all, that follows a falsely signed vote for another. A follower
// that shows its peers the real vote makes each of them check the false one, which is charged to that
// follower.
class MuffledWitnesses : public Scenario {
 protected:
  void SetUp() override {
    const Opening opening{.accounts = 4, .gateways = 2, .institutions = 2, .balance = 1000};
    begin(calm_plan({.opening = opening, .checkpoint_blocks = 4096}));
    ASSERT_TRUE(settles());
    // One hop is quicker than two, so no follower adopts a decoy before it is proposed.
    stage().network.weather = {.shortest_delay = 300us, .longest_delay = 500us};
    stage().run_for(1s);
    leader_ = &take_over(0);
    leader_->hooks.send_to_peer = [this](PeerId peer, const PeerMessage& message) {
      if (!std::holds_alternative<OrderingMessage>(message) && !is<Equivocation>(message))
        leader_->node().send_to(peer, message);
    };
    leader_->hooks.from_peer = [this](PeerId /*from*/, PeerMessage& message) {
      if (const auto* summary = as<SharedSummary>(message))
        newest_[(*summary)->endorsement.seat()] = *summary;
      return !is<SignedBallot>(message) && !is<Prepare>(message);
    };
    stage().run_for(300ms);
    idle_ = newest_certificate();
    top_ = report(1).executed;
  }

  // One check costs 4 ms of the budget, so that is the beat.
  void expect_a_payment(bool deceives) {
    announce_decoy();
    stage().run_for(1ms);
    for (int count = 0; count < 501; ++count, stage().run_for(1ms)) {
      propose_decoy();
      announce_decoy();
    }
    const Height before = report(1).executed;
    const Time end = stage().now() + 20s;
    pay();
    for (u64 round = 0; stage().now() < end && !stage().failure() && !member().is_answered(never);
         ++round, stage().run_for(4ms)) {
      if (report(1).view != View{}) continue;
      propose_decoy();
      if (deceives) deceive(2 + round % 2);
      announce_decoy();
    }
    EXPECT_TRUE(member().is_answered(never))
        << "after 20 s and " << report(1).executed.value - before.value << " empty blocks, the view is "
        << report(1).view.value << ", and seat 1 holds " << report(1).evidence.size() << " proofs";
  }

 private:
  Summaries newest_certificate() { return {newest_.at(1), newest_.at(2), newest_.at(3)}; }

  void tell(Seat seat, OrderingMessage message) {
    for (const PeerId peer : leader_->node().peers()) {
      const FakeNode* to = leader_->node().peer(peer);
      if (to != nullptr && to->lease().terms.seat == seat && to->lease().terms.role == Role::replica)
        leader_->node().send_to(peer, message);
    }
  }

  Proposal proposal_of(const Summaries& certificate, Seat deputy) {
    const Cluster& cluster = stage().cluster();
    const Block block{Epoch{}, top_,   agreed_time(cluster, certificate),
                      0,       deputy, certified_tips(cluster, certificate)};
    return {View{}, block, certificate,
            cluster.sign(leader_->identity().key, digest_of(ballot_of(View{}, block)))};
  }

  void announce_decoy() {
    for (Seat seat = 1; seat < 4; ++seat) tell(seat, Prepare{Ballot{Epoch{}, View{}, top_ + 1, {1}}});
  }

  void propose_decoy() {
    ++top_;
    for (Seat seat = 1; seat < 4; ++seat) tell(seat, proposal_of(idle_, 1));
  }

  // One follower is shown all that is certified. The other two are shown nothing new, and decide that.
  void deceive(Seat deceived) {
    ++top_;
    const Proposal real = proposal_of(idle_, 1);
    const Proposal other = proposal_of(newest_certificate(), 2);
    tell(deceived, Prepare{ballot_of(View{}, other.block)});
    for (Seat seat = 1; seat < 4; ++seat) {
      tell(seat, seat == deceived ? other : real);
      tell(seat, Commit{ballot_of(View{}, real.block)});
    }
  }

  Process* leader_ = nullptr;
  std::map<Seat, SharedSummary> newest_;
  Summaries idle_;
  Height top_;
};

// The control.
TEST_F(MuffledWitnesses, ALeaderThatOnlyProposesDecoysIsDeposed) {
  expect_a_payment(false);
  EXPECT_GT(report(1).view, View{});
}

TEST_F(MuffledWitnesses, ALeaderThatDeceivesBetweenDecoysCannotCensor) {
  expect_a_payment(true);
}

}  // namespace
}  // namespace keelhold::sim
