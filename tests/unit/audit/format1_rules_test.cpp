#include "audit/replay.hpp"

#include <gtest/gtest.h>

#include "protocol/journal_entry.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

// Gateway 0 and the even accounts are of institution 0. Each account begins with 100.
bool passes(const std::vector<JournalEntry>& journal) {
  Replay replay({.accounts = 8, .gateways = 2, .institutions = 2, .balance = 100});
  return std::ranges::all_of(
      journal, [&](const JournalEntry& entry) { return replay.apply(encode(entry)).has_value(); });
}

JournalEntry paid(TransferId id, AccountId debit, Amount amount = 1) {
  return {.id = id, .debit = debit, .credit = debit + 1, .amount = amount};
}

JournalEntry voided(TransferId id, u64 count) {
  return {.kind = EntryKind::void_ids, .id = id, .amount = count};
}

JournalEntry funded(u64 serial, AccountId account, Amount amount = 1) {
  return {.kind = EntryKind::funding, .id = serial, .credit = account, .amount = amount};
}

TEST(Format1Replays, RefuseASettledTransferThatShouldHaveBeenDeclined) {
  EXPECT_TRUE(passes({paid(1, 0, 100)}));
  EXPECT_FALSE(passes({paid(1, 0, 101)}));
  EXPECT_FALSE(passes({paid(1, 1)}));
  EXPECT_FALSE(passes({paid(1, 0, 0)}));
}

TEST(Format1Replays, RefuseASecondVerdictForAnId) {
  EXPECT_TRUE(passes({paid(2, 0), paid(1, 2), voided(3, 2), paid(5, 4)}));
  EXPECT_FALSE(passes({paid(1, 0), paid(1, 2)}));
  EXPECT_FALSE(passes({paid(2, 0), paid(2, 2)}));
  EXPECT_FALSE(passes({voided(1, 2), paid(2, 2)}));
  EXPECT_FALSE(passes({paid(2, 0), voided(1, 2)}));
  EXPECT_FALSE(passes({paid(1, 0), voided(1, 1)}));
  EXPECT_FALSE(passes({paid(1 + 8192, 0)}));
}

TEST(Format1Replays, RefuseWhatARevokedGatewayDid) {
  const JournalEntry revoked{.kind = EntryKind::revocation, .id = 1};
  EXPECT_TRUE(passes({paid(1, 0), revoked}));
  EXPECT_FALSE(passes({revoked, paid(1, 0)}));
  EXPECT_FALSE(passes({revoked, voided(1, 1)}));
}

TEST(Format1Replays, LetAnUpgradeVoidOnlyWhatARevokedGatewayHadSkipped) {
  const JournalEntry revoked{.kind = EntryKind::revocation, .id = 1};
  EXPECT_TRUE(passes({paid(3, 0), revoked, voided(1, 2)}));
  EXPECT_FALSE(passes({paid(3, 0), revoked, voided(1, 2), voided(4, 1)}));
}

TEST(Format1Replays, RefuseAnOperatorsOrderTwiceOrBeyondItsLimits) {
  EXPECT_TRUE(passes({funded(1, 0), funded(2, 1, limits::money - 801)}));
  EXPECT_FALSE(passes({funded(1, 0), funded(1, 1)}));
  EXPECT_FALSE(passes({funded(1, 0), funded(2, 1, limits::money - 800)}));
  EXPECT_TRUE(passes({{.kind = EntryKind::admission, .gateway = 1, .id = 1, .debit = 1}}));
  EXPECT_FALSE(passes({{.kind = EntryKind::admission, .gateway = 1, .id = 1, .debit = 0}}));
}

TEST(Format1Replays, RefuseAStatementThatSkipsAnEntryAndTimeThatGoesBack) {
  JournalEntry second = paid(2, 0);
  second.previous_of_debit = 0;
  EXPECT_FALSE(passes({paid(1, 0), second}));
  std::swap(second.previous_of_debit, second.previous_of_credit);
  EXPECT_FALSE(passes({paid(1, 0), second}));
  second.previous_of_debit = 0;
  EXPECT_TRUE(passes({paid(1, 0), second}));
  second.time -= 1us;
  EXPECT_FALSE(passes({paid(1, 0), second}));
}

TEST(Format1Replays, RefuseANeedlessDeclineAndOtherWrongFields) {
  EXPECT_FALSE(passes({{.outcome = Outcome::insufficient_funds, .id = 1, .credit = 1, .amount = 1}}));
  EXPECT_FALSE(passes({{.gateway = 99, .id = 1, .credit = 1, .amount = 1}}));
  EXPECT_FALSE(passes({voided(2, 1)}));
  EXPECT_FALSE(passes({voided(1, ~u64{0})}));
  EXPECT_FALSE(passes({funded(1, 8)}));
  EXPECT_TRUE(passes({{.kind = EntryKind::opening, .id = 1, .credit = 8, .amount = 1}}));
  EXPECT_FALSE(passes({{.kind = EntryKind::opening, .id = 1, .credit = 7, .amount = 1}}));
}

TEST(Format1Replays, RefuseToVoidMuchOfTheUpperHalfOfTheIds) {
  constexpr TransferId half = TransferId{1} << 63;
  constexpr u64 step = u64{1} << 22;
  EXPECT_TRUE(passes({voided(1, half - 1), voided(half, step)}));
  EXPECT_FALSE(passes({voided(1, half - 1), voided(half, step), voided(half + step, step + 1)}));
}

TEST(Format1Replays, LetOnlyAnOperatorsOrderSetTheTimeBack) {
  const auto accepts = [](JournalEntry second) {
    second.id = 2;
    second.time = Time(5us);
    return passes({{.kind = EntryKind::revocation, .id = 1, .time = Time(1000h)}, second});
  };
  EXPECT_TRUE(accepts({.kind = EntryKind::set_time, .amount = 5}));
  EXPECT_FALSE(accepts({.kind = EntryKind::set_time, .amount = 6}));
  EXPECT_FALSE(accepts({.kind = EntryKind::set_time, .outcome = Outcome::invalid, .amount = ~u64{0}}));
  EXPECT_FALSE(accepts({.kind = EntryKind::revocation}));
}

}  // namespace
}  // namespace keelhold
