// A hostile seat with a lease that is about to end, and a hostile door in another seat, must not depose an
// honest leader.

#include "protocol/limits.hpp"
#include "scenario/longest_delay.hpp"
#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

// Seat 0 leads, and is honest. Seat 3 and its warden are the attacker's, and so is the door of honest seat 1.
class DoorAndEndingLease : public Scenario {
 protected:
  static constexpr Seat thief = 3;
  static constexpr Seat host = 1;

  void SetUp() override {
    begin_with_doors();
    ASSERT_TRUE(settles());
    stage().run_for(1s);
    ASSERT_EQ(report(1).view, View{});
    door_ = &take_over_door(host);
    door_->hooks.from_caller = [](const ToDoor& /*message*/) { return false; };
  }

  // The thief's summaries go to one seat only, under ever new leases of this length. It prepares nothing.
  void speak_under_leases_of(Duration length, Seat audience, bool complains) {
    Process& process = take_over(thief);
    process.hooks.send_to_peer = [=, this, &process](PeerId peer, const PeerMessage& message) {
      const FakeNode* to = process.node().peer(peer);
      if (to == nullptr || is<Reminder>(message) || is<Prepare>(message)) return;
      if (const auto* honest = as<Progress>(message)) {
        Progress progress = *honest;
        progress.wish = complains ? View{1} : View{};
        return process.node().send_to(peer, OrderingMessage(progress));
      }
      const auto* summary = as<SharedSummary>(message);
      if (summary == nullptr) return process.node().send_to(peer, message);
      if (to->lease().terms.seat != audience) return;
      Process& listener = replica(audience);
      if (stage().now() >= renew_at_) {
        renew_at_ = stage().now() + 200ms;
        identity_ =
            stage().keys.identity(thief, Role::replica, seated(thief), stage().now() + length - lease());
        listener.replica()->on_peer_down(link_);
        listener.replica()->on_peer_up(--link_, identity_->lease);
      }
      const Summary& said = (*summary)->summary;
      listener.replica()->on_peer_message(link_,
                                          OrderingMessage(std::make_shared<const SignedSummary>(
                                              said, identity_->endorse(stage().cluster(), digest_of(said)))));
      listener.runtime().wake();
    };
    stage().run_for(500ms);
  }

  // A real request. With one honest seat left out, it is certified only with the thief's summary.
  void door_writes_a_batch_for_all_but(Seat left_out) {
    const LeaseTerms& terms = door_->lease().terms;
    const SharedBatch batch =
        make_batch(header_after(report(host).epoch, {{host, terms.slot}, {terms.number, 1000}}),
                   {stage().keys.read_request(1, {ReadMember{}})});
    for (const PeerId peer : door_->node().peers()) {
      if (door_->node().peer(peer)->lease().terms.seat != left_out)
        door_->node().send_to(peer, OrderingMessage(batch));
    }
  }

  void expect_the_leader_to_stay() {
    for (int count = 0; count < 30; ++count, stage().run_for(100ms)) pay();
    EXPECT_EQ(report(2).view.value, 0U);
  }

  // Time for the batch to count as held up, and for a proposal of it to be refused.
  void expect_the_leader_to_stay_while_the_door_writes_for_all_but(Seat left_out) {
    door_writes_a_batch_for_all_but(left_out);
    stage().run_for(1s);
    expect_the_leader_to_stay();
  }

  void run_clocks_ahead_of_the_leaders() {
    for (const Seat seat : {1, 2}) replica(seat).runtime().options().skew = 1s;
    stage().run_for(500ms);
  }

 private:
  Process* door_ = nullptr;
  std::optional<Identity> identity_;
  PeerId link_ = ~PeerId{0};
  Time renew_at_;
};

// Seat 1 holds the leader to a certificate that it never forwards.
TEST_F(DoorAndEndingLease, AFollowerDoesNotBlameTheLeaderForItsOwnDoorsBatch) {
  speak_under_leases_of(8s, host, true);
  door_writes_a_batch_for_all_but(0);
  expect_the_leader_to_stay();
}

// This lease is too short for the leader to quote from a reminder.
TEST_F(DoorAndEndingLease, AFollowerDoesNotBlameItForALeaseThatItMayNotQuote) {
  speak_under_leases_of(3s, host, true);
  door_writes_a_batch_for_all_but(0);
  expect_the_leader_to_stay();
}

// The leader takes the door's lane for an honest one, and so quotes a lease that has ended for the others.
TEST_F(DoorAndEndingLease, ALeaderIsNotTalkedIntoQuotingAnEndingLeaseByAnotherSeatsDoor) {
  run_clocks_ahead_of_the_leaders();
  speak_under_leases_of(500ms, 0, false);
  door_writes_a_batch_for_all_but(2);
  expect_the_leader_to_stay();
}

TEST_F(DoorAndEndingLease, NorOneThatOutlastsItsOwnClockButNotTheOthers) {
  run_clocks_ahead_of_the_leaders();
  speak_under_leases_of(900ms, 0, true);
  expect_the_leader_to_stay_while_the_door_writes_for_all_but(2);
}

// Seat 1 refuses the proposal, and adopts its block.
TEST_F(DoorAndEndingLease, OneThatHasEndedForOnlyOneHonestSeatDoesNoHarm) {
  replica(1).runtime().options().skew = limits::clock_skew;
  stage().run_for(500ms);
  speak_under_leases_of(1s, 0, true);
  expect_the_leader_to_stay_while_the_door_writes_for_all_but(2);
}

// The controls: each half of each attack on its own.
TEST_F(DoorAndEndingLease, ControlTheLeaseIsLong) {
  speak_under_leases_of(1min, host, true);
  door_writes_a_batch_for_all_but(0);
  expect_the_leader_to_stay();
}

TEST_F(DoorAndEndingLease, ControlTheDoorWritesNothing) {
  speak_under_leases_of(8s, host, true);
  expect_the_leader_to_stay();
}

TEST_F(DoorAndEndingLease, ControlTheDoorWritesNothingAndClocksDiffer) {
  run_clocks_ahead_of_the_leaders();
  speak_under_leases_of(500ms, 0, false);
  expect_the_leader_to_stay();
}

// Honest seat 3 gets no successor, so its lease runs out. One faulty seat lists no door's batch meanwhile.
class OverdueRebuilds : public Scenario {
 protected:
  // From 11 s before the lease ends until 1 s before.
  Duration longest_wait(bool faulty_seat_leads) {
    begin_with_doors(60s);
    const Incarnation overdue = seated(3);
    const auto faulty = std::make_shared<std::optional<Seat>>();
    stage().network.lets_through = [=](const FakeNode&, const FakeNode& to, const PeerMessage& message) {
      const LeaseTerms& terms = to.lease().terms;
      if (terms.seat == 3 && terms.role == Role::replica && terms.incarnation > overdue) return false;
      const auto* batch = as<SharedBatch>(message);
      return terms.seat != *faulty || batch == nullptr || (*batch)->lane == LaneId{(*batch)->lane.seat};
    };
    const Time end = replica(3).lease().terms.expires;
    stage().run_for(end - 11s - stage().now());
    if (faulty_seat_leads && report(0).leader == 3) {
      replica(3).runtime().pause_for(500ms);
      pay();
      stage().run_for(1s);
    }
    const Seat leader = report(0).leader;
    const Seat seat = faulty_seat_leads ? leader : static_cast<Seat>((leader + 1) % 3);
    if (seat == 3) throw std::runtime_error("the overdue seat still leads");
    *faulty = seat;
    Process& process = take_over(seat);
    // As the leader, it ignores the overdue seat's summaries, whoever shows them.
    process.hooks.from_peer = [=, this](PeerId, PeerMessage& message) {
      const auto* summary = as<SharedSummary>(message);
      if (!faulty_seat_leads) return true;
      if (summary != nullptr && (*summary)->endorsement.seat() == 3) {
        Summary emptied = (*summary)->summary;
        emptied.lanes.clear();
        message = OrderingMessage(std::make_shared<const SignedSummary>(
            emptied, replica(3).identity().endorse(stage().cluster(), digest_of(emptied))));
      }
      return !is<Reminder>(message);
    };
    Duration longest{};
    for (; stage().now() < end - 1s; stage().run_for(100ms)) {
      const Time began = stage().now();
      pay();
      EXPECT_TRUE(eventually([&] { return member().is_answered(never); }));
      longest = std::max(longest, stage().now() - began);
    }
    return longest;
  }
};

TEST_F(OverdueRebuilds, AFaultyFollowerDoesNotStallTheDoors) {
  EXPECT_LT(in_seconds(longest_wait(false)), 0.5);
}

TEST_F(OverdueRebuilds, NorDoesAFaultyLeader) {
  const Duration wait = longest_wait(true);
  EXPECT_LT(in_seconds(wait), in_seconds(longest_delay(1)));
}

}  // namespace
}  // namespace keelhold::sim
