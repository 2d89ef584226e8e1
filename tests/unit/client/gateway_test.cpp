#include "protocol/limits.hpp"
#include "unit/client/gateway_fixture.hpp"

namespace keelhold::fakes {
namespace {

TEST_F(OneGateway, TransfersGetVerdictsAndReadsSeeThem) {
  const auto replies =
      pay_all(std::vector<Payment>{{0, 1, 7}, {0, 0, 7}, {1, 0, 7}, {2, 1, opening_balance + 1}});
  const std::array outcomes{Outcome::ok, Outcome::invalid, Outcome::forbidden, Outcome::insufficient_funds};
  for (u64 index = 0; index < outcomes.size(); ++index) {
    EXPECT_EQ(replies[index].fate, Fate::decided);
    EXPECT_EQ(replies[index].outcome, outcomes[index]);
    EXPECT_EQ(replies[index].transfer.id, index + 1);
    EXPECT_EQ(replies[index].position, index);
  }
  EXPECT_EQ(read(0)->balance, opening_balance - 7);
  EXPECT_EQ(read(1, 5)->outcome, Outcome::forbidden);
  EXPECT_EQ(read(16, 5)->outcome, Outcome::invalid);
}

TEST_F(OneGateway, APayrollLargerThanTheIdWindowIsPaidOnce) {
  const std::vector<Payment> payroll(3 * limits::id_window + 17, {0, 1, 1});
  u64 turned_away = 0;
  service.network.on_door_send = [&](const FakeNode& /*door*/, const FromDoor& message) {
    const auto* answer = std::get_if<Answer>(&message);
    if (answer != nullptr)
      turned_away +=
          std::ranges::count(answer->result.operations, Outcome::too_early, &OperationResult::outcome);
  };
  for (const TransferReply& reply : pay_all(payroll)) ASSERT_EQ(reply.outcome, Outcome::ok);
  EXPECT_EQ(read(0)->balance, opening_balance - payroll.size());
  EXPECT_EQ(turned_away, 0U);
}

TEST_F(OneGateway, BatchesThatWaitedAreStillExecutedWholeAndInOrder) {
  service.is_stalled = true;
  std::size_t told = 0;
  const std::vector<Payment> batch(300, {0, 1, 1});
  for (int calls = 0; calls < 60; ++calls) {
    ASSERT_TRUE(gateway()->transfer(batch, never, [&](auto replies) {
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
      EXPECT_TRUE(
          gateway()->transfer(std::array{Payment{0, 1, 1}}, never, [&](auto /*replies*/) { ++told; }));
      run_for(10ms);
    }
    service.is_stalled = false;
    EXPECT_TRUE(service.scheduler.run_until([&] { return told == calls; }, 10s));
    const RouterCounts& after = gateway()->router().counts();
    return after.requests - before.requests - (after.canaries - before.canaries);
  };
  EXPECT_EQ(requests_made(false), calls);
  EXPECT_LT(requests_made(true), calls / 2);
}

TEST_F(OneGateway, AskingAgainGivesTheFirstVerdictOrAConflict) {
  const TransferReply declined = pay({0, 1, opening_balance + 1});
  pay({2, 0, 10});
  const TransferReply again = ask_again(declined.transfer);
  EXPECT_EQ(again.fate, Fate::decided);
  EXPECT_EQ(again.outcome, Outcome::insufficient_funds);
  EXPECT_EQ(again.position, declined.position);
  EXPECT_EQ(look_up(declined.transfer.id).transfer, declined.transfer);

  Transfer other = declined.transfer;
  other.reference[0] = 1;
  EXPECT_EQ(ask_again(other).fate, Fate::id_conflict);
  EXPECT_EQ(service.count_entries(EntryKind::transfer), 2U);
  EXPECT_EQ(look_up(3).fate, Fate::unused);
  EXPECT_EQ(ask_again({3, 0, 1, 5}).fate, Fate::unused) << "and it is not sent";
}

TEST_F(OneGateway, EqualReadsAreDifferentRequestsSoThatNoOldAnswerFits) {
  std::set<Digest> requests;
  for (Manners& manners : service.manners) {
    manners.misread = [&](ToDoor& message) {
      const auto* submit = std::get_if<Submit>(&message);
      if (submit == nullptr) return;
      const GatewayOrder& order = std::get<GatewayRequest>(submit->request).order;
      if (std::holds_alternative<ReadAccount>(order.operations.back())) requests.insert(digest_of(order));
    };
  }
  read(0);
  read(0);
  std::ranges::fill(service.manners, Manners{});
  EXPECT_EQ(requests.size(), 2U);
}

TEST_F(OneGateway, AnIdThatWasSkippedIsVoid) {
  restart([](Runtime& /*runtime*/) { return std::make_unique<ForgetfulOutbox>(1'000'000); });
  EXPECT_EQ(ask_again({5, 0, 1, 5}).fate, Fate::void_id);
  EXPECT_EQ(look_up(999'999).fate, Fate::void_id);
  EXPECT_EQ(pay().transfer.id, 1'000'000U);
}

TEST_F(OneGateway, IdsCarryOnFromTheClusterWhenTheOutboxKnowsLess) {
  pay();
  restart();
  EXPECT_EQ(pay().transfer.id, 2U);
}

TEST_F(OneGateway, APassedDeadlineIsUnknownAndTheIdIsStillSettled) {
  service.is_stalled = true;
  const TransferReply unknown = pay({0, 1, 5}, 1s);
  EXPECT_EQ(unknown.fate, Fate::unknown);
  EXPECT_FALSE(read(0, 0, 1s));
  EXPECT_EQ(ask_again({unknown.transfer.id, 0, 1, 6}, 1s).fate, Fate::unknown);

  service.is_stalled = false;
  EXPECT_EQ(ask_again(unknown.transfer).outcome, Outcome::ok);
  ASSERT_EQ(gateway().late.size(), 1U);
  EXPECT_EQ(gateway().late[0].outcome, Outcome::ok);
  EXPECT_EQ(read(0)->balance, opening_balance - 5);
}

TEST_F(OneGateway, TheFloorNeverPassesAnIdThatEveryDoorWithholds) {
  for (Manners& manners : service.manners) {
    manners.misread = [](ToDoor& message) {
      const auto* submit = std::get_if<Submit>(&message);
      if (submit == nullptr) return;
      const auto* first =
          std::get_if<Transfer>(&std::get<GatewayRequest>(submit->request).order.operations[0]);
      if (first != nullptr && first->id == 1) message = ReadJournal{};
    };
  }
  EXPECT_EQ(pay({0, 1, 5}, 1s).fate, Fate::unknown);
  for (int later = 0; later < 10; ++later) EXPECT_EQ(pay().outcome, Outcome::ok);
  EXPECT_EQ(service.count_entries(EntryKind::void_ids), 0U);

  std::ranges::fill(service.manners, Manners{});
  EXPECT_EQ(look_up(1).outcome, Outcome::ok);
}

TEST_F(OneGateway, AStatementIsPagedAndLeavesOutFundingAndDeclines) {
  pay_all(std::vector<Payment>(400, {0, 1, 1}));
  service.order(service.keys.request(OperatorOrder{1, FundAccount{0, 50}}), [](const Answer& /*answer*/) {});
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
    ASSERT_TRUE(gateway()->statement(0, 5, in(10min), [&](const auto& reply) { answered += reply ? 1 : 0; }));
  }
  run_for(20s);
  const u64 at_first = denials;
  run_for(60s);
  EXPECT_GT(denials - at_first, 30U);
  EXPECT_LE(denials - at_first, 120U);
  EXPECT_EQ(pay().fate, Fate::decided);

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
    ASSERT_TRUE(gateway()->statement(0, 5, in(10min), [](const auto& /*reply*/) {}));
  }
  run_for(20s);
  const auto reply = read(2, 5, 1s);
  ASSERT_TRUE(reply);
  EXPECT_EQ(reply->lines.size(), 1U);
}

TEST_F(OneGateway, ARevokedGatewayKeepsItsTransferUntilItIsAdmittedAgain) {
  const auto ignore = [](const Answer& /*answer*/) {};
  service.order(service.keys.request(OperatorOrder{1, RevokeGateway{0}}), ignore);
  const TransferReply unknown = pay({0, 1, 5}, 2s);
  EXPECT_EQ(unknown.fate, Fate::unknown);
  const AdmitGateway admit{0, 0, TestCluster::gateway_key(0).public_key()};
  service.order(service.keys.request(OperatorOrder{2, admit}), ignore);
  EXPECT_EQ(ask_again(unknown.transfer).outcome, Outcome::ok);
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
