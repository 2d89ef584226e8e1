#include "protocol/limits.hpp"
#include "unit/client/gateway_fixture.hpp"

namespace keelhold::fakes {
namespace {

TEST_F(OneGateway, TransfersGetVerdictsAndReadsSeeThem) {
  const auto replies =
      pay_all(std::vector<Payment>{{0, 1, 7}, {0, 0, 7}, {1, 0, 7}, {2, 1, opening_balance + 1}});
  const std::array outcomes{Verdict::ok, Verdict::invalid, Verdict::forbidden, Verdict::insufficient_funds};
  for (u64 index = 0; index < outcomes.size(); ++index) {
    EXPECT_EQ(replies[index].status, PayStatus::decided);
    EXPECT_EQ(replies[index].verdict, outcomes[index]);
    EXPECT_EQ(replies[index].id, index + 1);
    EXPECT_EQ(replies[index].position, index);
  }
  EXPECT_EQ(read(0)->balance, opening_balance - 7);
  EXPECT_EQ(read(1, 5)->verdict, Verdict::forbidden);
  EXPECT_EQ(read(16, 5)->verdict, Verdict::invalid);
}

TEST_F(OneGateway, APayrollOfManyCallsIsPaidOnceAndReadsNoPage) {
  const std::vector<Payment> payroll(50'017, {0, 1, 1});
  for (const TransferReply& reply : pay_all(payroll)) ASSERT_EQ(reply.verdict, Verdict::ok);
  EXPECT_EQ(read(0)->balance, opening_balance - payroll.size());
  EXPECT_EQ(service.page_queries, 0U);
}

TEST_F(OneGateway, BatchesThatWaitedAreStillExecutedWholeAndInOrder) {
  service.is_stalled = true;
  std::size_t told = 0;
  const std::vector<Payment> batch(300, {0, 1, 1});
  for (int calls = 0; calls < 60; ++calls) {
    ASSERT_TRUE(gateway().transfer(batch, never, [&](auto replies) {
      EXPECT_EQ(replies.back().position - replies.front().position, batch.size() - 1);
      ++told;
    }));
  }
  service.is_stalled = false;
  EXPECT_TRUE(service.scheduler.run_until([&] { return told == 60; }, 10s));
}

TEST_F(OneGateway, CallsShareASignatureInABacklogAndOnlyThen) {
  pay();
  constexpr u64 calls = 30;
  const auto requests_made = [&](bool is_stalled) {
    const RouterCounts before = gateway()->router().counts();
    u64 told = 0;
    service.is_stalled = is_stalled;
    for (u64 call = 0; call < calls; ++call) {
      EXPECT_TRUE(gateway().transfer(std::array{Payment{0, 1, 1}}, never, [&](auto /*replies*/) { ++told; }));
      run_for(10ms);
    }
    service.is_stalled = false;
    EXPECT_TRUE(service.scheduler.run_until([&] { return told == calls; }, 10s));
    const RouterCounts& after = gateway()->router().counts();
    return after.requests - before.requests;
  };
  EXPECT_EQ(requests_made(false), calls);
  EXPECT_LT(requests_made(true), calls / 2);
}

TEST_F(OneGateway, AskingAgainGivesTheFirstVerdictOrAConflict) {
  const TransferReply declined = pay({0, 1, opening_balance + 1});
  pay({2, 0, 10});
  const TransferReply again = ask_again(declined);
  EXPECT_EQ(again.status, PayStatus::decided);
  EXPECT_EQ(again.verdict, Verdict::insufficient_funds);
  EXPECT_EQ(again.position, declined.position);
  EXPECT_EQ(look_up(declined.id).value().position, declined.position);

  PayRequest other = *declined.call;
  std::get<MakeTransfer>(other.operations[0]).reference[0] = 1;
  EXPECT_EQ(ask_again({std::make_shared<PayRequest>(other)}).status, PayStatus::other_contents);
  EXPECT_EQ(service.count_entries(EntryType::transfer), 2U);
  for (const TransferId id : {0, 3}) EXPECT_EQ(look_up(id), tl::unexpected(ReadError::not_found));
  EXPECT_EQ(ask<PlacedEntry>(&Gateway::look_up, 1U, 1U, never), tl::unexpected(ReadError::wrong_book));
}

TEST_F(OneGateway, EqualReadsAreDifferentRequestsSoThatNoOldAnswerFits) {
  std::set<Digest> requests;
  for (Manners& manners : service.manners) {
    manners.misread = [&](ToDoor& message) {
      if (body_of(message) == CommandBody{.reads = {ReadBalance{0}}})
        requests.insert(request_digest(std::get<Submit>(message).request));
    };
  }
  // As in a process that is restored with its memory.
  const Random at_the_snapshot = service.scheduler.random();
  read(0);
  service.scheduler.random() = at_the_snapshot;
  read(0);
  std::ranges::fill(service.manners, Manners{});
  EXPECT_EQ(requests.size(), 2U);
}

TEST_F(OneGateway, ANewProcessAnswersForTheKeysOfTheLast) {
  const TransferReply first = pay();
  restart(/*takes_retries=*/true);
  EXPECT_EQ(ask_again(first).id, 1U);
  EXPECT_EQ(pay().id, 2U);
}

TEST_F(OneGateway, WithOnlyNewKeysItStartsWithOneRequestAndNoPage) {
  pay();
  restart();
  const RouterCounts& counts = gateway()->router().counts();
  EXPECT_EQ(counts.requests, 1U);
  EXPECT_EQ(pay().id, 2U);
  EXPECT_EQ(service.page_queries, 0U);
}

TEST_F(OneGateway, APassedDeadlineIsUnknownAndTheKeyStillPaysOnce) {
  service.is_stalled = true;
  const TransferReply unknown = pay({0, 1, 5}, 1s);
  EXPECT_EQ(unknown.status, PayStatus::unknown);
  EXPECT_FALSE(read(0, 0, 1s));
  EXPECT_EQ(ask_again(unknown, 1s).status, PayStatus::unknown);

  service.is_stalled = false;
  EXPECT_EQ(ask_again(unknown).verdict, Verdict::ok);
  EXPECT_EQ(read(0)->balance, opening_balance - 5);
}

TEST_F(OneGateway, APaymentThatEveryDoorWithholdsHoldsUpNoOther) {
  for (Manners& manners : service.manners) {
    manners.misread = [](ToDoor& message) {
      const std::vector<Call> calls = body_of(message).calls;
      if (!calls.empty() && calls[0].operations[0] == CallOperation(Payment{0, 1, 6}))
        message = ReadJournal{};
    };
  }
  const TransferReply withheld = pay({0, 1, 6}, 1s);
  EXPECT_EQ(withheld.status, PayStatus::unknown);
  for (int later = 0; later < 10; ++later) EXPECT_EQ(pay().verdict, Verdict::ok);

  std::ranges::fill(service.manners, Manners{});
  EXPECT_EQ(ask_again(withheld).id, 11U);
}

TEST_F(OneGateway, AStatementIsPagedAndLeavesOutFundingAndDeclines) {
  pay_all(std::vector<Payment>(400, {0, 1, 1}));
  operate(FundAccount{0, 50});
  pay_all(std::vector<Payment>{{0, 1, 0}, {2, 3, 1}, {2, 0, 9}});
  const auto whole = read(0, 1000);
  ASSERT_EQ(whole->lines.size(), 401U);
  EXPECT_EQ(whole->lines.front().entry.amount, 9U);
  EXPECT_EQ(whole->lines.back().position, 0U);
  EXPECT_EQ(whole->balance, opening_balance - 400 + 50 + 9);
  EXPECT_FALSE(whole->has_older());
  const auto newest = read(0, 2);
  ASSERT_EQ(newest->lines.size(), 2U);
  EXPECT_EQ(newest->lines.back().position, 399U);
  EXPECT_TRUE(newest->has_older());
}

TEST_F(OneGateway, WhileHistoryIsAwayItsQueriesTakeTurnsAndThenAllAreAnswered) {
  pay();
  u64 denials = 0;
  for (Manners& manners : service.manners) {
    manners.tamper = [&](FromDoor& message) {
      if (auto* found = std::get_if<Entries>(&message)) {
        *found = Entries{found->query};
        ++denials;
      }
      return true;
    };
  }
  std::size_t answered = 0;
  for (int call = 0; call < 40; ++call) {
    gateway()->statement(0, 5, in(10min), [&](const auto& reply) { answered += reply ? 1 : 0; });
  }
  run_for(20s);
  const u64 at_first = denials;
  run_for(60s);
  EXPECT_GT(denials - at_first, 30U);
  EXPECT_LE(denials - at_first, 120U);
  EXPECT_EQ(pay().status, PayStatus::decided);

  for (Manners& manners : service.manners) manners.tamper = {};
  run_for(2s);
  EXPECT_EQ(answered, 40U);
}

TEST_F(OneGateway, QueriesOfHistoryThatIsAwayHoldUpNoNewerOne) {
  pay({0, 1, 5});
  pay({2, 3, 5});
  for (Manners& manners : service.manners) {
    manners.tamper = [](FromDoor& message) {
      auto* found = std::get_if<Entries>(&message);
      if (found != nullptr && found->entries.front().position == 0) found->entries.clear();
      return true;
    };
  }
  for (int call = 0; call < 100; ++call) {
    gateway()->statement(0, 5, in(10min), [](const auto& /*reply*/) {});
  }
  run_for(20s);
  const auto reply = read(2, 5, 1s);
  ASSERT_TRUE(reply);
  EXPECT_EQ(reply->lines.size(), 1U);
}

TEST_F(OneGateway, ARevokedGatewayPaysARetryOnceItIsAdmittedAgain) {
  operate(RevokeGateway{0});
  const TransferReply refused = pay({0, 1, 5}, 2s);
  EXPECT_EQ(refused.status, PayStatus::not_admitted);
  EXPECT_EQ(look_up(1), tl::unexpected(ReadError::not_admitted));
  operate(AdmitGateway{0, 0, TestCluster::gateway_key(0).public_key()});
  run_for(2s);
  EXPECT_EQ(service.balance_of(0), opening_balance) << "a thief may have posted it";
  EXPECT_EQ(ask_again(refused).verdict, Verdict::ok);
}

TEST_F(OneGateway, EveryTransferIsPaidOnceOverALossyNetwork) {
  service.network.weather = {
      .in_order = false, .lost_per_mille = 100, .repeated_per_mille = 100, .late_per_mille = 50};
  std::set<Position> positions;
  for (int payments = 0; payments < 100; ++payments) positions.insert(pay({0, 1, 1}, 1min).position);
  EXPECT_EQ(positions.size(), 100U);
  EXPECT_EQ(read(0, 0, 1min)->balance, opening_balance - 100);
}

}  // namespace
}  // namespace keelhold::fakes
