// Recoveries that lose the journal's end, with numbers that callers were told.

#include <gtest/gtest.h>

#include "ledger/invariants.hpp"
#include "ledger/test_ledger.hpp"

namespace keelhold::fakes {
namespace {

TEST(LostNumbers, NameNothingHoweverOftenOneBackupIsRestored) {
  std::set<AccountId> accounts;
  std::set<Position> holds;
  std::set<TransferId> ids;
  for (int restores = 0; restores < 4; ++restores) {
    TestLedger test;
    const Position kept = test.call(0, PlaceHold{{0, 1, 5}, 60}).position;
    if (restores > 0) test.run(Recovery{TestLedger::start + restores * 1s});
    const CallResult hold = test.call(0, PlaceHold{{0, 1, 7}, 60});
    const AccountId account = test.call(0, OpenOwnAccounts{1}).filled_in.at(0).credit;

    for (const Position lost : holds) {
      EXPECT_EQ(test.call(1, CaptureHold{lost}).verdict, Verdict::no_open_hold);
      EXPECT_EQ(test.call(1, VoidHold{lost}).verdict, Verdict::no_open_hold);
    }
    for (const AccountId lost : accounts) {
      EXPECT_EQ(test.call(1, MakeTransfer{1, lost, 1}).verdict, Verdict::invalid);
      EXPECT_EQ(test.call(0, PlaceHold{{lost, 0, 1}, 60}).verdict, Verdict::invalid);
      const ReturnDetails claim{kept, 5, TestLedger::start, {'A', 'C', '0', '4'}};
      EXPECT_EQ(test.call(1, ReturnPayment{1, lost, 1, {}, claim}).verdict, Verdict::invalid);
      EXPECT_EQ(test.call(1, ReturnPayment{1, account, 1, {}, claim}).verdict, Verdict::ok);
      EXPECT_EQ(test.call(0, SetAccountState{lost, AccountState::closed}).verdict, Verdict::invalid);
      EXPECT_EQ(test.numbered(FundAccount{lost, 1}).verdict, Verdict::invalid);
      EXPECT_EQ(test.read(0, ReadBalance{lost}), ReadResult(DeclinedRead{}));
    }
    EXPECT_TRUE(accounts.insert(account).second);
    EXPECT_TRUE(holds.insert(hold.position).second);
    EXPECT_TRUE(ids.insert(hold.id).second);

    EXPECT_EQ(test.call(1, CaptureHold{kept}).filled_in.at(0).amount, 5U);
    EXPECT_EQ(test.call(1, CaptureHold{hold.position}).filled_in.at(0).amount, 7U);
    EXPECT_EQ(test.call(1, MakeTransfer{1, account, 1}).verdict, Verdict::ok);
    EXPECT_TRUE(check_invariants(test));
  }
}

TEST(Numberings, HaveNoIndexForWhatTheySkip) {
  const Numbering numbers{{{3, 100}, {3, 200}, {5, 900}}};
  ASSERT_TRUE(numbers.is_sound(5));
  std::vector<u64> given;
  for (u64 number = 0; number < 902; ++number) {
    const auto index = numbers.index_of(number);
    if (!index) continue;
    EXPECT_EQ(*index, given.size());
    given.push_back(numbers.number_of(*index));
  }
  EXPECT_EQ(given, (std::vector<u64>{0, 1, 2, 200, 201, 900, 901}));
  EXPECT_FALSE(numbers.is_sound(4));
  EXPECT_FALSE((Numbering{{{3, 100}, {5, 101}}}.is_sound(5)));
  EXPECT_FALSE((Numbering{{{3, ~u64{0}}}}.is_sound(5)));
}

}  // namespace
}  // namespace keelhold::fakes
