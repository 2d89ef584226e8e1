#include "audit/net_positions.hpp"

#include <gtest/gtest.h>

#include "protocol/limits.hpp"

namespace keelhold {
namespace {

constexpr Opening opening{.accounts = 4, .gateways = 2, .institutions = 2, .balance = 100};

// Entry n is made at second n.
NetPositions sum_up(std::vector<JournalEntry> journal, JournalRange range = {}) {
  NetPositions positions(opening, range);
  for (Position position = 0; position < journal.size(); ++position) {
    journal[position].time = Time(std::chrono::seconds(position));
    positions.add(position, journal[position]);
  }
  return positions;
}

std::vector<JournalEntry> a_day() {
  return {{.kind = EntryKind::opening, .debit = 7, .credit = 4, .amount = 2},
          {.debit = 0, .credit = 1, .amount = 10},
          {.debit = 1, .credit = 5, .amount = 3},
          {.outcome = Outcome::insufficient_funds, .debit = 0, .credit = 1, .amount = 500},
          {.debit = 0, .credit = 2, .amount = 20},
          {.kind = EntryKind::funding, .credit = 4, .amount = 40},
          {.kind = EntryKind::void_ids, .amount = 1000},
          {.debit = 3, .credit = 0, .amount = 1}};
}

TEST(NetPositions, CountOnlyMoneyThatCrossedBetweenInstitutions) {
  const auto flows = sum_up(a_day()).flows();
  EXPECT_EQ(flows.size(), 3U);
  EXPECT_TRUE(flows.at(0).net() == -9 && flows.at(0).within == 20);
  EXPECT_TRUE(flows.at(1).received == 10 && flows.at(1).paid == 4);
  EXPECT_TRUE(flows.at(7).net() == 3 && flows.at(7).funded == 40);
}

TEST(NetPositions, KeepToTheRangeButKnowAccountsOpenedBeforeIt) {
  for (const JournalRange range :
       {JournalRange{Position{2}, Position{7}}, JournalRange{Time(2s), Time(7s)}}) {
    const NetPositions positions = sum_up(a_day(), range);
    EXPECT_EQ(positions.first(), 2U);
    EXPECT_EQ(positions.end(), 7U);
    EXPECT_TRUE(positions.flows().at(0).net() == 0 && positions.flows().at(7).net() == 3);
  }
}

TEST(NetPositions, CountMisdatedEntriesAtTheTimeWhenThatWasPutRight) {
  const std::vector<JournalEntry> journal{{.debit = 0, .credit = 1, .amount = 1, .time = Time(5s)},
                                          {.debit = 0, .credit = 1, .amount = 10, .time = Time(25s)},
                                          {.kind = EntryKind::set_time, .time = Time(15s)},
                                          {.debit = 0, .credit = 1, .amount = 100, .time = Time(16s)},
                                          {.debit = 0, .credit = 1, .amount = 1000, .time = Time(26s)}};
  const auto paid_in_ten_seconds_from = [&](Duration from) {
    NetPositions positions(opening, {Time(from), Time(from + 10s)});
    for (Position position = 0; position < journal.size(); ++position)
      positions.add(position, journal[position]);
    return static_cast<u64>(positions.flows().at(0).paid);
  };
  EXPECT_EQ(paid_in_ten_seconds_from(0s), 1U);
  EXPECT_EQ(paid_in_ten_seconds_from(10s), 110U);
  EXPECT_EQ(paid_in_ten_seconds_from(20s), 1000U);
}

// The order is dated by the seats' clocks, which may be behind the auditor's, or be quoted late.
TEST(NetPositions, NoRangeOfDatesIsClosedSinceTheTimeMayBeSetBack) {
  const JournalRange range{Time(0s), Time(10s)};
  NetPositions positions(opening, range);
  positions.add(0, {.debit = 0, .credit = 1, .amount = 1, .time = Time(5s)});
  positions.add(1, {.debit = 0, .credit = 1, .amount = 10, .time = Time(1000h)});
  ASSERT_TRUE(positions.flows().at(0).paid == 1);
  const BlockHeader misdated{.time = Time(1000h), .journal_size = 2};
  EXPECT_FALSE(is_closed(range, misdated));
  EXPECT_TRUE(is_closed({Position{0}, Position{2}}, misdated));
  EXPECT_FALSE(is_closed({Position{0}, Position{3}}, misdated));
  positions.add(2, {.kind = EntryKind::set_time, .time = Time(9s)});
  ASSERT_TRUE(positions.flows().at(0).paid == 11);
  // Even with every clock right, an order that is under way may be dated before the newest block.
  EXPECT_FALSE(is_closed(range, {.time = Time(12s), .journal_size = 3}));
  positions.add(3, {.time = Time(12s)});
  positions.add(4, {.kind = EntryKind::set_time, .time = Time(9s)});
  positions.add(5, {.debit = 0, .credit = 1, .amount = 100, .time = Time(9s)});
  EXPECT_TRUE(positions.flows().at(0).paid == 111);
}

TEST(NetPositions, DoNotOverflow) {
  std::vector<JournalEntry> journal;
  for (AccountId turn = 0; turn < 8; ++turn) {
    journal.push_back({.debit = turn % 2, .credit = 1 - turn % 2, .amount = limits::money});
  }
  EXPECT_TRUE(sum_up(journal).flows().at(0).paid == NetPositions::Sum{limits::money} * 4);
}

}  // namespace
}  // namespace keelhold
