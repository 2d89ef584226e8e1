// W1310: the ledger settles a return whatever it claims, so whoever reads one compares it with its original.

#include "client/core/returns.hpp"

#include "unit/client/gateway_fixture.hpp"

namespace keelhold::fakes {
namespace {

class Returns : public OneGateway {
 protected:
  // Member 1 truly returns a part of a new payment from account 0.
  ReturnPayment true_return() {
    std::optional<ReadReply<ReturnPayment>> whole;
    const Position original = pay({0, 1, 5}).position;
    complete_return(*other, {.amount = 1, .details = {.original = original, .code = {'A', 'C', '0', '4'}}},
                    in(10s), [&](auto told) { whole = std::move(told); });
    return await(whole).value();
  }

  Position settle(const ReturnPayment& back) {
    std::optional<TransferReply> reply;
    other.pay({.key = fmt::format("return-{}", ++keys_), .operations = {back}}, in(10s),
              [&](auto told) { reply = told.front(); });
    EXPECT_EQ(await(reply).verdict, Verdict::ok);
    return await(reply).position;
  }

  std::vector<PageEntry> feed() {
    return ask<FeedEvents>(&Gateway::events, FeedCursor{}, u16{1000}, in(0s), in(10s)).value().entries;
  }

  ReturnDoubts doubts_about(const auto& entries) {
    std::optional<ReturnDoubts> doubts;
    check_returns(*gateway(), entries, in(10s), [&](const ReturnDoubts& told) { doubts = told; });
    return await(doubts);
  }

  TestGateway other{service, trust, 1, true};

 private:
  int keys_ = 0;
};

TEST_F(Returns, OnlyOneThatAgreesWithItsOriginalIsBelieved) {
  const ReturnPayment honest = true_return();
  const Position first_return = settle(honest);
  const Position declined = pay({0, 1, 2 * opening_balance}).position;
  std::optional<Position> foreign;
  ASSERT_TRUE(other.transfer(std::vector{Payment{3, 1, 5}}, never,
                             [&](auto told) { foreign = told.front().position; }));
  await(foreign);

  std::vector lies(8, honest);
  lies[0].details.original_amount = 500;
  lies[0].amount = 100;
  lies[1].details.original_time -= 1us;
  lies[2].debit = 3;
  lies[3].credit = 2;
  lies[4].details.original = first_return;
  lies[5].details.original = declined;
  lies[6].details.original = await(foreign);
  lies[7].details.original_amount = 4;
  // The first would use up what may be returned.
  std::ranges::reverse(lies);
  ReturnDoubts expected;
  for (const ReturnPayment& lie : lies) expected[settle(lie)] = ReturnDoubt::false_claim;
  // More than are sought at once.
  for (int count = 0; count < 40; ++count) settle(true_return());

  EXPECT_EQ(doubts_about(feed()), expected);
  const auto to_account_2 = doubts_about(read(2, 100).value().lines);
  EXPECT_TRUE(to_account_2.size() == 1 && expected.contains(to_account_2.begin()->first));
}

TEST_F(Returns, OneWhoseOriginalIsLostIsUncheckedAndStopsNoFeed) {
  const Position position = settle(true_return());
  const std::vector<PageEntry> events = feed();
  for (Manners& manners : service.manners) {
    manners.misread = [](ToDoor& message) {
      if (auto* asked = std::get_if<ReadPage>(&message)) asked->page.start = EntriesFrom{99};
    };
  }
  EXPECT_EQ(doubts_about(events), (ReturnDoubts{{position, ReturnDoubt::unchecked}}));
}

// Member 1 claims originals that are not in member 0's feed, between member 0's own true returns.
class FalseReturns : public Returns {
 protected:
  void SetUp() override {
    Returns::SetUp();
    ReturnPayment lie = true_return();
    last = settle(true_return());
    const std::vector<TransferReply> foreign = by_other(std::vector<CallOperation>(lies, Payment{3, 1, 1}));
    std::vector<CallOperation> claims;
    for (const TransferReply& named : foreign) {
      lie.details.original = named.position;
      claims.emplace_back(lie);
    }
    for (const TransferReply& settled : by_other(claims)) EXPECT_EQ(settled.verdict, Verdict::ok);
    const Position received = by_other({Payment{1, 0, 5}}).front().position;
    std::optional<ReadReply<ReturnPayment>> whole;
    complete_return(*gateway(),
                    {.amount = 1, .details = {.original = received, .code = {'A', 'C', '0', '4'}}}, in(10s),
                    [&](auto told) { whole = std::move(told); });
    std::optional<TransferReply> reply;
    gateway().pay({.key = "own", .operations = {await(whole).value()}}, in(10s),
                  [&](auto told) { reply = told.front(); });
    own = await(reply).position;
    page = feed();
  }

  std::vector<TransferReply> by_other(std::vector<CallOperation> operations) {
    std::optional<std::vector<TransferReply>> replies;
    other.pay({.key = fmt::format("at-{}", service.journal.size()), .operations = std::move(operations)},
              in(10s), [&](auto told) { replies.emplace(told.begin(), told.end()); });
    return await(replies);
  }

  std::span<const PageEntry> alone(Position position) {
    return {&*std::ranges::find(page, position, &PageEntry::position), 1};
  }

  static constexpr std::size_t lies = 600;
  Position last = 0;  // member 1's true return
  Position own = 0;
  std::vector<PageEntry> page;
};

TEST_F(FalseReturns, TakeLittleOfAReadersTimeAndHideNoOtherMembersReturn) {
  const Time start = in(0s);
  for (int pages = 0; pages < 100; ++pages) {
    const ReturnDoubts doubts = doubts_about(page);
    ASSERT_GE(doubts.size(), lies);
    ASSERT_FALSE(doubts.contains(own));
  }
  EXPECT_LT(in(0s) - start, 5s) << "of simulated time";

  EXPECT_EQ(doubts_about(page).at(last), ReturnDoubt::unchecked);
  EXPECT_EQ(doubts_about(alone(last)), ReturnDoubts{});
  const Position lie = last + lies + 1;
  EXPECT_EQ(doubts_about(alone(lie)), (ReturnDoubts{{lie, ReturnDoubt::false_claim}}));
  run_for(1min);
  EXPECT_FALSE(doubts_about(page).contains(last));
}

TEST_F(FalseReturns, ThatNameLostHistoryCostOneTimeoutAndHideNoOtherMembersReturn) {
  for (Manners& manners : service.manners) {
    manners.tamper = [](FromDoor& message) {
      const auto* reply = std::get_if<PageReply>(&message);
      return reply == nullptr || !reply->page.entries.empty();
    };
  }
  const Time start = in(0s);
  for (int pages = 0; pages < 10; ++pages) ASSERT_FALSE(doubts_about(page).contains(own));
  EXPECT_LT(in(0s) - start, 15s) << "of simulated time";
}

TEST_F(FalseReturns, AreSuspectedNoLongerForAStallThatManyReadersShared) {
  const std::array two{alone(last).front(), alone(own).front()};
  const auto sound = service.manners;
  for (Manners& manners : service.manners) manners.tamper = [](FromDoor& /*message*/) { return false; };
  std::vector<ReturnDoubts> told;
  for (int reader = 0; reader < 8; ++reader)
    check_returns(*gateway(), two, in(10s), [&](const ReturnDoubts& doubts) { told.push_back(doubts); });
  run_for(12s);
  ASSERT_EQ(told.size(), 8U);
  EXPECT_EQ(told.back().at(last), ReturnDoubt::unchecked);
  service.manners = sound;
  run_for(90s);
  EXPECT_EQ(doubts_about(two), ReturnDoubts{});
}

}  // namespace
}  // namespace keelhold::fakes
