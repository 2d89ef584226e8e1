#include "consensus/leader_debts.hpp"

#include <gtest/gtest.h>

#include "fakes/test_cluster.hpp"

namespace keelhold {
namespace {

struct Debts : testing::Test {
  void lead(Seat seat, Duration length) {
    leader = seat;
    debts.update(now, leader, jitter);
    debts.update(now += length, leader, jitter);
  }

  // How much of that stall the leader gets through.
  Duration stall(Duration length = 1h) {
    for (Duration overdue = 1ms; overdue <= length; overdue += 1ms) {
      debts.charge(overdue, 1ms);
      debts.update(now += 1ms, leader, jitter);
      if (debts.has_spent_allowance()) return overdue;
    }
    return length;
  }

  // Whether it can stall like that for ten minutes.
  bool keeps_up(Duration length, Duration gap) {
    for (const Time end = now + 10min; now < end && !debts.has_spent_allowance();) {
      lead(leader, gap - length);
      stall(length);
    }
    return !debts.has_spent_allowance();
  }

  fakes::TestCluster keys{{.seats = 7}};
  LeaderDebts debts{keys.cluster()};
  Time now{24h};
  Seat leader = 0;
  Duration jitter{};
};

TEST_F(Debts, AmongSteadySeatsALeaderMayBeOverdueForUnderAHundredthOfTheTime) {
  EXPECT_TRUE(keeps_up(2ms, 500ms));
  EXPECT_FALSE(keeps_up(2ms, 200ms));
}

TEST_F(Debts, AStallIsRepaidInTheStatedTime) {
  EXPECT_TRUE(keeps_up(50ms, LeaderDebts::time_to_repay(50ms)));
  EXPECT_FALSE(keeps_up(50ms, LeaderDebts::time_to_repay(50ms) * 2 / 3));
}

// Stalls of 100 ms in every 2 s add 2.5 ms to the average ping.
TEST_F(Debts, ALeaderMayStallAsTheOthersDoButNotTwiceAsOften) {
  jitter = 2500us;
  EXPECT_TRUE(keeps_up(100ms, 2s));
  EXPECT_FALSE(keeps_up(100ms, 1s));
}

TEST_F(Debts, NoJitterExcusesALongStallAndANewLeaderGetsLess) {
  jitter = 50ms;
  lead(1, 2s);
  EXPECT_EQ(stall(), 300ms);
  lead(2, 0s);
  EXPECT_EQ(stall(), 120ms);
}

TEST_F(Debts, SeatsThatLeadInRelayGainNothingByCuttingAStallIntoPieces) {
  Duration total{};
  for (int turn = 0; !debts.has_spent_allowance(); ++turn) {
    lead(static_cast<Seat>(1 + turn % 2), 10ms);
    total += stall(10ms);
  }
  EXPECT_LT(total, 2 * LeaderDebts::min_stall + 20ms);
}

TEST_F(Debts, OnlyFPlusOneLateSeatsClearThem) {
  for (const Seat seat : {1, 2, 1, 2, 3}) {
    lead(seat, 0s);
    stall();
    debts.on_complaint();
    EXPECT_EQ(debts.is_in_arrears(), seat != 3);
  }
  lead(1, 0s);
  EXPECT_FALSE(debts.is_in_arrears());
}

}  // namespace
}  // namespace keelhold
