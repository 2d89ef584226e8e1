#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

class Handovers : public Scenario {
 protected:
  void seal_a_segment_that_cannot_be_copied() {
    begin();
    drop([](Seat, Seat, const PeerMessage& message) { return is<Chunks>(message); });
    member().pay(std::vector(20, Payment{.debit = 0, .credit = 1, .amount = 1}));
    ASSERT_TRUE(eventually([&] { return report(0).archive.sealed == 1; }));
    // So the successors start beyond the segment, and cannot seal it for themselves.
    order_blocks_through(Height{stage().cluster().genesis().checkpoint_blocks});
    stage().run_for(500ms);
  }

  static constexpr Seat faulty = 3;

  // Seat 2 is handed over, and only seat `witness` learns that the block was decided.
  void hand_over_before_one_witness(Seat witness) {
    drop([=](Seat, Seat to, const PeerMessage& message) { return to != witness && is<Commit>(message); });
    rebuild(2);
    ASSERT_TRUE(eventually([&] { return seated(2) == Incarnation{2}; }));
    ASSERT_EQ(report(0).epoch, Epoch{0});
    silence(faulty);
  }

  // No door takes a handover. The first that it is shown ends up in `withheld`.
  void withhold_handovers() {
    for (Seat seat = 0; seat < 4; ++seat) {
      replica(seat).hooks.from_caller = [this](const ToDoor& message) {
        const auto* submit = std::get_if<Submit>(&message);
        if (submit == nullptr || !std::holds_alternative<HandoverRequest>(submit->request)) return true;
        if (!withheld) withheld = submit->request;
        return false;
      };
    }
  }

  void let_handovers_through() {
    for (Seat seat = 0; seat < 4; ++seat) {
      if (machines(seat).is_voting()) replica(seat).hooks = {};
    }
  }

  // Crashes the seat's successor once a handover to it is signed.
  SeatMachines::Room crash_offered_successor(Seat seat, Incarnation incarnation) {
    WardenStatus status;
    EXPECT_TRUE(eventually([&] {
      status = machines(seat).warden()->status();
      return status.rebuild_step == "handing over" && status.successor->incarnation == incarnation;
    }));
    stage().run_for(10ms);
    const Place place = status.successor.value().place;
    Host& host = *machines(seat).hosts()[place.host];
    host.crash(place.bay, "it crashed");
    return {&host, place.bay};
  }

  std::optional<Request> withheld;
};

TEST_F(Handovers, TheLeaderHandsOverWithoutAViewChange) {
  begin();
  rebuild(0);
  ASSERT_TRUE(eventually([&] { return seated(0) == Incarnation{2}; }));
  EXPECT_TRUE(settles());
  EXPECT_NE(report(1).leader, 0);
  EXPECT_EQ(report(1).view_changes, 0U);
}

TEST_F(Handovers, TheLeaderFallsSilentDuringOne) {
  begin();
  drop([](Seat, Seat, const PeerMessage& message) { return is<Commit>(message); });
  rebuild(2);
  ASSERT_TRUE(next_from<Commit>(1));
  silence(0);
  heal();
  ASSERT_TRUE(eventually([&] { return seated(2) == Incarnation{2} && machines(2).is_voting(); }));
  EXPECT_TRUE(settles());
  EXPECT_GT(report(1).view_changes, 0U);
}

TEST_F(Handovers, OneHonestReplicaExecutesItAndTheFaultySeatFallsSilent) {
  begin();
  hand_over_before_one_witness(1);
  heal();
  EXPECT_TRUE(settles());
}

TEST_F(Handovers, OnlyThePredecessorExecutesItAndTheFaultySeatFallsSilent) {
  begin();
  hand_over_before_one_witness(2);
  heal();
  EXPECT_TRUE(settles());
}

TEST_F(Handovers, OneHonestReplicaExecutesItAndThenTheOthersRestart) {
  begin();
  hand_over_before_one_witness(1);
  restart({0, 2});
  heal();
  ASSERT_TRUE(waits_for_the_word({0, 2}));
  EXPECT_TRUE(settles());
}

// Seat 1 has closed the old epoch for good, and only the successor can second its word.
TEST_F(Handovers, TheSuccessorVotesUnknownToItsWardenAndThenThePowerIsCut) {
  begin();
  const auto tells_of_blocks = [](const PeerMessage& message) {
    return is<Commit>(message) || is<Attestation>(message) || is<Blocks>(message);
  };
  rebuild(2);
  ASSERT_TRUE(eventually([&] { return machines(2).warden()->status().rebuild_step == "draining"; }));
  for (const Seat laggard : {Seat{0}, Seat{2}}) {
    replica(laggard).hooks.from_peer = [=](PeerId, PeerMessage& message) {
      return !tells_of_blocks(message);
    };
  }
  ASSERT_TRUE(next_from<Commit>(1));
  machines(2).stop_warden();
  ASSERT_TRUE(eventually([&] { return report(1).epoch == Epoch{1}; }));
  order_blocks_through(report(1).executed + 1);
  stage().run_for(100ms);
  ASSERT_EQ(report(0).epoch, Epoch{0});
  machines(faulty).cut_power();
  restart({0, 1, 2});
  ASSERT_TRUE(waits_for_the_word({0, 1, 2}));
  EXPECT_TRUE(settles());
}

TEST_F(Handovers, ItCommitsWhileOneIsCutOffAndThePredecessorsLeaseEnds) {
  begin(4, 60s);
  drop([](Seat from, Seat to, const PeerMessage&) { return from == 1 || to == 1; });
  rebuild(2);
  ASSERT_TRUE(eventually([&] { return seated(2) == Incarnation{2}; }));
  silence(faulty);
  stage().run_for(lease());
  ASSERT_TRUE(eventually([&] { return machines(1).incumbent()->process() != nullptr; }));
  ASSERT_EQ(report(1).epoch, Epoch{0});
  heal();
  EXPECT_TRUE(settles());
}

TEST_F(Handovers, InAStandstillAbandonedSuccessorsRunOneAtATimeAndEachInItsTurn) {
  Plan plan =
      calm_plan({.opening = {.accounts = 4, .gateways = 2, .institutions = 2, .balance = 1000}}, 16min);
  plan.shape.replica_hosts = 4;  // one more for the next successor
  begin(plan);
  withhold_handovers();
  rebuild(1);
  const auto first = crash_offered_successor(1, Incarnation{2});
  const auto second = crash_offered_successor(1, Incarnation{3});
  for (const auto& [runs, rests] : {std::pair(first, second), {second, first}, {first, second}}) {
    ASSERT_TRUE(eventually([room = runs] { return room.process() != nullptr; }));
    stage().run_for(1s);
    EXPECT_EQ(rests.process(), nullptr);
  }
  let_handovers_through();
  EXPECT_TRUE(settles());
}

TEST_F(Handovers, OneIsHeldBackUntilTheWardenGivesUpOnItsSuccessor) {
  begin();
  withhold_handovers();
  rebuild(1);
  crash_offered_successor(1, Incarnation{2});
  ASSERT_TRUE(eventually([&] {
    const auto successor = machines(1).warden()->status().successor;
    return successor && successor->incarnation == Incarnation{3};
  }));

  inject(take_over(faulty), TestCluster::warden_key(1).public_key(), withheld.value());
  ASSERT_TRUE(eventually([&] { return seated(1) == Incarnation{2}; }));
  silence(faulty);
  let_handovers_through();
  EXPECT_TRUE(settles());
}

TEST_F(Handovers, OfferedDisksFillThePoolAndTheNewestIsLost) {
  begin();
  withhold_handovers();
  rebuild(1);
  crash_offered_successor(1, Incarnation{2});
  crash_offered_successor(1, Incarnation{3}).disk().files.wipe();
  stage().run_for(1s);
  // The warden submits whatever it may still believe of a successor that is only starting.
  for (Seat seat = 0; seat < 4; ++seat) {
    replica(seat).hooks.from_caller = [&, hold = replica(seat).hooks.from_caller](const ToDoor& message) {
      const auto successor = machines(1).warden()->status().successor;
      return (successor && successor->replica) || hold(message);
    };
  }
  EXPECT_TRUE(eventually([&] { return seated(1) > Incarnation{3} && machines(1).is_voting(); }));
  EXPECT_TRUE(settles());
}

TEST_F(Handovers, EverySeatIsReplacedBeforeASealedSegmentIsCopied) {
  ASSERT_NO_FATAL_FAILURE(seal_a_segment_that_cannot_be_copied());
  for (const Seat seat : {0, 1, 2, 3, 0}) {
    const Incarnation before = seated(seat);
    rebuild(seat);
    ASSERT_TRUE(eventually([&] { return seated(seat) > before; }));
    stage().run_for(500ms);
  }
  heal();
  EXPECT_TRUE(settles());
}

// In a long outage of the vaults every kept disk runs such a replica, and each would execute every block.
TEST_F(Handovers, APredecessorThatIsKeptForItsSegmentsFollowsNoBlocks) {
  ASSERT_NO_FATAL_FAILURE(seal_a_segment_that_cannot_be_copied());
  const SeatMachines::Room kept = machines(2).incumbent().value();
  const Lease first_lease = kept.process()->lease();
  rebuild(2);
  ASSERT_TRUE(
      eventually([&] { return kept.process() != nullptr && kept.process()->lease() != first_lease; }));
  order_blocks_through(report(1).executed + 5);

  const Height stopped_at = kept.process()->replica()->report().executed;
  int blocks_and_batches = 0;
  kept.process()->hooks.from_peer = [&](PeerId, PeerMessage& message) {
    blocks_and_batches += is<SharedBatch>(message) || is<Contents>(message) || is<Piece>(message) ? 1 : 0;
    return true;
  };
  order_blocks_through(report(1).executed + 60);
  EXPECT_EQ(kept.process()->replica()->report().executed, stopped_at);
  EXPECT_EQ(blocks_and_batches, 0);
  kept.process()->hooks = {};
  heal();
  EXPECT_TRUE(settles());
  EXPECT_TRUE(eventually([&] { return machines(2).warden()->status().kept.empty(); }));
}

TEST_F(Handovers, AFaultyWardenCannotEndEpochsWithoutPause) {
  begin();
  machines(faulty).stop_warden();
  constexpr int seconds = 5;
  for (int round = 0; round < 100 * seconds; ++round) {
    const HandoverOrder order{faulty, seated(faulty), seated(faulty) + 1};
    submit(1, TestCluster::warden_key(faulty), stage().keys.request(order));
    if (round % 10 == 0) pay();
    stage().run_for(10ms);
  }
  EXPECT_GE(report(1).epoch, Epoch{2});
  EXPECT_LE(report(1).epoch, Epoch{seconds + 1});
  EXPECT_TRUE(member().is_answered(stage().now() - 200ms));
  EXPECT_TRUE(settles());
}

}  // namespace
}  // namespace keelhold::sim
