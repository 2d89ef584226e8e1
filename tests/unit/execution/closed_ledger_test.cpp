#include "execution/closed_ledger.hpp"

#include <gmock/gmock.h>

#include "consensus/cut.hpp"
#include "execution/state_machine.hpp"
#include "fakes/delegations.hpp"

namespace keelhold {
namespace {

using enum Disposition;

// By the ledger's version. Account 0 has a hold of a minute, and the ledger is closed an hour later.
class ClosedLedgers : public testing::TestWithParam<LedgerVersion> {
 protected:
  void SetUp() override {
    Ledger ledger = Ledger::open(keys.cluster(), keys.gateway_keys());
    machine =
        StateMachine::restore(keys.cluster(), StateMachine::first_snapshot(keys.cluster(), ledger)).value();
    ASSERT_EQ(answer_to(keys.request(0, {PlaceHold{{0, 1, 10}, 60}})), executed);
    machine->ledger().set_closed(true);
    restart();
    now += 1h;
  }

  void restart() { machine = StateMachine::restore(keys.cluster(), machine->snapshot()).value(); }

  std::vector<Disposition> answers_to(const std::vector<Request>& requests) {
    const SharedBatch batch = make_batch(header_after({}, tip_in(machine->chain().tips, {})), requests);
    const Execution execution =
        machine->execute({.height = machine->height() + 1, .time = now, .tips = {batch->tip()}}, {batch});
    std::vector<Disposition> answers;
    codec::Reader reader(execution.lanes.at(0).range.results);
    for (Result result; !reader.at_end() && reader.read(result);)
      answers.push_back(std::visit([](const auto& body) { return body.disposition; }, result.body));
    return answers;
  }

  Disposition answer_to(const Request& request) { return answers_to({request}).at(0); }

  const LedgerState& state() const { return machine->ledger().state(); }
  Request order(const NumberedAction& action) const {
    return keys.request(numbered_command(state().counters().next_serial, action));
  }
  StopCommand opening() const { return LedgerOpening{state().next_position()}.command(); }
  Request payment() { return keys.request(0, {MakeTransfer{0, 1, 5}}); }

  fakes::TestCluster keys{{.opening_version = GetParam()}};
  std::optional<StateMachine> machine;
  Time now = fakes::start_of_time;
};

TEST_P(ClosedLedgers, MoveNoMoneyAndEndNoHold) {
  const Position before = state().next_position();
  EXPECT_EQ(answer_to(payment()), deferred);
  EXPECT_EQ(answer_to(keys.request(1, {CaptureHold{0}})), deferred);
  for (const NumberedAction& action : std::vector<NumberedAction>{
           FundAccount{0, 5}, DefundAccount{0, 5}, FundMember{0, FundAccount{0, 5}}, SetTime{now}})
    EXPECT_EQ(answer_to(order(action)), too_early);
  EXPECT_EQ(answer_to(keys.clerk_request(CloseWindow{1})), too_early);
  EXPECT_EQ(state().next_position(), before);
  EXPECT_EQ(state().holds().size(), 1U);
}

TEST_P(ClosedLedgers, AnswerReadsAtTheTrueTimeAndTakeStopsAndLimits) {
  EXPECT_EQ(answer_to(keys.read_request(0, {ReadBalance{0}})), executed);
  EXPECT_EQ(machine->chain().header.time, now) << "or a gateway refuses each new key as dated ahead";
  EXPECT_EQ(answer_to(keys.request(stop_command(SuspendMember{1}))), executed);
  EXPECT_EQ(answer_to(order(SetLimits{0, {.max_holds = 3}})), executed);
  EXPECT_EQ(answer_to(keys.request(numbered_command(1, FundAccount{0, 5}))), decided_earlier);
  EXPECT_EQ(state().holds().size(), 1U);
}

TEST_P(ClosedLedgers, OpenFromTheNextBlockAndForGood) {
  EXPECT_EQ(answer_to(closure_read()), too_early);
  EXPECT_THAT(answers_to({keys.request(opening()), payment()}), testing::ElementsAre(executed, deferred));
  restart();
  EXPECT_EQ(answer_to(closure_read()), decided_earlier);
  EXPECT_EQ(state().holds().size(), 0U);
  EXPECT_EQ(answer_to(payment()), executed);
  EXPECT_EQ(answer_to(keys.request(opening())), too_early) << "as at a replica of an earlier release";
  EXPECT_EQ(answer_to(order(FundAccount{0, 5})), executed);
}

TEST_P(ClosedLedgers, OpenOnlyAsTheRootHasSeenThem) {
  const Request stale = keys.request(opening());
  ASSERT_EQ(answer_to(order(AddMember{9})), executed);
  EXPECT_EQ(answer_to(stale), undone);
  const Delegation officers = fakes::delegation(1);
  EXPECT_EQ(answer_to(fakes::request_for(keys.cluster(), officers)), GetParam() < 3 ? too_early : executed);
  EXPECT_NE(answer_to(fakes::request_under(keys, officers, opening())), executed);
  EXPECT_EQ(answer_to(fakes::request_under(keys, officers, numbered_command(2, FundAccount{0, 5}))),
            too_early);
  EXPECT_EQ(answer_to(payment()), deferred);
  EXPECT_EQ(answer_to(keys.request(opening())), executed);
}

INSTANTIATE_TEST_SUITE_P(Versions, ClosedLedgers,
                         testing::Range<LedgerVersion>(first_ledger_version, newest_ledger_version + 1));

}  // namespace
}  // namespace keelhold
