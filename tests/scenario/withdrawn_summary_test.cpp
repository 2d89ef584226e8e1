// A follower that takes back a summary must not make an honest leader complain of itself.

#include "consensus/cut.hpp"
#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

// The attacker has seat 3's replica process, and nothing else. Its batch goes to the leader and one other
// seat, so it is certified only with the attacker's own summary, which only the leader is sent.
class WithdrawnSummaries : public Scenario {
 protected:
  static constexpr Seat faulty = 3;

  void SetUp() override {
    const Opening opening{.accounts = 4, .gateways = 2, .institutions = 2, .balance = 1000};
    begin(calm_plan({.opening = opening, .checkpoint_blocks = 4096}));
    ASSERT_TRUE(settles());
    stage().run_for(1s);
    process_ = &take_over(faulty);
    end_ = {{faulty}, {process_->lease().terms.number, 1000}};
    process_->hooks.from_caller = [](const ToDoor& /*message*/) { return false; };
    process_->hooks.send_to_peer = [this](PeerId peer, const PeerMessage& message) {
      if (is<SharedSummary>(message) || is<SharedBatch>(message) || is<Reminder>(message)) return;
      const auto* honest = as<Progress>(message);
      if (honest == nullptr) return process_->node().send_to(peer, message);
      Progress progress = *honest;
      progress.wish = View{1000};
      process_->node().send_to(peer, OrderingMessage(progress));
    };
    process_->hooks.from_peer = [this](PeerId /*from*/, PeerMessage& message) {
      if (const auto* proposal = as<Proposal>(message)) on_proposal(*proposal);
      return true;
    };
  }

  void attack(bool withdraws) {
    withdraws_ = withdraws;
    for (int count = 0; count < 150 && report(1).leader != faulty; ++count, stage().run_for(20ms)) pay();
    process_->hooks = {};
  }

 private:
  void tell(Seat seat, OrderingMessage message) {
    for (const PeerId peer : process_->node().peers()) {
      const FakeNode* to = process_->node().peer(peer);
      if (to != nullptr && to->lease().terms.seat == seat && to->lease().terms.role == Role::replica)
        process_->node().send_to(peer, message);
    }
  }

  void summarise_to(Seat seat, std::vector<LaneAck> lanes) {
    const Summary summary{Epoch{}, ++serial_, stage().now(), std::move(lanes)};
    const Endorsement endorsement = process_->identity().endorse(stage().cluster(), digest_of(summary));
    tell(seat, std::make_shared<const SignedSummary>(summary, endorsement));
  }

  SharedBatch batch_after(const Tip& parent) {
    return make_batch(header_after(Epoch{}, parent), {stage().keys.read_request(1, {ReadMember{}})});
  }

  void on_proposal(const Proposal& proposal) {
    const Seat leader = proposal.block.leader;
    if (batch_ == nullptr || leader != target_ || tip_in(proposal.block.tips, end_.lane) == end_) {
      for (Seat seat = 0; seat < faulty && batch_ != nullptr; ++seat) tell(seat, batch_);
      target_ = leader;
      batch_ = batch_after(end_);
      end_ = batch_->tip();
      tell(leader, batch_);
      tell((leader + 1) % faulty, batch_);
      // With this one, which follows a gap, the leader waits a little longer after each proposal.
      tell(leader, batch_after({end_.lane, end_.run, end_.number + 40}));
      show_at_ = {};
      return;
    }
    if (stage().now() < show_at_) return;
    show_at_ = stage().now() + 100ms;
    summarise_to(leader, {{end_.lane, end_.run, end_.number, {end_.digest}}});
    if (withdraws_) process_->runtime().post(1ms, [=, this] { summarise_to(leader, {}); });
  }

  Process* process_ = nullptr;
  Tip end_;
  SharedBatch batch_;
  Seat target_ = 0;
  u64 serial_ = 1'000'000;
  bool withdraws_ = false;
  Time show_at_;
};

// The control.
TEST_F(WithdrawnSummaries, OneThatStandsDeposesNobody) {
  attack(false);
  EXPECT_EQ(report(1).view.value, 0U);
}

TEST_F(WithdrawnSummaries, OneThatIsWithdrawnAfterAMillisecondDeposesNobody) {
  const Time began = stage().now();
  attack(true);
  EXPECT_EQ(report(1).view.value, 0U)
      << "seat " << report(1).leader << " leads after " << in_seconds(stage().now() - began) << " s";
}

}  // namespace
}  // namespace keelhold::sim
