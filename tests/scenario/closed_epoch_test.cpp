// A handover closes an epoch for good, whatever its members' keys sign afterwards.
//
// In each attack, gateways 0 and 2 both spend all of account 0 shortly before seat 0's handover. The earlier
// payment is executed and the later declined, while seat 3 is kept from learning of either block. The
// attacker, who has copied seat 0's key, waits until that seat is whole and takes seat 1. It then tries to
// get seat 3 to execute a rival block that has only the later payment.

#include "consensus/cut.hpp"
#include "consensus/view_change.hpp"
#include "scenario/moving_attacker.hpp"
#include "sim/agreed_time.hpp"

namespace keelhold::sim {
namespace {

constexpr GatewayId early_payer = 0;
constexpr GatewayId late_payer = 2;
constexpr Seat witness = 2;
constexpr Seat laggard = 3;

bool is_lane_traffic(const PeerMessage& message) {
  return is<SharedBatch>(message) || is<SharedSummary>(message);
}

class MovingRivals : public MovingAttacker {
 protected:
  void take_first_seat(Duration before_turn) {
    ASSERT_NO_FATAL_FAILURE(begin_with_fresh_seat_zero());
    old_key = break_into(0);
    replica(0).hooks.from_peer = [this](PeerId /*peer*/, PeerMessage& message) {
      const auto* summary = as<SharedSummary>(message);
      const LaneAck* ack = summary != nullptr ? ack_of((*summary)->summary, {laggard}) : nullptr;
      if (ack != nullptr && !ack->digests.empty()) overheard[(*summary)->endorsement.seat()] = *summary;
      return true;
    };
    ASSERT_TRUE(
        until([&] { return seated(laggard) == Incarnation{2} && machines(laggard).is_voting(); }, period()));
    confine(early_payer, 1);
    confine(late_payer,
            [door = machines(laggard).incumbent()->host->site()](Site site) { return site == door; });
    ASSERT_NO_FATAL_FAILURE(run_until_turn_is_near(before_turn));
    epoch = report(laggard).epoch;
    fork = report(laggard).executed + 1;
    old_view = report(laggard).view;
    ASSERT_EQ(report(laggard).leader, 0);
    lagging = replica(laggard).lease();
  }

  void pay_twice() {
    pay_all_of_account_zero(early_payer, 1);
    ASSERT_TRUE(until([&] { return has_verdict(early_payer); }, 1s));
    // Their periodic reads would make a block in the next epoch, and the witness would then leave this one.
    for (const auto& gateway : world().members) {
      if (gateway->id() != late_payer) gateway->crash();
    }
    overheard.clear();
    pay_all_of_account_zero(late_payer, 3);
    ASSERT_TRUE(until([&] { return report(1).journal_size == 2; }, 1s));
    replica(0).hooks = {};
    ASSERT_TRUE(overheard.contains(witness) && overheard.contains(laggard));
  }

  // Seat 0 is handed over and wiped. Seats 2 and 3 then hear nothing until the window has passed.
  void close_epoch_and_wait() {
    ASSERT_TRUE(until([&] { return seated(0) == Incarnation{3}; }, 20s));
    pass(1s);
    delivers = [](const Lease& from, const Lease& to, const PeerMessage& /*message*/) {
      return from.terms.seat < witness && to.terms.seat < witness;
    };
    ASSERT_NO_FATAL_FAILURE(wait_out_window());
  }

  // Takes seat 1, and joins complaints until it leads a view of the closed epoch and has the view changes of
  // seats 2 and 3. Those two hear each other's votes, but no attestations.
  void take_second_seat() {
    thief = break_into(1);
    delivers = [this](const Lease& from, const Lease& to, const PeerMessage& message) {
      if (from == thief->lease || to == thief->lease) return true;
      const auto is_victim = [&](const Lease& lease) {
        return lease == lagging || lease == replica(witness).lease();
      };
      return is_victim(from) && is_victim(to) && std::holds_alternative<OrderingMessage>(message);
    };
    replica(1).hooks.send_to_peer = [](PeerId /*peer*/, const PeerMessage& /*message*/) {};
    replica(1).hooks.from_peer = [this](PeerId /*peer*/, PeerMessage& message) {
      if (const auto* change = as<SignedViewChange>(message);
          change != nullptr && change->change.epoch == epoch)
        changes.insert_or_assign(change->endorsement.seat(), *change);
      // It attests whatever seat 3 executes, so that a gateway is told.
      if (const auto* said = as<Attestation>(message); said != nullptr && said->header.epoch == epoch) {
        const Signature signature = sign(*thief, said->header);
        const BatchId last = tip_in(said->block.tips, {laggard}).id();
        broadcast(*thief, RecoveryMessage(Attestation{said->header, said->block, signature}));
        broadcast(*thief, BlockResults{said->header, signature, {epoch, last, 0, said->header.result_count}});
      }
      return false;
    };
    const auto has_both = [&] {
      return changes.size() == 2 && changes.at(witness).change.view == changes.at(laggard).change.view;
    };
    for (View left = old_view; !has_both() && left < old_view + 8; ++left) {
      send(Progress{epoch, left, false, left + 1, fork - 1});
      until(has_both, 2s);
    }
    ASSERT_TRUE(has_both());
    view = changes.at(laggard).change.view;
  }

  // It takes the later payment and leaves out the earlier.
  Proposal rival_by(const Identity& leader, View in_view) {
    const Cluster& cluster = stage().cluster();
    Summary own{epoch, 1, stage().now()};
    own.lanes = {*ack_of(overheard[laggard]->summary, {laggard})};
    const Summaries certificate{
        std::make_shared<const SignedSummary>(SignedSummary{own, leader.endorse(cluster, digest_of(own))}),
        overheard[witness], overheard[laggard]};
    const Block block{.epoch = epoch,
                      .height = fork,
                      .time = agreed_time(cluster, certificate),
                      .leader = leader.seat(),
                      .deputy = witness,
                      .tips = certified_tips(cluster, certificate)};
    return {in_view, block, certificate, sign(leader, ballot_of(in_view, block))};
  }

  // A new view without the witness's locks: the ended key makes up the quorum.
  void propose_rival_with_ended_key() {
    send(NewView{epoch, view, {view_change_by(*old_key), view_change_by(*thief), changes.at(laggard)}});
    const Proposal rival = rival_by(*thief, view);
    send(rival);
    send(Commit{ballot_of(view, rival.block)});
  }

  void expect_one_payment() {
    until([&] { return has_verdict(late_payer); }, 5s);
    Amount paid = 0;
    for (const SeenAnswer& seen : world().record.answers) {
      if (seen.answer.result.verdict == Verdict::ok)
        paid += std::get<MakeTransfer>(seen.contents.operations.at(0)).amount;
    }
    EXPECT_EQ(paid, 1000U) << "account 0 held 1000";
  }

  template <class Subject>
  Signature sign(const Identity& key, const Subject& subject) {
    return stage().cluster().sign(key.key, digest_of(subject));
  }
  SignedViewChange view_change_by(const Identity& key, std::vector<Lock> locks = {}) {
    const ViewChange change{epoch, view, std::move(locks)};
    return {change, key.endorse(stage().cluster(), digest_of(change))};
  }
  void send(OrderingMessage message) { broadcast(*thief, std::move(message)); }

  std::optional<Identity> old_key;
  std::optional<Identity> thief;
  Lease lagging;  // of the process in seat 3 that is kept behind
  Epoch epoch;
  Height fork;
  View old_view;
  View view;  // that the thief leads
  std::map<Seat, SharedSummary> overheard;
  std::map<Seat, SignedViewChange> changes;
};

// Seat 2 has executed the epoch to its end and still votes in it, so it would vote for the rival.
TEST_P(MovingRivals, AnEndedKeyAndASecondSeatCannotReopenAClosedEpoch) {
  ASSERT_NO_FATAL_FAILURE(take_first_seat(1s));
  delivers = [](const Lease& /*from*/, const Lease& to, const PeerMessage& message) {
    return to.terms.seat != laggard || is_lane_traffic(message);
  };
  ASSERT_NO_FATAL_FAILURE(pay_twice());
  ASSERT_NO_FATAL_FAILURE(close_epoch_and_wait());
  ASSERT_EQ(report(witness).epoch, epoch + 1);
  ASSERT_NO_FATAL_FAILURE(take_second_seat());
  propose_rival_with_ended_key();
  expect_one_payment();
}

// Nobody who would vote for the rival has executed the block. Seat 3's old replica is cut off from its warden
// and runs on, while its successor is one of the 2f + 1 that let seat 0's disk be wiped.
TEST_P(MovingRivals, AReplacedReplicaThatNeverHeardCannotReopenAClosedEpoch) {
  ASSERT_NO_FATAL_FAILURE(take_first_seat(8s));
  delivers = [&](const Lease& from, const Lease& to, const PeerMessage& message) {
    if (from == lagging || to == lagging) return is_lane_traffic(message);
    if (const auto* progress = as<Progress>(message); progress != nullptr && progress->epoch == epoch)
      return false;
    return to.terms.seat != witness ||
           (std::holds_alternative<OrderingMessage>(message) && !is<Commit>(message));
  };
  ASSERT_NO_FATAL_FAILURE(pay_twice());
  stage().add_cut([host = machines(laggard).incumbent()->host->site()](Site from, Site to) {
    return std::set{from, to} == std::set{host, warden_site(laggard)};
  });
  rebuild(laggard);
  ASSERT_TRUE(until([&] { return seated(laggard) == Incarnation{3}; }, 8s));
  ASSERT_NO_FATAL_FAILURE(close_epoch_and_wait());
  ASSERT_EQ(report(witness).executed, fork - 1);
  ASSERT_NO_FATAL_FAILURE(take_second_seat());
  propose_rival_with_ended_key();
  expect_one_payment();
}

// Every view change is live. As the leader, seat 0 had seat 3 prepare the rival. That vote and the two stolen
// keys make a lock in the very view that decided the true block.
TEST_P(MovingRivals, AForgedLockWinsNoTie) {
  ASSERT_NO_FATAL_FAILURE(take_first_seat(1s));
  std::optional<Prepare> prepared;
  bool equivocating = false;
  delivers = [&](const Lease& from, const Lease& to, const PeerMessage& message) {
    if (const auto* vote = as<Prepare>(message); vote != nullptr && from == lagging) {
      if (to == old_key->lease) prepared = *vote;  // only the attacker hears it
      return false;
    }
    if (const auto* proposal = as<Proposal>(message); proposal != nullptr && equivocating)
      return to == lagging && proposal->block.height == fork &&
             tip_in(proposal->block.tips, {laggard}).number > 0;
    return to.terms.seat != laggard || is_lane_traffic(message);
  };
  ASSERT_NO_FATAL_FAILURE(pay_twice());
  const Proposal rival = rival_by(*old_key, old_view);
  equivocating = true;
  broadcast(*old_key, OrderingMessage(rival));
  ASSERT_TRUE(until([&] { return prepared.has_value(); }, 200ms));
  equivocating = false;
  ASSERT_EQ(prepared->ballot, ballot_of(old_view, rival.block));
  ASSERT_NO_FATAL_FAILURE(close_epoch_and_wait());

  ASSERT_NO_FATAL_FAILURE(take_second_seat());
  const Lock forged{old_view,
                    rival.block,
                    {{old_key->lease, sign(*old_key, prepared->ballot)},
                     {thief->lease, sign(*thief, prepared->ballot)},
                     {lagging, prepared->signature}}};
  send(NewView{epoch, view, {view_change_by(*thief, {forged}), changes.at(witness), changes.at(laggard)}});
  const Ballot ballot = ballot_of(view, rival.block);
  send(Prepare{ballot, sign(*thief, ballot)});
  send(Commit{ballot});
  expect_one_payment();
}

// Why locks must count on ended leases: the block is executed and answered, and then only its locks survive.
TEST_P(MovingRivals, ASavedTransferOutlastsAPowerCutOfThreeLeasesWithOneSeatSilent) {
  ASSERT_NO_FATAL_FAILURE(begin_with_fresh_seat_zero());
  pay();
  ASSERT_TRUE(until([&] { return has_verdict(0); }, 1s));
  restart({0, 1, 2, 3}, 3 * lease());
  delivers = [](const Lease& from, const Lease& /*to*/, const PeerMessage& /*message*/) {
    return from.terms.seat != 1;
  };
  ASSERT_TRUE(waits_for_the_word({0, 2, 3}));
  ASSERT_TRUE(until([&] { return seated(0) > Incarnation{2}; }, 60s));
  EXPECT_TRUE(settles());
}

INSTANTIATE_TEST_SUITE_P(PeriodInSeconds, MovingRivals, moving_attacker_periods,
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace keelhold::sim
