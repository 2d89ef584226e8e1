// A stolen warden chooses when its leases end, so that some honest clocks take them for live and others not.

#include "protocol/limits.hpp"
#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

class BorderlineLeases : public Scenario {
 protected:
  static constexpr Seat thief = 3;
  static constexpr GatewayId other_gateway = 1;
  static constexpr Duration nearly_over = 500ms;

  void SetUp() override { begin(); }

  Duration barely_begun() { return lease() + 2 * limits::clock_skew; }

  // The thief's summaries, view changes and attestations go only to `audience`, under ever new leases of this
  // length.
  void speak_under_leases_of(Duration length, std::vector<Seat> audience) {
    audience_ = std::move(audience);
    Process& process = take_over(thief);
    process.hooks.send_to_peer = [=, this, &process](PeerId peer, const PeerMessage& message) {
      const FakeNode* to = process.node().peer(peer);
      if (to == nullptr || to->lease().terms.role != Role::replica) return;
      if (!is<SharedSummary>(message) && !is<SignedViewChange>(message) && !is<Attestation>(message) &&
          !is<BlockResults>(message))
        return process.node().send_to(peer, message);
      if (stage().now() >= renew_at_) renew(length);
      const Seat seat = to->lease().terms.seat;
      if (std::ranges::count(audience_, seat) > 0) tell(seat, signed_again(message));
    };
  }

  SharedSummary signed_again(const Summary& summary) {
    return std::make_shared<const SignedSummary>(summary,
                                                 identity_->endorse(stage().cluster(), digest_of(summary)));
  }

  void tell(Seat seat, PeerMessage message) {
    replica(seat).replica()->on_peer_message(link_, std::move(message));
    replica(seat).runtime().wake();
  }

  void run_clock_ahead(std::initializer_list<Seat> seats) {
    for (const Seat seat : seats) replica(seat).runtime().options().skew = 1s;
    stage().run_for(500ms);
  }

  void expect_payments_without_a_view_change() {
    const View before = report(1).view;
    for (int count = 0; count < 10; ++count) {
      pay();
      stage().run_for(100ms);
    }
    EXPECT_TRUE(member().is_answered(never));
    EXPECT_EQ(report(1).view, before);
  }

 private:
  void renew(Duration length) {
    renew_at_ = stage().now() + 200ms;
    identity_ = stage().keys.identity(thief, Role::replica, seated(thief), stage().now() + length - lease());
    for (const Seat seat : audience_) {
      replica(seat).replica()->on_peer_down(link_);
      replica(seat).replica()->on_peer_up(link_ - 1, identity_->lease);
    }
    --link_;
  }

  PeerMessage signed_again(const PeerMessage& message) {
    if (const auto* summary = as<SharedSummary>(message))
      return OrderingMessage(signed_again((*summary)->summary));
    if (const auto* old = as<SignedViewChange>(message))
      return OrderingMessage(
          SignedViewChange{old->change, identity_->endorse(stage().cluster(), digest_of(old->change))});
    if (const auto* old = as<BlockResults>(message))
      return BlockResults{old->header, stage().cluster().sign(identity_->key, digest_of(old->header)),
                          old->range};
    Attestation attestation = *as<Attestation>(message);
    attestation.signature = stage().cluster().sign(identity_->key, digest_of(attestation.header));
    return RecoveryMessage(attestation);
  }

  std::vector<Seat> audience_;
  std::optional<Identity> identity_;
  PeerId link_ = ~PeerId{0};
  Time renew_at_;
};

TEST_F(BorderlineLeases, ALeaderQuotesNoSummaryWhoseLeaseHasEndedForTheOthers) {
  run_clock_ahead({1, 2});
  speak_under_leases_of(nearly_over, {0});
  expect_payments_without_a_view_change();
}

TEST_F(BorderlineLeases, ALeaderIsNotDeposedForQuotingALeaseThatSeemsTooLongToTheOthers) {
  run_clock_ahead({0});
  speak_under_leases_of(barely_begun() + 1s, {0});
  expect_payments_without_a_view_change();
}

TEST_F(BorderlineLeases, NorIsItTalkedIntoThatByAReminder) {
  run_clock_ahead({1, 2});
  speak_under_leases_of(nearly_over, {0});
  stage().run_for(100ms);
  // The reminder overtakes the honest summaries in it.
  std::map<Seat, SharedSummary> newest;
  stage().on_send = [&](const FakeNode& from, const PeerMessage& message) {
    const auto* summary = as<SharedSummary>(message);
    if (summary == nullptr) return;
    newest[from.lease().terms.seat] = *summary;
    if (!newest.contains(1) || !newest.contains(2)) return;
    const Reminder reminder{Epoch{}, {newest[1], newest[2], signed_again(newest[1]->summary)}};
    replica(0).runtime().post(0us, [this, reminder] { tell(0, OrderingMessage(reminder)); });
  };
  expect_payments_without_a_view_change();
  stage().on_send = nullptr;
}

// The leader never gets the thief's batch, so that is certified only with the thief's own summary.
TEST_F(BorderlineLeases, ALeaderDoesNotAnswerForACertificateThatHasEndedByItsClock) {
  run_clock_ahead({0});
  drop([](Seat from, Seat to, const PeerMessage& message) {
    return from == thief && to == 0 && is<SharedBatch>(message);
  });
  speak_under_leases_of(nearly_over, {1, 2});
  drop([](Seat from, Seat, const PeerMessage& message) { return from == thief && is<Reminder>(message); });
  submit(thief, TestCluster::gateway_key(other_gateway),
         stage().keys.read_request(other_gateway, {ReadMember{}}));
  stage().run_for(1s);
  EXPECT_EQ(report(1).view, View{});
}

// Here seat 3 stands for an honest one whose handover is late, and no certificate can do without it.
TEST_F(BorderlineLeases, ASilentLeaderIsReplacedWhileAnHonestLeaseIsAboutToEnd) {
  speak_under_leases_of(8s, {0, 1, 2});
  stage().run_for(500ms);
  silence(0);
  pay();
  EXPECT_TRUE(eventually([&] { return member().is_answered(never); }, 3s));
}

TEST_F(BorderlineLeases, ANewViewWaitsForAnHonestViewChangeRatherThanUseOneThatIsEnding) {
  run_clock_ahead({0, 2});
  speak_under_leases_of(nearly_over, {1});
  drop([](Seat from, Seat, const PeerMessage& message) { return from == 0 && is<Proposal>(message); });
  drop([lost = 0](Seat from, Seat, const PeerMessage& message) mutable {
    return from == 2 && is<SignedViewChange>(message) && ++lost == 1;
  });
  pay();
  ASSERT_TRUE(eventually([&] { return member().is_answered(never); }, 3s));
  EXPECT_EQ(report(1).view, View{1});
}

// Seat 3 stands for an honest one again. No quorum of view changes can do without it.
TEST_F(BorderlineLeases, ANewViewUsesAViewChangeThatIsEndingWhileASeatIsSilent) {
  speak_under_leases_of(3s, {0, 1, 2});
  stage().run_for(500ms);
  silence(0);
  pay();
  EXPECT_TRUE(eventually([&] { return member().is_answered(never); }, 3s));
  EXPECT_EQ(report(1).view, View{1});
}

TEST_F(BorderlineLeases, AndWhileTheDeposedLeaderTalksAndSendsNone) {
  speak_under_leases_of(3s, {0, 1, 2});
  stage().run_for(500ms);
  drop([](Seat from, Seat, const PeerMessage& message) {
    return from == 0 && (is<Proposal>(message) || is<SignedViewChange>(message));
  });
  pay();
  EXPECT_TRUE(eventually([&] { return member().is_answered(never); }, 1s));
  EXPECT_EQ(report(1).view, View{1});
}

// An honest lease is ending, the faulty seat is a follower, and too little is left of that lease for a leader
// to like it.
class HonestLeasesThatEnd : public BorderlineLeases {
 protected:
  static constexpr Seat faulty = 2;

  void expect_reads_through(Seat door, Duration longest_wait) {
    speak_under_leases_of(3s, {0, 1, 2});
    // Those would quote the seat's real lease, which is long.
    drop([](Seat from, Seat, const PeerMessage& message) { return from == 3 && is<Reminder>(message); });
    stage().run_for(500ms);
    for (AccountId account = 0; account < 5; ++account) {
      const Request read = stage().keys.read_request(other_gateway, {ReadBalance{account}});
      submit(door, TestCluster::gateway_key(other_gateway), read);
      ASSERT_TRUE(eventually([&] { return result_of(read).has_value(); }, longest_wait));
    }
    EXPECT_EQ(report(1).view, View{});
  }
};

TEST_F(HonestLeasesThatEnd, OneIsQuotedWhileAFollowerIsSilent) {
  silence(faulty);
  expect_reads_through(3, 100ms);
}

TEST_F(HonestLeasesThatEnd, OneIsQuotedWhileAFollowerListsNoBatch) {
  drop([](Seat, Seat to, const PeerMessage& message) { return to == faulty && is<SharedBatch>(message); });
  expect_reads_through(1, 500ms);
}

// Only the thief's own lane waits for its summary, however long.
TEST_F(BorderlineLeases, ALeaderIsNotTalkedIntoQuotingOneByABatchThatNeedsIt) {
  run_clock_ahead({1, 2});
  drop([](Seat from, Seat to, const PeerMessage& message) {
    return from == thief && to == 2 && is<SharedBatch>(message);
  });
  speak_under_leases_of(nearly_over, {0});
  drop([](Seat from, Seat, const PeerMessage& message) { return from == thief && is<Reminder>(message); });
  submit(thief, TestCluster::gateway_key(other_gateway),
         stage().keys.read_request(other_gateway, {ReadMember{}}));
  stage().run_for(1s);
  expect_payments_without_a_view_change();
}

TEST_F(BorderlineLeases, ADoorShowsNoEndorsementThatHasEndedForAGateway) {
  member().runtime()->options().skew = 1s;
  speak_under_leases_of(nearly_over, {0, 1, 2});
  expect_payments_without_a_view_change();
  EXPECT_EQ(member().gateway()->router().counts().false_answers, 0U);
}

TEST_F(BorderlineLeases, ADoorShowsNoEndorsementThatSeemsTooLongToAGateway) {
  run_clock_ahead({0, 1, 2});
  speak_under_leases_of(barely_begun() + 1s, {0, 1, 2});
  expect_payments_without_a_view_change();
  EXPECT_EQ(member().gateway()->router().counts().false_answers, 0U);
}

}  // namespace
}  // namespace keelhold::sim
