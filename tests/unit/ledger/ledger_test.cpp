#include "ledger/ledger.hpp"

#include <gmock/gmock.h>

#include "fakes/test_cluster.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

constexpr TransferId top = ~TransferId{0};

// Even accounts and gateways belong to institution 0, and every account opens with 1000.
class LedgerRules : public testing::Test {
 protected:
  OperationResult run(Operation operation, TransferId floor = 1, GatewayId gateway = 0) {
    return ledger_.execute(world_.request(gateway, {operation}, floor).order, Time{})[0];
  }
  Outcome pay(TransferId id, TransferId floor = 1) { return run(Transfer{id, 0, 1, 1}, floor).outcome; }
  OperationResult order(OperatorAction action) {
    return ledger_.execute(OperatorOrder{++serial_, action}, {});
  }

  std::vector<IdRun> void_runs() const {
    std::vector<IdRun> runs;
    for (Position position = 0; position < ledger_.journal().size(); ++position) {
      const JournalEntry entry = ledger_.journal().entry(position);
      if (entry.kind == EntryKind::void_ids) runs.push_back({entry.id, entry.amount});
    }
    return runs;
  }

  fakes::TestCluster world_{{.segment_bits = 8}};
  Ledger ledger_ = Ledger::open(world_.cluster(), world_.gateway_keys());
  u64 serial_ = 0;
};

TEST_F(LedgerRules, AVerdictIsTheFirstOutcomeThatApplies) {
  EXPECT_EQ(run(Transfer{1, 1, 16, 5000}).outcome, Outcome::invalid);
  EXPECT_EQ(run(Transfer{2, 1, 1, 5000}).outcome, Outcome::invalid);
  EXPECT_EQ(run(Transfer{3, 1, 2, 0}).outcome, Outcome::invalid);
  EXPECT_EQ(run(Transfer{4, 1, 2, 5000}).outcome, Outcome::forbidden);
  EXPECT_EQ(run(Transfer{5, 0, 2, 1001}).outcome, Outcome::insufficient_funds);
  EXPECT_EQ(run(Transfer{6, 0, 2, 1000}), (OperationResult{Outcome::ok, 5}));
  EXPECT_EQ(run(ReadAccount{0}), (OperationResult{Outcome::ok, 6, 0, 5}));
  EXPECT_EQ(run(ReadAccount{2}), (OperationResult{Outcome::ok, 6, 2000, 5}));
  EXPECT_EQ(run(ReadAccount{1}), (OperationResult{Outcome::forbidden, 6}));
  EXPECT_EQ(run(ReadAccount{16}), (OperationResult{Outcome::invalid, 6}));
}

TEST_F(LedgerRules, ADeclineIsFinalEvenOnceTheMoneyIsThere) {
  ASSERT_EQ(run(Transfer{1, 0, 1, 1500}).outcome, Outcome::insufficient_funds);
  ASSERT_EQ(order(FundAccount{0, 500}).outcome, Outcome::ok);
  EXPECT_EQ(run(Transfer{1, 0, 1, 1500}).outcome, Outcome::decided_earlier);
  EXPECT_EQ(run(Transfer{2, 0, 1, 1500}).outcome, Outcome::ok);
}

TEST_F(LedgerRules, AnIdBeyondTheWindowWaitsForTheFloor) {
  EXPECT_EQ(pay(1), Outcome::ok);
  EXPECT_EQ(pay(limits::id_window), Outcome::ok);
  EXPECT_EQ(pay(limits::id_window + 1), Outcome::too_early);
  EXPECT_EQ(pay(u64{1} << 60), Outcome::too_early);
  EXPECT_EQ(pay(limits::id_window + 1, 2), Outcome::ok);  // takes the bit that id 1 had
  EXPECT_EQ(pay(1), Outcome::decided_earlier);
  EXPECT_EQ(pay(2), Outcome::ok);
}

TEST_F(LedgerRules, TheFloorVoidsExactlyTheUnusedIds) {
  for (const TransferId id : {3U, 4U, 7U, 12U}) ASSERT_EQ(pay(id), Outcome::ok);
  EXPECT_EQ(run(ReadNextId{}, 10).value, 13U);
  EXPECT_THAT(void_runs(), ElementsAre(FieldsAre(1, 2), FieldsAre(5, 2), FieldsAre(8, 2)));
  EXPECT_EQ(pay(9, 2), Outcome::decided_earlier);
  EXPECT_EQ(pay(10, 0), Outcome::ok);
}

TEST_F(LedgerRules, TheEndsOfTheRangeOfIdsNeverGetAVerdict) {
  EXPECT_EQ(pay(0, 0), Outcome::too_early);
  // It would take 2^41 orders to get there, so the gateway's floor and next id are rewritten in a snapshot.
  constexpr TransferId reached = 0x1234'5678'9abc;
  run(ReadNextId{}, reached);
  Snapshot pages = ledger_.snapshot();
  const Bytes before = encode(std::array{reached, reached});
  for (auto& page : pages) {
    Bytes bytes = *page;
    if (const auto found = std::ranges::search(bytes, before))
      std::ranges::copy(encode(std::array{top - 9, top - 9}), found.begin());
    page = std::make_shared<const Bytes>(std::move(bytes));
  }
  ledger_ = Ledger::restore(world_.cluster(), pages).value();
  EXPECT_EQ(pay(top - 1, top - 2), Outcome::ok);
  EXPECT_EQ(pay(top), Outcome::too_early);
  EXPECT_EQ(run(ReadNextId{}, top).value, top);
  EXPECT_THAT(void_runs(),
              ElementsAre(FieldsAre(1, reached - 1), FieldsAre(top - 9, 7), FieldsAre(top - 2, 1)));
  EXPECT_EQ(pay(top), Outcome::too_early);
  EXPECT_EQ(pay(5), Outcome::decided_earlier);
  EXPECT_TRUE(Ledger::restore(world_.cluster(), ledger_.snapshot()));
}

TEST_F(LedgerRules, AReplacedKeyChangesNothingAndIdsCarryOn) {
  ASSERT_EQ(pay(1), Outcome::ok);
  ASSERT_EQ(order(RevokeGateway{0}).outcome, Outcome::ok);
  EXPECT_EQ(pay(2, 100), Outcome::not_admitted);
  EXPECT_EQ(order(AdmitGateway{0, 1, PublicKey{1}}).outcome, Outcome::invalid);
  ASSERT_EQ(order(AdmitGateway{0, 0, PublicKey{1}}).outcome, Outcome::ok);
  EXPECT_EQ(pay(2, 100), Outcome::not_admitted);
  EXPECT_EQ(ledger_.execute(GatewayOrder{.key = {1}, .operations = {ReadNextId{}}}, {})[0].value, 2U);
}

TEST_F(LedgerRules, FundingStopsAtTheLimitOfAllMoney) {
  const Amount room = limits::money - ledger_.accounts().money();
  EXPECT_EQ(order(FundAccount{0, room + 1}).outcome, Outcome::invalid);
  EXPECT_EQ(order(FundAccount{0, room}).outcome, Outcome::ok);
  EXPECT_EQ(order(FundAccount{2, 1}).outcome, Outcome::invalid);
  EXPECT_EQ(run(ReadAccount{0}), (OperationResult{Outcome::ok, 3, room + 1000, 1}));
}

TEST_F(LedgerRules, AnOperatorsOrderExecutesOnceAndInTurn) {
  const OperatorOrder first{1, FundAccount{0, 5}};
  const OperatorOrder second{2, OpenAccounts{1, 2}};
  EXPECT_EQ(ledger_.execute(second, {}), (OperationResult{Outcome::too_early, 0, 1}));
  EXPECT_EQ(ledger_.execute(first, {}), (OperationResult{Outcome::ok, 0}));
  EXPECT_EQ(ledger_.execute(first, {}), (OperationResult{Outcome::decided_earlier, 1, 2}));
  EXPECT_EQ(ledger_.execute(second, {}), (OperationResult{Outcome::ok, 1, 16}));
  EXPECT_EQ(ledger_.owner(17), 1U);
  EXPECT_EQ(ledger_.owner(18), std::nullopt);
}

TEST_F(LedgerRules, AStolenKeyCannotUseUpItsNumbersIds) {
  constexpr TransferId half = TransferId{1} << 63;
  constexpr u64 step = u64{1} << 22;
  EXPECT_EQ(run(ReadNextId{}, top).value, half);
  EXPECT_EQ(run(ReadNextId{}, top).value, half + step);
  EXPECT_EQ(pay(half + step + 4'000'000, half + step + 4'000'000), Outcome::ok)
      << "past all that can be held";
  EXPECT_EQ(pay(top - 1, top - 1), Outcome::too_early);
  EXPECT_EQ(run(Transfer{1, 0, 1, 1}, 1, 2).outcome, Outcome::ok);
}

}  // namespace
}  // namespace keelhold
