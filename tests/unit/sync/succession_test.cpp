// The order of succession and the pace of handovers, as the state machine keeps them.

#include <gtest/gtest.h>

#include "execution/state_machine.hpp"
#include "fakes/test_cluster.hpp"
#include "unit/sync/results.hpp"

namespace keelhold {
namespace {

using Seats = std::vector<Seat>;

Seats turns_of(const EpochTerms& terms) {
  Seats turns;
  for (View view; view.value < terms.roster.size(); ++view) turns.push_back(terms.leader_of(view));
  return turns;
}

class RankedSeats : public testing::Test {
 protected:
  explicit RankedSeats(LedgerVersion version = 3) : keys({.seats = 7, .opening_version = version}) {}

  StateMachine first_state() const {
    Ledger ledger = Ledger::open(keys.cluster(), keys.gateway_keys());
    return StateMachine::restore(keys.cluster(), StateMachine::first_snapshot(keys.cluster(), ledger))
        .value();
  }

  // Every leader names seat 6 as its deputy.
  Execution execute(Seat leader, const std::vector<Request>& requests) {
    const Tip tip{{0}, {1, 1}, state.height().value + 1};
    const Block block{state.chain().terms.epoch, state.height() + 1, now, leader, 6, {tip}};
    return state.execute(block, {make_batch({}, requests)});
  }

  Request handover_of(Seat seat) const {
    const Incarnation from = state.chain().header.roster[seat];
    return keys.request(HandoverOrder{seat, from, from + 1});
  }

  // A second after the last block.
  bool hands_over(Seat seat, Seat leader = 0) {
    now += 1s;
    return execute(leader, {handover_of(seat)}).ends_epoch;
  }

  int handovers_in_a_row(Seat seat) {
    int count = 0;
    while (count < 100 && hands_over(seat)) ++count;
    return count;
  }

  bool ends_epoch_after(Duration time, Seat leader) {
    now += time;
    return execute(leader, {}).ends_epoch;
  }

  Seats turns() const { return turns_of(state.chain().terms); }

  bool is_restored_with(const std::function<void(ChainSinceVersion3&)>& change) {
    Snapshot pages = state.snapshot();
    Chain chain = state.chain();
    change(chain.since_version_3.value.value());
    pages.front() = std::make_shared<const Bytes>(encode(chain));
    return StateMachine::restore(keys.cluster(), pages).has_value();
  }

  fakes::TestCluster keys;
  StateMachine state = first_state();
  Time now = fakes::start_of_time;
};

TEST_F(RankedSeats, TheSecondStandsInWhoeverIsNamedAsDeputy) {
  ASSERT_TRUE(hands_over(0));
  EXPECT_EQ(turns(), (Seats{1, 2, 3, 4, 5, 6, 0}));
}

TEST_F(RankedSeats, ALeaderCannotSkipTheSecondByLeavingInTheSameBlock) {
  ASSERT_TRUE(execute(0, {handover_of(1), handover_of(0)}).ends_epoch);
  EXPECT_EQ(turns().front(), 1);
}

TEST_F(RankedSeats, PeriodsOfRebuildsLeaveTheLeadWhereItWas) {
  for (int turn = 0; turn < 21; ++turn) {
    now += 1s;
    ASSERT_TRUE(hands_over(static_cast<Seat>(turn % 7), turns().front()));
    EXPECT_EQ(turns().front(), turn % 7 == 0 ? 1 : 0);
  }
}

TEST_F(RankedSeats, AStandInLeadsForSixSeconds) {
  EXPECT_FALSE(ends_epoch_after(10s, 0));
  ASSERT_TRUE(hands_over(0));
  EXPECT_FALSE(ends_epoch_after(5999ms, 1));
  EXPECT_TRUE(ends_epoch_after(1ms, 1));
  EXPECT_EQ(turns(), (Seats{0, 1, 2, 3, 4, 5, 6}));
  EXPECT_FALSE(ends_epoch_after(10s, 0));
}

TEST_F(RankedSeats, AHandoverAtOnceDoesNotForceTheLeadOnANewReplica) {
  ASSERT_TRUE(hands_over(0));
  ASSERT_TRUE(hands_over(3, 1));
  EXPECT_EQ(turns().front(), 1);
  ASSERT_TRUE(hands_over(4, 1));
  EXPECT_EQ(turns().front(), 0);
}

TEST_F(RankedSeats, ADeposedStandInGoesToTheBack) {
  ASSERT_TRUE(hands_over(0));
  ASSERT_TRUE(ends_epoch_after(10s, 2));
  EXPECT_EQ(turns(), (Seats{0, 2, 3, 4, 5, 6, 1}));
  ASSERT_TRUE(hands_over(0));
  EXPECT_EQ(turns(), (Seats{2, 3, 4, 5, 6, 1, 0}));
}

TEST_F(RankedSeats, DeposedSeatsGoToTheBackInTheirOrderAndARebuildDoesNotBringThemForward) {
  ASSERT_TRUE(hands_over(1, 3));
  EXPECT_EQ(turns(), (Seats{3, 4, 5, 6, 0, 1, 2}));
}

TEST_F(RankedSeats, AFirstSeatThatHasTheLeadAgainNeedsNoNewEpoch) {
  ASSERT_TRUE(hands_over(0));
  EXPECT_FALSE(ends_epoch_after(10s, 0));
}

// It names seat 0, whoever leads.
TEST_F(RankedSeats, TheFillerOfAGapEndsNoStandIn) {
  ASSERT_TRUE(hands_over(3, 6));
  ASSERT_TRUE(hands_over(6, 6));
  ASSERT_EQ(turns().front(), 0);
  EXPECT_FALSE(state.execute({state.chain().terms.epoch, state.height() + 1}, {}).ends_epoch);
}

TEST_F(RankedSeats, ACheckpointHasTheTurnsOfBothOpenEpochs) {
  ASSERT_TRUE(hands_over(0));
  ASSERT_TRUE(hands_over(0, 2));
  ASSERT_TRUE(hands_over(0, 3));
  const Chain restored = StateMachine::restore(keys.cluster(), state.snapshot()).value().chain();
  EXPECT_EQ(turns_of(restored.previous_terms.value()), (Seats{2, 3, 4, 5, 6, 1, 0}));
  EXPECT_EQ(turns_of(restored.terms), (Seats{3, 4, 5, 6, 1, 2, 0}));
}

TEST_F(RankedSeats, ACheckpointWithAMalformedRankingIsRefused) {
  ASSERT_TRUE(hands_over(0));
  EXPECT_TRUE(is_restored_with([](ChainSinceVersion3& /*same*/) {}));
  EXPECT_FALSE(is_restored_with([](ChainSinceVersion3& bad) { bad.ranking.clear(); }));
  EXPECT_FALSE(is_restored_with([](ChainSinceVersion3& bad) { bad.ranking.pop_back(); }));
  EXPECT_FALSE(is_restored_with([](ChainSinceVersion3& bad) { bad.ranking[6] = 7; }));
  EXPECT_FALSE(is_restored_with([](ChainSinceVersion3& bad) { bad.previous_ranking[6] = 5; }));
  EXPECT_FALSE(is_restored_with([](ChainSinceVersion3& bad) { std::swap(bad.ranking[1], bad.ranking[2]); }));
  EXPECT_FALSE(is_restored_with([](ChainSinceVersion3& bad) { bad.tokens_full_at.pop_back(); }));
}

class RankedSeatsFromVersion2 : public RankedSeats {
 protected:
  RankedSeatsFromVersion2() : RankedSeats(2) {}
};

TEST_F(RankedSeatsFromVersion2, NothingIsRankedPacedOrStoredBeforeTheRaise) {
  ASSERT_TRUE(hands_over(0));
  EXPECT_EQ(turns(), (Seats{6, 0, 1, 2, 3, 4, 5}));
  EXPECT_FALSE(ends_epoch_after(10s, 6));
  EXPECT_EQ(handovers_in_a_row(3), 100);
  EXPECT_FALSE(state.chain().since_version_3.value.has_value());
}

TEST_F(RankedSeatsFromVersion2, TheRaiseChangesTheLeaderOfNoView) {
  ASSERT_TRUE(hands_over(3, 4));
  const Seats before = turns();
  EXPECT_FALSE(execute(4, {keys.request(numbered_command(1, RaiseVersion{3}))}).ends_epoch);
  EXPECT_EQ(turns(), before);
  ASSERT_TRUE(hands_over(4, 4));
  EXPECT_EQ(turns_of(state.chain().previous_terms.value()), before);
  EXPECT_EQ(turns(), (Seats{5, 6, 0, 1, 2, 3, 4}));
}

using HandoverPace = RankedSeats;

// The first follows the other seats, which all began at height 0.
TEST_F(HandoverPace, AfterABurstOfEightASeatHasOneInThirtySeconds) {
  EXPECT_EQ(handovers_in_a_row(3), 1 + 8);
  int count = 0;
  for (int second = 0; second < 300; ++second) count += hands_over(3) ? 1 : 0;
  EXPECT_EQ(count, 10);
}

TEST_F(HandoverPace, ManyBlocksBuyNoHandover) {
  handovers_in_a_row(3);
  for (int block = 0; block < 200; ++block) ASSERT_FALSE(ends_epoch_after(1ms, 0));
  EXPECT_FALSE(hands_over(3));
}

TEST_F(HandoverPace, FSeatsCannotMakeWayForEachOther) {
  handovers_in_a_row(3);
  ASSERT_TRUE(hands_over(4));
  EXPECT_FALSE(hands_over(3));
  ASSERT_TRUE(hands_over(5));
  EXPECT_EQ(handovers_in_a_row(3), 1);
}

TEST_F(HandoverPace, SeatsThatTakeTurnsAreNeverRefusedThoughFStayAway) {
  for (int turn = 0; turn < 200; ++turn) ASSERT_TRUE(hands_over(static_cast<Seat>(turn % 5))) << turn;
}

TEST_F(HandoverPace, NorAreSeatsThatAreAlwaysHandedOverInOneBlock) {
  for (int turn = 0; turn < 20; ++turn, now += 1s)
    ASSERT_TRUE(execute(0, {handover_of(1), handover_of(2), handover_of(3)}).ends_epoch) << turn;
}

TEST_F(HandoverPace, BackdatedBlocksEarnNothing) {
  handovers_in_a_row(3);
  for (int block = 0; block < 200; ++block) ASSERT_FALSE(ends_epoch_after(0s, 0));
  for (int round = 0; round < 50; ++round) {
    now -= 6s;
    ASSERT_FALSE(hands_over(3));
    now += 4s;
    ASSERT_FALSE(hands_over(3));
  }
}

TEST_F(HandoverPace, ClocksThatWereAheadLeaveNoDebt) {
  now += 1000h;
  handovers_in_a_row(3);
  now -= 1000h;
  for (int block = 0; block < 200; ++block) ASSERT_FALSE(ends_epoch_after(0s, 0));
  EXPECT_EQ(handovers_in_a_row(3), 8);
}

TEST_F(HandoverPace, ANewWardenDoesNotPayForWhatAThiefSpent) {
  handovers_in_a_row(3);
  const HandoverRequest first{{3, {}, Incarnation{incarnations_per_term + 1}}};
  EXPECT_TRUE(execute(0, {first}).ends_epoch);
  EXPECT_EQ(handovers_in_a_row(3), 7);
}

}  // namespace
}  // namespace keelhold
