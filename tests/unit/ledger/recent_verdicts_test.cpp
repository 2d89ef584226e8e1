#include <gtest/gtest.h>

#include "fakes/test_cluster.hpp"
#include "ledger/ledger.hpp"
#include "ledger/recent_verdicts.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

constexpr Amount too_much = 1'000'000'000;

struct RepeatedRequests : testing::Test {
  GatewayOrder order(std::vector<Operation> operations, GatewayId gateway = 0) {
    return keys.request(gateway, std::move(operations)).order;
  }

  std::vector<OperationResult> execute(const GatewayOrder& asked) {
    std::vector<OperationResult> results = ledger.execute(asked, {});
    recent.remember_or_repeat(asked, digest_of(asked), results);
    return results;
  }

  fakes::TestCluster keys{{}};
  Ledger ledger = Ledger::open(keys.cluster(), keys.gateway_keys());
  RecentVerdicts recent;
};

TEST_F(RepeatedRequests, GetTheirFirstVerdictsAndFreshReadsAndMoveNothing) {
  const GatewayOrder mixed =
      order({Transfer{1, 0, 1, 5}, ReadAccount{0}, Transfer{2, 0, 1, too_much}, Transfer{3, 0, 1, 0}});
  const std::vector<OperationResult> first = execute(mixed);
  ASSERT_EQ(first[2].outcome, Outcome::insufficient_funds);
  const GatewayOrder single = order({Transfer{4, 0, 1, 7}});
  const std::vector<OperationResult> first_of_single = execute(single);

  Snapshot pages;
  recent.share_into(pages);
  UnreadPages unread(pages);
  recent = RecentVerdicts::restore(recent.size(), unread).value();

  const std::vector<OperationResult> again = execute(mixed);
  for (const std::size_t index : {0, 2, 3}) EXPECT_EQ(again[index], first[index]);
  EXPECT_EQ(again[1].value, first[1].value - 7);
  EXPECT_EQ(execute(single), first_of_single);
  EXPECT_EQ(ledger.journal().size(), 4U);
}

TEST_F(RepeatedRequests, AnotherPaymentUnderTheSameIdGetsNoVerdict) {
  execute(order({Transfer{1, 0, 1, 5}}));
  EXPECT_EQ(execute(order({Transfer{1, 0, 1, 6}}))[0].outcome, Outcome::decided_earlier);
}

// Its entries are not where the cache would say.
TEST_F(RepeatedRequests, ARequestThatUsedASpentIdIsLeftToTheJournal) {
  execute(order({Transfer{1, 0, 1, 5}}));
  const GatewayOrder overlapping = order({Transfer{1, 0, 1, 6}, Transfer{2, 0, 1, 5}});
  ASSERT_EQ(execute(overlapping)[1].outcome, Outcome::ok);
  for (const OperationResult& again : execute(overlapping))
    EXPECT_EQ(again.outcome, Outcome::decided_earlier);
}

TEST_F(RepeatedRequests, ADeclineThatOthersHaveOverwrittenIsLeftToTheJournal) {
  const GatewayOrder declined = order({Transfer{1, 0, 1, too_much}});
  execute(declined);
  // Straight into the cache, since a ledger would take seconds.
  const GatewayOrder file = order(std::vector<Operation>(limits::operations_per_request, Transfer{}), 1);
  std::vector<OperationResult> invalid(limits::operations_per_request, {.outcome = Outcome::invalid});
  for (int count = 0; count < 1024; ++count) {
    ASSERT_EQ(execute(declined)[0].outcome, Outcome::insufficient_funds);
    recent.remember_or_repeat(file, {}, invalid);
  }
  EXPECT_EQ(execute(declined)[0].outcome, Outcome::decided_earlier);
}

}  // namespace
}  // namespace keelhold
