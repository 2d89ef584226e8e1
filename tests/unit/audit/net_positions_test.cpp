#include "audit/net_positions.hpp"

#include <gtest/gtest.h>

#include "protocol/limits.hpp"

namespace keelhold {
namespace {

Entry paid(MemberId payer, MemberId payee, Amount amount, Duration time = {}) {
  return {.first_member = payer, .second_member = payee, .time = Time(time), .amount = amount};
}

// Entry n is made at second n.
NetPositions sum_up(std::vector<Entry> journal, JournalRange range = {}) {
  NetPositions positions(range);
  for (Position position = 0; position < journal.size(); ++position) {
    journal[position].time = Time(std::chrono::seconds(position));
    positions.add(position, journal[position]);
  }
  return positions;
}

std::vector<Entry> a_day() {
  return {{.first_member = 7, .amount = 2, .tail = tail::Opening{7}},
          paid(0, 1, 10),
          paid(1, 7, 3),
          {.verdict = Verdict::insufficient_funds, .first_member = 0, .amount = 500},
          paid(0, 0, 20),
          {.first_member = 7, .first_is_payee = true, .amount = 40, .tail = tail::Funding{}},
          {.first_member = 0, .amount = 1000, .tail = tail::VoidIds{}},
          paid(1, 0, 1)};
}

TEST(NetPositions, CountOnlyMoneyThatCrossedBetweenInstitutions) {
  const auto flows = sum_up(a_day()).flows();
  EXPECT_EQ(flows.size(), 3U);
  EXPECT_TRUE(flows.at(0).net() == -9 && flows.at(0).within == 20);
  EXPECT_TRUE(flows.at(1).received == 10 && flows.at(1).paid == 4);
  EXPECT_TRUE(flows.at(7).net() == 3 && flows.at(7).funded == 40);
}

TEST(NetPositions, CountCapturesReturnsAndDefundingButNoHold) {
  const auto flows = sum_up({{.first_member = 0, .second_member = 1, .amount = 1000, .tail = tail::Hold{}},
                             {.first_member = 1,
                              .second_member = 0,
                              .first_is_payee = true,
                              .amount = 100,
                              .tail = tail::Capture{}},
                             {.first_member = 1, .second_member = 0, .amount = 10, .tail = tail::Return{}},
                             {.first_member = 0, .amount = 1, .tail = tail::Defunding{}}})
                         .flows();
  EXPECT_TRUE(flows.at(0).paid == 100 && flows.at(0).received == 10 && flows.at(0).funded == -1);
}

TEST(NetPositions, KeepToTheRange) {
  for (const JournalRange range :
       {JournalRange{Position{2}, Position{7}}, JournalRange{Time(2s), Time(7s)}}) {
    const NetPositions positions = sum_up(a_day(), range);
    EXPECT_EQ(positions.first(), 2U);
    EXPECT_EQ(positions.end(), 7U);
    EXPECT_TRUE(positions.flows().at(0).net() == 0 && positions.flows().at(7).net() == 3);
  }
}

TEST(NetPositions, CountMisdatedEntriesAtTheTimeWhenThatWasPutRight) {
  const std::vector<Entry> journal{paid(0, 1, 1, 5s),
                                   paid(0, 1, 10, 25s),
                                   {.time = Time(15s), .tail = tail::SetTime{}},
                                   paid(0, 1, 100, 16s),
                                   paid(0, 1, 1000, 26s)};
  const auto paid_in_ten_seconds_from = [&](Duration from) {
    NetPositions positions({Time(from), Time(from + 10s)});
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
  NetPositions positions(range);
  positions.add(0, paid(0, 1, 1, 5s));
  positions.add(1, paid(0, 1, 10, 1000h));
  ASSERT_TRUE(positions.flows().at(0).paid == 1);
  const BlockHeader misdated{.time = Time(1000h), .journal_size = 2};
  EXPECT_FALSE(is_closed(range, misdated));
  EXPECT_TRUE(is_closed({Position{0}, Position{2}}, misdated));
  EXPECT_FALSE(is_closed({Position{0}, Position{3}}, misdated));
  positions.add(2, {.time = Time(9s), .tail = tail::SetTime{}});
  ASSERT_TRUE(positions.flows().at(0).paid == 11);
  // Even with every clock right, an order that is under way may be dated before the newest block.
  EXPECT_FALSE(is_closed(range, {.time = Time(12s), .journal_size = 3}));
  positions.add(3, {.time = Time(12s)});
  positions.add(4, {.time = Time(9s), .tail = tail::SetTime{}});
  positions.add(5, paid(0, 1, 100, 9s));
  EXPECT_TRUE(positions.flows().at(0).paid == 111);
}

TEST(NetPositions, DoNotOverflow) {
  std::vector<Entry> journal;
  for (MemberId turn = 0; turn < 8; ++turn) {
    journal.push_back(paid(turn % 2, 1 - turn % 2, limits::money));
  }
  EXPECT_TRUE(sum_up(journal).flows().at(0).paid == NetPositions::Sum{limits::money} * 4);
}

}  // namespace
}  // namespace keelhold
