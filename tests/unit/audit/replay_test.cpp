#include "audit/replay.hpp"

#include <gtest/gtest.h>

#include "protocol/limits.hpp"

namespace keelhold {
namespace {

// Gateway 0 and the even accounts are of institution 0. Each account begins with 100.
bool passes(const std::vector<JournalEntry>& journal) {
  Replay replay({.accounts = 8, .gateways = 2, .institutions = 2, .balance = 100});
  return std::ranges::all_of(journal,
                             [&](const JournalEntry& entry) { return replay.apply(entry).has_value(); });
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

TEST(Replays, RefuseASettledTransferThatShouldHaveBeenDeclined) {
  EXPECT_TRUE(passes({paid(1, 0, 100)}));
  EXPECT_FALSE(passes({paid(1, 0, 101)}));
  EXPECT_FALSE(passes({paid(1, 1)}));
  EXPECT_FALSE(passes({paid(1, 0, 0)}));
}

TEST(Replays, RefuseASecondVerdictForAnId) {
  EXPECT_TRUE(passes({paid(2, 0), paid(1, 2), voided(3, 2), paid(5, 4)}));
  EXPECT_FALSE(passes({paid(1, 0), paid(1, 2)}));
  EXPECT_FALSE(passes({paid(2, 0), paid(2, 2)}));
  EXPECT_FALSE(passes({voided(1, 2), paid(2, 2)}));
  EXPECT_FALSE(passes({paid(2, 0), voided(1, 2)}));
  EXPECT_FALSE(passes({paid(1, 0), voided(1, 1)}));
  EXPECT_FALSE(passes({paid(1 + limits::id_window, 0)}));
}

TEST(Replays, RefuseWhatARevokedGatewayDid) {
  const JournalEntry revoked{.kind = EntryKind::revocation, .id = 1};
  EXPECT_TRUE(passes({paid(1, 0), revoked}));
  EXPECT_FALSE(passes({revoked, paid(1, 0)}));
  EXPECT_FALSE(passes({revoked, voided(1, 1)}));
}

TEST(Replays, LetAnUpgradeVoidOnlyWhatARevokedGatewayHadSkipped) {
  const JournalEntry revoked{.kind = EntryKind::revocation, .id = 1};
  EXPECT_TRUE(passes({paid(3, 0), revoked, voided(1, 2)}));
  EXPECT_FALSE(passes({paid(3, 0), revoked, voided(1, 2), voided(4, 1)}));
}

TEST(Replays, RefuseAnOperatorsOrderTwiceOrBeyondItsLimits) {
  EXPECT_TRUE(passes({funded(1, 0), funded(2, 1, limits::money - 801)}));
  EXPECT_FALSE(passes({funded(1, 0), funded(1, 1)}));
  EXPECT_FALSE(passes({funded(1, 0), funded(2, 1, limits::money - 800)}));
  EXPECT_TRUE(passes({{.kind = EntryKind::admission, .gateway = 1, .id = 1, .debit = 1}}));
  EXPECT_FALSE(passes({{.kind = EntryKind::admission, .gateway = 1, .id = 1, .debit = 0}}));
}

TEST(Replays, RefuseAStatementThatSkipsAnEntryAndTimeThatGoesBack) {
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

}  // namespace
}  // namespace keelhold
