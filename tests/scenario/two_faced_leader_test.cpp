// A leader that shows its followers different blocks, and hides the proof, must not keep requests waiting.

#include "consensus/cut.hpp"
#include "consensus/view_change.hpp"
#include "scenario/longest_delay.hpp"
#include "scenario/scenario.hpp"
#include "sim/agreed_time.hpp"

namespace keelhold::sim {
namespace {

// Seat 0 leads. At each height it shows one follower another block than the other two. Only the block of
// those two can be decided, and only when the leader sends its own commit vote.
class TwoFacedLeaders : public Scenario {
 protected:
  void SetUp() override {
    const Opening opening{.accounts = 4, .gateways = 2, .institutions = 2, .balance = 1000};
    begin(calm_plan({.opening = opening, .checkpoint_blocks = 4096}));
    ASSERT_TRUE(settles());
    stage().run_for(1s);
    leader_ = &take_over(0);
    leader_->hooks.send_to_peer = [this](PeerId peer, const PeerMessage& message) {
      if (!std::holds_alternative<OrderingMessage>(message) && !is<Equivocation>(message))
        leader_->node().send_to(peer, message);
    };
    leader_->hooks.from_peer = [this](PeerId from, PeerMessage& message) {
      if (const auto* summary = as<SharedSummary>(message))
        newest_[(*summary)->endorsement.seat()] = *summary;
      if (const auto* attestation = as<Attestation>(message); attestation && leader_->node().peer(from))
        executed_[leader_->node().peer(from)->lease().terms.seat] = attestation->header.height;
      is_reminded_ = is_reminded_ || is<Reminder>(message);
      return !is<SignedBallot>(message);  // or the captured logic would report itself to its warden
    };
    stage().run_for(300ms);
    idle_ = newest_certificate();
    top_ = committed_ = report(1).executed;
  }

  // It needs only the leader's own key. The follower keeps this vote, and so not the one in the proposal.
  void hide_behind_votes_of_a_later_view() { votes_ahead_ = true; }

  // The same, with a first copy of the very same vote, whose signature is false.
  void hide_behind_false_signatures() { signs_falsely_ = true; }

  // It needs the seat's warden, or the key of the seat's successor. A replica keeps one proof for each seat.
  void hide_behind_proof_against_a_later_incarnation() {
    const Identity decoy = stage().keys.identity(0, Role::replica, Incarnation{1000}, stage().now());
    const auto vote = [&](u8 block) {
      const Ballot ballot{.block = {block}};
      return SignedBallot{ballot, decoy.endorse(stage().cluster(), digest_of(ballot))};
    };
    leader_->node().send(leader_->node().peers(), Equivocation{vote(1), vote(2)});
    stage().run_for(10ms);
  }

  // No attacker can do this. It stands for a way to hide the proof that nobody has found yet.
  void hide_perfectly() {
    drop([](Seat, Seat, const PeerMessage& message) {
      return is<SignedBallot>(message) || is<Equivocation>(message);
    });
  }

  // It censors a payment for this long, and then orders it. Returns the payment's wait.
  Duration hold_a_payment_for(Duration hold) {
    const auto is_answered = [&] { return member().is_answered(never); };
    const Time began = stage().now();
    pay();
    censor_until(is_answered, hold);
    if (report(1).view == View{}) {
      propose(0, newest_certificate());
      commit_through(top_);
    }
    EXPECT_TRUE(eventually(is_answered));
    return stage().now() - began;
  }

  // Each follower in turn is shown all that is certified. The other two are shown nothing new, and decide
  // that.
  void censor_until(const std::function<bool()>& done, Duration limit) {
    Time due;
    for (const Time end = stage().now() + limit; stage().now() < end && !done(); stage().run_for(200us)) {
      if (!has_executed_all() || (stage().now() < due && !is_reminded_) || report(1).view != View{}) continue;
      due = stage().now() + 40ms;
      is_reminded_ = false;
      const Height earlier = top_;
      for (Seat deceived = 1; deceived < 4; ++deceived) propose(deceived, idle_);
      commit_through(earlier);
    }
  }

  // Every block is complete and on time, but seat 3 cannot vote for it. The leader votes when it must.
  void dawdle_until(const std::function<bool()>& done) {
    Time due = never;
    for (const Time end = stage().now() + 5s; stage().now() < end && !done(); stage().run_for(200us)) {
      if (report(1).view != View{}) continue;
      if (const Tips tips = certified_tips(stage().cluster(), newest_certificate());
          advances(tips, proposed_)) {
        raise_tips(proposed_, tips);
        propose(3, newest_certificate());
        due = std::min(due, stage().now() + 150ms);
      }
      if (stage().now() < due) continue;
      due = never;
      commit_through(top_);
    }
  }

  void expect_a_payment_in_spite_of_censorship() {
    const auto is_answered = [&] { return member().is_answered(never); };
    const Height before = report(1).executed;
    const Time began = stage().now();
    pay();
    censor_until(is_answered, 60s);
    EXPECT_TRUE(is_answered()) << "after 60 s and " << report(1).executed.value - before.value
                               << " empty blocks, the view is " << report(1).view.value
                               << ", and seat 1 holds " << report(1).evidence.size() << " proofs";
    // Its debt alone would depose the leader too, but only after seconds.
    EXPECT_LT(stage().now() - began, longest_delay(1));
  }

  // The bound is about 7 ms, and the allowance one stall of 110 ms.
  void expect_prompt_payments_in_spite_of_dawdling() {
    int late = 0;
    for (int count = 0; count < 40; ++count) {
      const Time began = stage().now();
      pay();
      dawdle_until([&] { return member().is_answered(never); });
      late += stage().now() - began > 100ms ? 1 : 0;
    }
    EXPECT_LE(late, 2) << "of 40 payments took more than 100 ms, and the view is " << report(1).view.value;
  }

 private:
  Summaries newest_certificate() { return {newest_.at(1), newest_.at(2), newest_.at(3)}; }

  bool has_executed_all() {
    return executed_[1] >= committed_ && executed_[2] >= committed_ && executed_[3] >= committed_;
  }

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

  void propose(Seat deceived, const Summaries& for_the_others) {
    ++top_;
    const Proposal real = proposal_of(for_the_others, 1);
    ballots_[top_] = ballot_of(View{}, real.block);
    if (votes_ahead_) tell(deceived, Prepare{Ballot{Epoch{}, View{1000}, top_}});
    const Proposal other = proposal_of(newest_certificate(), 2);
    if (signs_falsely_) tell(deceived, Prepare{ballot_of(View{}, other.block)});
    for (Seat seat = 1; seat < 4; ++seat) tell(seat, seat == deceived ? other : real);
  }

  void commit_through(Height height) {
    while (committed_ < height) {
      const Ballot ballot = ballots_.extract(++committed_).mapped();
      for (Seat seat = 1; seat < 4; ++seat) tell(seat, Commit{ballot});
    }
  }

  Process* leader_ = nullptr;
  std::map<Seat, SharedSummary> newest_;
  std::map<Seat, Height> executed_;
  Summaries idle_;
  Tips proposed_;
  Height top_;
  Height committed_;
  std::map<Height, Ballot> ballots_;
  bool is_reminded_ = false;
  bool votes_ahead_ = false;
  bool signs_falsely_ = false;
};

// The controls: the same two attacks, without anything to hide them.
TEST_F(TwoFacedLeaders, OneThatCensorsOpenlyIsDeposed) {
  expect_a_payment_in_spite_of_censorship();
  EXPECT_GT(report(1).view, View{});
}

TEST_F(TwoFacedLeaders, OneThatDawdlesOpenlyIsDeposed) {
  expect_prompt_payments_in_spite_of_dawdling();
  EXPECT_GT(report(1).view, View{});
}

TEST_F(TwoFacedLeaders, OneThatVotesInALaterViewCannotCensor) {
  hide_behind_votes_of_a_later_view();
  expect_a_payment_in_spite_of_censorship();
}

TEST_F(TwoFacedLeaders, OneThatVotesInALaterViewCannotHoldUpARebuild) {
  hide_behind_votes_of_a_later_view();
  rebuild(0);
  censor_until([&] { return seated(0) > Incarnation{1}; }, 2min);
  EXPECT_GT(seated(0).value, 1U);
}

TEST_F(TwoFacedLeaders, OneThatVotesInALaterViewCannotDawdle) {
  hide_behind_votes_of_a_later_view();
  expect_prompt_payments_in_spite_of_dawdling();
}

TEST_F(TwoFacedLeaders, OneThatFirstSignsFalselyCannotCensor) {
  hide_behind_false_signatures();
  expect_a_payment_in_spite_of_censorship();
}

TEST_F(TwoFacedLeaders, OneThatAccusesALaterIncarnationCannotCensor) {
  hide_behind_proof_against_a_later_incarnation();
  expect_a_payment_in_spite_of_censorship();
}

TEST_F(TwoFacedLeaders, OneThatAccusesALaterIncarnationCannotDawdle) {
  hide_behind_proof_against_a_later_incarnation();
  expect_prompt_payments_in_spite_of_dawdling();
}

TEST_F(TwoFacedLeaders, OneThatIsNeverFoundOutDelaysAPaymentNoLongerThanStated) {
  hide_perfectly();
  const Duration wait = hold_a_payment_for(60s);
  EXPECT_GT(wait, 500ms) << "so the quick rule was not deceived";
  EXPECT_LT(wait, longest_delay(1));
  EXPECT_EQ(report(1).view, View{1});
}

// Each wait is well below the longest.
TEST_F(TwoFacedLeaders, OneThatIsNeverFoundOutCannotMakeAHabitOfIt) {
  hide_perfectly();
  int late = 0;
  for (int count = 0; count < 20; ++count) late += hold_a_payment_for(600ms) > 500ms ? 1 : 0;
  EXPECT_GE(late, 1) << "so the quick rule was not deceived";
  EXPECT_LE(late, 3);
}

}  // namespace
}  // namespace keelhold::sim
