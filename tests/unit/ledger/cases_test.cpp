// The rules of docs/auditor/entries.md, one small story each. What they write is clients/ledger-cases.jsonl.
// Account k and gateway k belong to member k % 3, and each of the 12 accounts starts with 1,000.

#include <gtest/gtest.h>

#include "case_file.hpp"
#include "ledger/invariants.hpp"
#include "protocol/limits.hpp"
#include "protocol/probe_call.hpp"

namespace keelhold {
namespace {

using enum Verdict;
using enum AccountState;
using fakes::TestLedger;
using std::chrono::days;

constexpr ReturnCode closed_account{'A', 'C', '0', '4'};

class LedgerCases : public testing::Test {
 protected:
  void TearDown() override {
    const auto checked = check_invariants(test);
    ASSERT_TRUE(checked) << checked.error().message;
    for (const MemberRow& row : test.state().members()) {
      EXPECT_TRUE(row.sequence == 0 || check_page(test.feed(row.id), row.id, FeedAfter{0}));
    }
    const std::string_view name = testing::UnitTest::GetInstance()->current_test_info()->name();
    const std::vector<std::string> lines = case_lines(name, test);
    if (std::getenv("KEELHOLD_WRITE_CASES") != nullptr) append_case_lines(lines);
    const std::vector<std::string> stored = stored_case_lines(name);
    ASSERT_EQ(lines.size(), stored.size()) << "the file of cases differs";
    for (std::size_t index = 0; index < lines.size(); ++index) ASSERT_EQ(lines[index], stored[index]);
  }

  Verdict does(GatewayId gateway, const CallOperation& operation) {
    const CallResult result = test.call(gateway, operation);
    EXPECT_EQ(result.disposition, Disposition::executed);
    return result.verdict;
  }

  // It must be `ok`.
  Position done(GatewayId gateway, const CallOperation& operation) {
    EXPECT_EQ(does(gateway, operation), ok);
    return test.journal().size() - 1;
  }

  Verdict order(const NumberedAction& action) {
    const OperatorResult result = test.numbered(action);
    EXPECT_EQ(result.disposition, Disposition::executed);
    EXPECT_EQ(result.position, test.journal().size() - 1);
    EXPECT_TRUE(result.verdict == ok || !test.last_entry().first_member);
    return result.verdict;
  }

  Position suspend(MemberId id) {
    const OperatorResult result = test.stop(SuspendMember{id, test.state().find_member(id)->resumptions});
    EXPECT_EQ(result.disposition, Disposition::executed);
    return result.position;
  }

  void set_state(AccountId account, AccountState state) {
    done(account % 3, SetAccountState{account, state});
  }
  void close(AccountId account) {
    EXPECT_EQ(order(DefundAccount{account, row(account).balance}), ok);
    set_state(account, closed);
  }

  ReturnPayment back(Position original, Amount amount) const {
    const Entry entry = test.entry(original);
    return {entry.credit, entry.debit, amount, {}, {original, entry.amount, entry.time, closed_account}};
  }

  AccountRow row(AccountId account) const { return test.state().accounts()[account]; }
  std::int64_t debt(MemberId id) const {
    return static_cast<std::int64_t>(test.state().find_member(id)->debt.value());
  }

  TestLedger test;
};

TEST_F(LedgerCases, Transfers) {
  const PaymentDetails details{1, "INV-2027/0042", "Miete f\u00fcr Mai, 850 \u20ac"};
  EXPECT_EQ(does(0, MakeTransfer{0, 1, 850, {7}, details}), ok);
  EXPECT_EQ(does(0, MakeTransfer{0, 3, 150}), ok);
  EXPECT_EQ(does(1, MakeTransfer{1, 0, 5}), ok);
  EXPECT_EQ(test.read(3, ReadBalance{0}), ReadResult(BalanceReading{5, 0, active, 2}));
  EXPECT_EQ(test.read(1, ReadBalance{0}), ReadResult(DeclinedRead{forbidden}));
  EXPECT_EQ(test.read(1, ReadBalance{12}), ReadResult(DeclinedRead{invalid}));
  EXPECT_EQ(test.read(3, ReadMember{}),
            ReadResult(MemberReading{.sequence = 3, .window = 1, .debt = {845}, .first_book = 0}));
}

TEST_F(LedgerCases, DeclinesComeInOrder) {
  EXPECT_EQ(does(0, MakeTransfer{12, 1, 1}), invalid);
  EXPECT_EQ(does(0, MakeTransfer{1, 12, 1}), invalid);
  EXPECT_EQ(does(0, MakeTransfer{1, 2, 0}), invalid);
  EXPECT_EQ(does(0, MakeTransfer{1, 1, 1}), invalid);
  // Everything is wrong with this hold at first, and each step puts one thing right.
  PlaceHold hold{{0, 1, 1001, {}, {.credit_member = 2}}, 0};
  set_state(0, debits_blocked);
  close(1);
  order(SetLimits{0, {.net_debit_cap = 999, .max_holds = 0}});
  const Position payee_suspension = suspend(1);
  const Position suspension = suspend(0);
  EXPECT_EQ(does(0, hold), member_suspended);
  order(ResumeMember{0, suspension});
  EXPECT_EQ(does(2, hold), invalid);
  hold.timeout_seconds = 1;
  EXPECT_EQ(does(2, hold), forbidden);
  EXPECT_EQ(does(0, hold), debit_blocked);
  set_state(0, active);
  EXPECT_EQ(does(0, hold), insufficient_funds);
  hold.transfer.amount = 1000;
  EXPECT_EQ(does(0, hold), exceeds_net_debit_cap);
  hold.transfer.amount = 999;
  EXPECT_EQ(does(0, hold), exceeds_quota);
  order(SetLimits{0, {.max_holds = 1}});
  EXPECT_EQ(does(0, hold), wrong_member);
  hold.transfer.details.credit_member = 1;
  EXPECT_EQ(does(0, hold), credit_closed);
  hold.transfer.credit = 4;
  EXPECT_EQ(does(0, hold), credit_blocked);
  order(ResumeMember{1, payee_suspension});
  EXPECT_EQ(does(0, hold), ok);
}

TEST_F(LedgerCases, AKeyIsUsedOnce) {
  const Call rent = test.call_of(0, {MakeTransfer{0, 1, 2000}}, "rent-for-may");
  const GatewayCommand command = test.command_of(0, {{rent}});
  const CallResult first = test.execute(command).calls.at(0);
  EXPECT_EQ(first, (CallResult{Disposition::executed, 1, 0, 1, test.time(), insufficient_funds}));
  order(FundAccount{0, 1000});
  test.block();
  EXPECT_EQ(test.execute(command).calls.at(0), first);
  const CallResult known{Disposition::known, 1, 0, 1};
  EXPECT_EQ(test.call(0, rent), known);
  EXPECT_EQ(test.call(3, test.call_of(0, {CancelKey{}}, "rent-for-may")), known);
  // Another book is another space of keys, even for the same digest.
  Call elsewhere = rent;
  elsewhere.book = 3;
  EXPECT_EQ(test.call(0, elsewhere).disposition, Disposition::executed);
  EXPECT_EQ(row(0).balance, 0U);
}

TEST_F(LedgerCases, ACopyGetsOnlyItsOwnVerdicts) {
  const GatewayCommand command = test.command_of(
      0,
      {{test.call_of(0, {MakeTransfer{0, 1, 1}}, "twice"), test.call_of(0, {MakeTransfer{0, 1, 2}}, "twice"),
        test.call_of(0, {MakeTransfer{0, 1, 3}, MakeTransfer{}}), test.call_of(0, {OpenOwnAccounts{1}})},
       {ReadBalance{0}}});
  const GatewayResult first = test.execute(command);
  EXPECT_EQ(first.calls.at(1).disposition, Disposition::known);
  EXPECT_EQ(first.calls.at(2).verdicts, std::vector({ok, invalid}));
  EXPECT_EQ(std::get<BalanceReading>(first.reads.at(0)).balance, 996U);
  EXPECT_EQ(test.execute(command).calls,
            std::vector({first.calls[0], first.calls[1], CallResult{Disposition::known, 2, 1, 2},
                         CallResult{Disposition::known, 4, 3, 1}}));
}

TEST_F(LedgerCases, ACallerMustHaveReadWhatTheRingHasDropped) {
  test = TestLedger({.ring = 2});
  const Call first = test.call_of(0, {MakeTransfer{0, 1, 1}, MakeTransfer{0, 1, 1}});
  Call late = test.call_of(0, {MakeTransfer{0, 1, 5}});
  test.call(0, first);
  done(1, CancelKey{});
  EXPECT_EQ(test.call(0, first).disposition, Disposition::known);
  done(1, CancelKey{});
  EXPECT_EQ(test.call(0, first).disposition, Disposition::behind);
  EXPECT_EQ(test.read(3, ReadBook{0}), ReadResult(BookReading{.last_id = 2, .dropped_to = 2}));
  for (const TransferId read_to : {1, 3}) {
    late.read_to = read_to;
    EXPECT_EQ(test.call(0, late).disposition, Disposition::behind);
  }
  late.read_to = 2;
  EXPECT_EQ(test.call(0, late).id, 3U);
}

TEST_F(LedgerCases, ACallIsKeptUntilItHasBeenRead) {
  test = TestLedger({.ring = 1});
  order(RaiseVersion{3});
  const Call rent = test.call_of(0, {MakeTransfer{0, 1, 1}}, "rent-for-may");
  const Call wages = test.call_of(0, {MakeTransfer{0, 1, 2}});
  const GatewayCommand lost = test.command_of(0, {{rent}});
  const CallResult first = test.execute(lost).calls.at(0);
  done(1, CancelKey{});
  EXPECT_EQ(test.execute(lost).calls.at(0), first);
  EXPECT_EQ(test.call(0, probe_call(0, rent.key)), (CallResult{Disposition::known, 1, 1, 1, first.time}));
  EXPECT_EQ(test.call(0, wages).id, 2U);
  EXPECT_EQ(test.read(0, ReadBook{0}), ReadResult(BookReading{.last_id = 2, .dropped_to = 0}));
  done(0, CancelKey{});
  EXPECT_EQ(test.execute(lost).calls.at(0).disposition, Disposition::behind);
}

TEST_F(LedgerCases, OnlyAMembersAdmittedGatewaysUseItsBooks) {
  const Call call = test.call_of(0, {MakeTransfer{0, 1, 1}});
  EXPECT_EQ(test.call(1, call).disposition, Disposition::not_admitted);
  EXPECT_EQ(test.call(0, test.call_of(6, {CancelKey{}})).disposition, Disposition::not_admitted);
  EXPECT_EQ(test.read(1, ReadBook{0}), ReadResult(DeclinedRead{forbidden}));
  EXPECT_EQ(test.read(1, ReadBook{6}), ReadResult(DeclinedRead{invalid}));
  EXPECT_EQ(test.execute(test.command_of(6, {{call}})).disposition, Disposition::not_admitted);
  const GatewayCommand old = test.command_of(0, {{call}, {ReadMember{}}});
  GatewayCommand forged = old;
  forged.key = TestLedger::public_key(1);
  EXPECT_EQ(test.execute(forged).disposition, Disposition::not_admitted);

  order(RevokeGateway{0});
  EXPECT_EQ(test.execute(old), (GatewayResult{Disposition::not_admitted, 0, 1}));
  EXPECT_EQ(test.call(3, test.call_of(0, {CancelKey{}})).id, 1U);
  order(AdmitGateway{0, 0, TestLedger::public_key(0)});
  const GatewayResult stale = test.execute(old);
  EXPECT_EQ(stale.calls.at(0).disposition, Disposition::not_admitted);
  EXPECT_EQ(stale.reads.size(), 1U);
  EXPECT_EQ(stale.admissions, 1'800'000'000'000'001U);
  EXPECT_EQ(test.call(0, call).id, 2U);
}

TEST_F(LedgerCases, WhatTheLedgerCannotReadDoesNothing) {
  GatewayCommand command = test.command_of(0, {{test.call_of(0, {MakeTransfer{0, 1, 1}})}});
  command.version = 3;
  EXPECT_EQ(test.execute(command).disposition, Disposition::too_early);
  command.version = 1;
  EXPECT_EQ(test.execute(command).disposition, Disposition::malformed);
  command.version = 2;
  command.body.push_back(0);
  EXPECT_EQ(test.execute(command).disposition, Disposition::malformed);
  EXPECT_EQ(test.call(0, MakeTransfer{0, 1, 1, {}, {.remittance = "\xff"}}).disposition,
            Disposition::malformed);
  for (const fakes::LedgerInput& later : std::vector<fakes::LedgerInput>{
           NumberedCommand{1, {200}}, StopCommand{{200}}, ClerkCommand{.action = {200}}}) {
    EXPECT_EQ(std::get<OperatorResult>(test.run(later)).disposition, Disposition::too_early);
  }
  EXPECT_TRUE(test.journal().empty());
}

TEST_F(LedgerCases, AnAtomicCallMovesAllOrNothing) {
  Call call = test.call_of(0, {MakeTransfer{0, 3, 1000}, PlaceHold{{3, 1, 1500}, 60}, MakeTransfer{3, 2, 400},
                               MakeTransfer{3, 2, 101}, MakeTransfer{}});
  call.atomic = true;
  EXPECT_EQ(test.call(0, call).verdicts,
            std::vector({linked_failed, linked_failed, linked_failed, insufficient_funds, linked_failed}));
  EXPECT_EQ(row(0).balance, 1000U);
  EXPECT_EQ(debt(0), 0);
  call.operations.resize(3);
  call = test.call_of(0, call.operations);
  call.atomic = true;
  EXPECT_EQ(test.call(0, call), (CallResult{Disposition::executed, 6, 5, 3, test.time()}));
  EXPECT_EQ(row(3).available(), 100U);
}

TEST_F(LedgerCases, Captures) {
  EXPECT_EQ(does(0, PlaceHold{{0, 1, 1}, 2'592'001}), invalid);
  const Position hold = done(0, PlaceHold{{0, 1, 600, {9}, {1, "card-77", "Hotel"}}, 2'592'000});
  EXPECT_EQ(test.read(0, ReadBalance{0}), ReadResult(BalanceReading{1000, 600}));
  EXPECT_EQ(does(0, MakeTransfer{0, 1, 401}), insufficient_funds);
  EXPECT_EQ(order(DefundAccount{0, 401}), invalid);
  EXPECT_EQ(does(1, CaptureHold{hold, 0}), invalid);
  EXPECT_EQ(does(2, CaptureHold{hold}), no_open_hold);
  EXPECT_EQ(does(1, CaptureHold{hold + 1}), no_open_hold);
  EXPECT_EQ(does(1, CaptureHold{hold, 601}), exceeds_pending_amount);
  EXPECT_EQ(test.call(1, CaptureHold{hold, 450}).filled_in, std::vector({FilledIn{0, 0, 1, 450}}));
  EXPECT_TRUE(test.last_entry().first_is_payee);
  EXPECT_EQ(does(1, CaptureHold{hold, 1}), no_open_hold);
  EXPECT_EQ(row(0).available(), 550U);
  EXPECT_EQ(debt(0), 450);
  done(0, CaptureHold{done(0, PlaceHold{{0, 1, 50}, 1})});
  done(0, CaptureHold{done(0, PlaceHold{{0, 3, 50}, 1}), 50});
  EXPECT_EQ(debt(0), 500);
}

TEST_F(LedgerCases, ADeclinedCaptureLeavesTheHold) {
  const Position hold = done(0, PlaceHold{{0, 1, 600}, 60});
  close(1);
  const Position suspension = suspend(0);
  EXPECT_EQ(does(1, CaptureHold{hold}), debit_blocked);
  order(ResumeMember{0, suspension});
  set_state(0, frozen);
  EXPECT_EQ(does(1, CaptureHold{hold}), debit_blocked);
  set_state(0, active);
  EXPECT_EQ(does(1, CaptureHold{hold}), credit_closed);
  set_state(1, frozen);
  EXPECT_EQ(does(1, CaptureHold{hold}), credit_blocked);
  set_state(1, debits_blocked);
  order(SetLimits{0, {.net_debit_cap = 0}});
  EXPECT_EQ(does(1, CaptureHold{hold}), ok);
}

TEST_F(LedgerCases, OnlyThePayeeVoids) {
  const Position hold = done(0, PlaceHold{{0, 1, 600}, 60});
  EXPECT_EQ(does(2, VoidHold{hold}), no_open_hold);
  EXPECT_EQ(does(0, VoidHold{hold}), forbidden);
  EXPECT_EQ(does(1, VoidHold{hold}), ok);
  EXPECT_EQ(does(1, VoidHold{hold}), no_open_hold);
  done(0, VoidHold{done(0, PlaceHold{{0, 3, 1000}, 60})});
  EXPECT_EQ(row(0).available(), 1000U);
}

TEST_F(LedgerCases, HoldsExpireEarliestFirst) {
  const Position later = done(0, PlaceHold{{0, 1, 1}, 2});
  const Position sooner = done(1, PlaceHold{{1, 4, 2}, 1});
  const Position old_era = done(0, PlaceHold{{0, 1, 4}, 3600});
  test.block(1s - 1us);
  EXPECT_EQ(test.journal().size(), 3U);
  test.block(1s + 1us);
  EXPECT_EQ(test.entry(3).tail, EntryTail(tail::Expiry{sooner}));
  EXPECT_EQ(test.entry(4).tail, EntryTail(tail::Expiry{later}));
  order(SetTime{});
  EXPECT_EQ(test.call(1, CaptureHold{old_era}).disposition, Disposition::deferred);
  test.block();
  EXPECT_EQ(test.last_entry().tail, EntryTail(tail::Expiry{old_era}));
  EXPECT_EQ(does(1, CaptureHold{old_era}), no_open_hold);
  done(0, PlaceHold{{0, 1, 8}, 1});
  test.block();
  EXPECT_EQ(row(0).reserved, 8U);
}

TEST_F(LedgerCases, Returns) {
  const Position original = done(0, MakeTransfer{0, 1, 100});
  ReturnPayment wrong = back(original, 1);
  wrong.details.original = test.journal().size();
  EXPECT_EQ(does(1, wrong), invalid);
  for (const Time time : {test.time() + 1us, Time{-1us}}) {
    wrong = back(original, 1);
    wrong.details.original_time = time;
    EXPECT_EQ(does(1, wrong), invalid);
  }
  EXPECT_EQ(does(0, back(original, 101)), forbidden);
  EXPECT_EQ(does(1, back(original, 101)), exceeds_returnable_amount);
  ReturnPayment part = back(original, 60);
  part.details.remittance = "No such customer";
  EXPECT_EQ(does(1, part), ok);
  EXPECT_EQ(does(4, back(original, 30)), ok);
  test.block(days{30});
  EXPECT_EQ(does(1, back(original, 11)), exceeds_returnable_amount);
  EXPECT_EQ(does(1, back(original, 10)), ok);
  test.block(1us);
  EXPECT_EQ(does(1, back(original, 101)), too_late);
  EXPECT_EQ(debt(0), 0);
}

TEST_F(LedgerCases, ReturnsKeepToTheirQuota) {
  std::vector<Position> originals(5);
  for (Position& original : originals) original = done(0, MakeTransfer{0, 1, 10});
  order(SetLimits{1, {.max_returns = 4}});
  for (std::size_t index = 0; index < 4; ++index) done(1, back(originals[index], 1));
  EXPECT_EQ(does(1, back(originals[4], 1)), exceeds_quota);
  EXPECT_EQ(does(1, back(originals[0], 1)), ok);
  order(SetLimits{1, {.max_returns = 1}});
  test.block(days{31});
  // Another member drops none of them.
  done(0, back(done(1, MakeTransfer{1, 0, 10}), 1));
  const Position fresh = done(0, MakeTransfer{0, 1, 10});
  EXPECT_EQ(does(1, back(fresh, 1)), exceeds_quota);
  EXPECT_EQ(does(1, back(fresh, 1)), ok);
  EXPECT_EQ(test.state().returns().size(), 2U);
}

TEST_F(LedgerCases, AFalseDateDoesNotShortenTheMemoryOfReturns) {
  const Position original = done(0, MakeTransfer{0, 1, 100});
  done(1, back(original, 99));
  ReturnPayment lie = back(original, 1);
  lie.details.original_time -= days{29};
  done(1, lie);
  test.block(days{2});
  EXPECT_EQ(does(1, back(original, 1)), exceeds_returnable_amount);
}

TEST_F(LedgerCases, SettingTheTimeBackRevivesNoReturn) {
  const Position lapsed = done(0, MakeTransfer{0, 1, 100});
  done(1, back(lapsed, 100));
  test.block(days{2});
  const Position live = done(0, MakeTransfer{0, 1, 100});
  test.block(days{29});
  EXPECT_EQ(does(1, back(lapsed, 100)), too_late);
  test.block(-days{28});
  order(SetTime{TestLedger::start});
  EXPECT_EQ(test.time(), TestLedger::start + days{3});
  EXPECT_EQ(does(1, back(lapsed, 100)), too_late);
  EXPECT_EQ(does(1, back(live, 100)), ok);
  test.block(-days{3});
  order(SetTime{});
  EXPECT_EQ(does(1, back(lapsed, 100)), too_late);
  const Position after = done(0, MakeTransfer{0, 1, 100});
  order(SetTime{TestLedger::start + days{1}});
  EXPECT_EQ(test.time(), TestLedger::start + days{1});
  EXPECT_EQ(does(1, back(after, 100)), ok);
}

TEST_F(LedgerCases, MembersOpenAccountsWithinAQuota) {
  order(SetLimits{1, {.max_accounts = 3}});
  EXPECT_EQ(test.numbered(OpenAccounts{1, 2}).first_account, 12U);
  EXPECT_EQ(does(1, OpenOwnAccounts{0}), invalid);
  EXPECT_EQ(does(1, OpenOwnAccounts{1001}), invalid);
  EXPECT_EQ(test.call(1, OpenOwnAccounts{2, {5}}).filled_in, std::vector({FilledIn{0, 0, 14, 2}}));
  done(1, SetAccountState{14, closed});
  EXPECT_EQ(does(1, OpenOwnAccounts{2}), exceeds_quota);
  EXPECT_EQ(does(1, OpenOwnAccounts{1}), ok);
}

TEST_F(LedgerCases, AccountStates) {
  EXPECT_EQ(does(0, SetAccountState{12, frozen}), invalid);
  EXPECT_EQ(does(1, SetAccountState{0, closed}), forbidden);
  EXPECT_EQ(does(0, SetAccountState{0, closed}), not_empty);
  set_state(0, debits_blocked);
  EXPECT_EQ(does(0, MakeTransfer{0, 1, 1}), debit_blocked);
  EXPECT_EQ(does(1, MakeTransfer{1, 0, 1}), ok);
  set_state(0, frozen);
  EXPECT_EQ(does(1, MakeTransfer{1, 0, 1}), credit_blocked);
  EXPECT_EQ(order(FundAccount{0, 1}), ok);
  close(0);
  EXPECT_EQ(does(1, MakeTransfer{1, 0, 1}), credit_closed);
  EXPECT_EQ(order(FundAccount{0, 1}), invalid);
  set_state(0, active);
  EXPECT_EQ(does(1, MakeTransfer{1, 0, 1}), ok);
}

TEST_F(LedgerCases, TheCapCoversUnsettledWindowsAndHolds) {
  order(SetLimits{0, {.net_debit_cap = 100}});
  done(1, MakeTransfer{1, 0, 30});
  done(0, MakeTransfer{0, 2, 90});
  done(0, PlaceHold{{3, 1, 40}, 60});
  done(0, PlaceHold{{3, 0, 40}, 60});
  done(0, MakeTransfer{0, 3, 500});
  test.clerk(CloseWindow{1});
  EXPECT_EQ(does(0, MakeTransfer{0, 1, 1}), exceeds_net_debit_cap);
  order(SettleWindow{1, {8}});
  EXPECT_EQ(debt(0), 40);
  EXPECT_EQ(does(0, MakeTransfer{0, 1, 61}), exceeds_net_debit_cap);
  order(SetLimits{0, {.net_debit_cap = std::make_optional(std::optional<Amount>())}});
  EXPECT_EQ(does(0, MakeTransfer{0, 1, 61}), ok);
}

TEST_F(LedgerCases, UnderVersion2ASettlementCanLiftADebtOverItsCap) {
  order(SetLimits{0, {.net_debit_cap = 100}});
  done(1, MakeTransfer{1, 0, 500});
  test.clerk(CloseWindow{1});
  done(0, MakeTransfer{0, 2, 600});
  order(SettleWindow{1});
  EXPECT_EQ(debt(0), 600);
}

TEST_F(LedgerCases, TheCapHoldsAfterEachSettlement) {
  order(RaiseVersion{3});
  order(SetLimits{0, {.net_debit_cap = 100}});
  done(1, MakeTransfer{1, 0, 500});
  test.clerk(CloseWindow{1});
  EXPECT_EQ(does(0, MakeTransfer{0, 2, 101}), exceeds_net_debit_cap);
  done(0, MakeTransfer{0, 2, 60});
  test.clerk(CloseWindow{2});
  // The second window's debt counts, and not the first one's credit, since that is settled before it.
  EXPECT_EQ(does(0, MakeTransfer{0, 2, 41}), exceeds_net_debit_cap);
  done(0, MakeTransfer{0, 2, 40});
  order(SettleWindow{1});
  EXPECT_EQ(debt(0), 100);
  order(SettleWindow{2});
  done(0, MakeTransfer{0, 2, 60});
}

TEST_F(LedgerCases, ALaterWindowsCreditPaysForAnEarlierOnesDebt) {
  order(RaiseVersion{3});
  order(SetLimits{0, {.net_debit_cap = 100}});
  done(0, MakeTransfer{0, 2, 100});
  test.clerk(CloseWindow{1});
  done(1, MakeTransfer{1, 0, 30});
  test.clerk(CloseWindow{2});
  EXPECT_EQ(does(0, MakeTransfer{0, 2, 31}), exceeds_net_debit_cap);
  done(0, MakeTransfer{0, 2, 30});
}

TEST_F(LedgerCases, HoldsAloneStayWithinTheCap) {
  order(RaiseVersion{3});
  order(SetLimits{0, {.net_debit_cap = 100}});
  done(1, MakeTransfer{1, 0, 500});
  done(0, PlaceHold{{0, 2, 100}, 60});
  // It would outlast the settlement of the open window, which a payment does not.
  EXPECT_EQ(does(0, PlaceHold{{0, 2, 1}, 60}), exceeds_net_debit_cap);
  done(0, MakeTransfer{0, 2, 499});
  test.clerk(CloseWindow{1});
  order(SettleWindow{1});
  EXPECT_EQ(debt(0), 100);
}

TEST_F(LedgerCases, AHoldKeepsItsRemainingTimeWhenTheTimeIsSet) {
  order(RaiseVersion{3});
  const Time wrong = test.time() + days{365};
  const Position captured = done(0, PlaceHold{{0, 1, 10}, 60});
  const Position lapsing = done(0, PlaceHold{{0, 1, 20}, 60});
  test.block(10s);
  EXPECT_EQ(order(SetTime{wrong}), ok);
  test.block(20s);  // in which the ledger's time stands still
  done(1, CaptureHold{captured});
  EXPECT_EQ(order(SetTime{}), ok);
  EXPECT_EQ(test.time(), TestLedger::start + 30s);
  test.block(50s - 1us);
  EXPECT_EQ(row(0).reserved, 20U);
  test.block(1us);
  EXPECT_EQ(test.last_entry().tail, EntryTail(tail::Expiry{lapsing}));
}

TEST_F(LedgerCases, Windows) {
  done(0, MakeTransfer{0, 1, 70});
  done(1, MakeTransfer{1, 2, 20});
  order(FundAccount{1, 5});
  order(DefundAccount{1, 6});
  const WindowTotals totals{1, {20}, 1, {70}, {5}, {6}};
  EXPECT_EQ(test.read(1, ReadWindow{1}), ReadResult(WindowReading{WindowState::open, totals}));
  EXPECT_EQ(std::get<WindowReport>(test.clerk(ShowWindow{1, 1}).report).totals.at(0),
            (MemberTotals{1, totals}));
  EXPECT_EQ(order(SettleWindow{1}), invalid);
  EXPECT_EQ(test.clerk(CloseWindow{0}).disposition, Disposition::invalid);
  EXPECT_EQ(test.clerk(CloseWindow{2}).disposition, Disposition::too_early);
  EXPECT_EQ(test.clerk(CloseWindow{1}).position, 8U);
  EXPECT_EQ(test.clerk(CloseWindow{1}).disposition, Disposition::already);
  EXPECT_EQ(test.read(1, ReadWindow{1}), ReadResult(WindowReading{WindowState::closed, {}, 6}));
  EXPECT_EQ(test.entry(6).tail, EntryTail(tail::Window{1, totals}));
  order(AddMember{9});
  order(AdmitGateway{6, 9, {6}});
  for (const WindowNumber window : {0, 1, 3}) {
    EXPECT_EQ(test.read(6, ReadWindow{window}), ReadResult(DeclinedRead{invalid}));
  }
  test.clerk(CloseWindow{2});
  EXPECT_EQ(order(SettleWindow{2}), invalid);
  EXPECT_EQ(order(SettleWindow{1}), ok);
  EXPECT_EQ(order(SettleWindow{1}), invalid);
  EXPECT_EQ(std::get<WindowReport>(test.clerk(ShowWindow{1}).report),
            (WindowReport{WindowState::settled, 3, {}, 5}));
  EXPECT_EQ(test.clerk(ShowWindow{4}).disposition, Disposition::invalid);
  EXPECT_EQ(row(0).balance, 930U);
}

TEST_F(LedgerCases, ASuspensionCanBeSignedInAdvanceAndWorksOnce) {
  const SuspendMember signed_early{1, 0};
  EXPECT_EQ(test.stop(SuspendMember{3, 0}).disposition, Disposition::invalid);
  EXPECT_EQ(order(ResumeMember{1, 0}), invalid);
  const OperatorResult first = test.stop(signed_early);
  EXPECT_EQ(first.next_serial, 2U);
  EXPECT_EQ(test.stop(signed_early).disposition, Disposition::already);
  EXPECT_EQ(does(1, OpenOwnAccounts{1}), member_suspended);
  EXPECT_EQ(does(1, CancelKey{}), ok);
  EXPECT_EQ(std::get<MemberReading>(test.read(1, ReadMember{})).suspension, first.position);
  EXPECT_EQ(order(ResumeMember{1, first.position}), ok);
  EXPECT_EQ(test.stop(signed_early).disposition, Disposition::undone);
  EXPECT_EQ(std::get<MemberReading>(test.clerk(ShowMember{1}).report).resumptions, 1U);
  suspend(1);
  EXPECT_EQ(order(ResumeMember{1, first.position}), invalid);
  EXPECT_EQ(order(ResumeMember{3, first.position}), invalid);
  EXPECT_EQ(test.clerk(ShowMember{3}).disposition, Disposition::invalid);
}

TEST_F(LedgerCases, AResumptionThatNamesNoSuspensionWithdrawsThoseSignedAndLiftsNone) {
  EXPECT_EQ(order(ResumeMember{1, no_position}), ok);
  EXPECT_EQ(test.stop(SuspendMember{1, 0}).disposition, Disposition::undone);
  suspend(1);
  EXPECT_EQ(order(ResumeMember{1, no_position}), invalid);
}

TEST_F(LedgerCases, ARevocationCanBeSignedInAdvanceAndWorksOnce) {
  const StopGateway signed_early{4, 0};
  EXPECT_EQ(test.stop(StopGateway{6, 0}).disposition, Disposition::invalid);
  EXPECT_EQ(test.stop(signed_early).disposition, Disposition::executed);
  EXPECT_EQ(test.call(4, CancelKey{}).disposition, Disposition::not_admitted);
  EXPECT_EQ(test.stop(signed_early).disposition, Disposition::already);
  EXPECT_EQ(order(ReadmitGateway{{4, 1, {44}}, 0}), ok);
  EXPECT_EQ(test.stop(signed_early).disposition, Disposition::undone);
  const auto report = std::get<GatewayReport>(test.clerk(ShowGateway{4}).report);
  EXPECT_EQ(test.stop(StopGateway{4, report.admissions}).disposition, Disposition::executed);
  EXPECT_EQ(test.clerk(ShowGateway{6}).disposition, Disposition::invalid);
}

TEST_F(LedgerCases, NoAdmissionThatWasSignedBeforeAStopUndoesIt) {
  const AdmitGateway signed_early{4, 1, TestLedger::public_key(4)};
  const Position first = test.stop(StopGateway{4, 0}).position;
  EXPECT_EQ(order(signed_early), invalid);
  EXPECT_EQ(order(AdmitGateway{4, 1, {44}}), invalid);
  EXPECT_EQ(test.call(4, CancelKey{}).disposition, Disposition::not_admitted);
  EXPECT_EQ(order(ReadmitGateway{{4, 1, {44}}, first}), ok);
  // Nor once the stop has been lifted, nor a later stop.
  EXPECT_EQ(order(signed_early), invalid);
  const Position second = test.stop(StopGateway{4, test.state().books()[4].admissions}).position;
  EXPECT_EQ(order(ReadmitGateway{signed_early, first}), invalid);
  EXPECT_EQ(std::get<GatewayReport>(test.clerk(ShowGateway{4}).report).last_stop, second);
  EXPECT_EQ(order(ReadmitGateway{{6, 1, {66}}, second}), invalid);
  EXPECT_EQ(order(ReadmitGateway{signed_early, second}), ok);
  done(4, CancelKey{});
}

TEST_F(LedgerCases, AStopAlsoHoldsAGatewayThatANumberedOrderRevoked) {
  EXPECT_EQ(order(RevokeGateway{4}), ok);
  EXPECT_EQ(order(AdmitGateway{4, 1, {44}}), ok);
  EXPECT_EQ(order(RevokeGateway{4}), ok);
  const StopGateway stop{4, test.state().books()[4].admissions};
  EXPECT_EQ(test.stop(stop).disposition, Disposition::executed);
  EXPECT_EQ(order(RevokeGateway{4}), ok);
  EXPECT_EQ(test.stop(stop).disposition, Disposition::already);
  EXPECT_EQ(order(AdmitGateway{4, 1, {44}}), invalid);
}

TEST_F(LedgerCases, AStopThatNamesTheOneInForceVoidsWhatWasSignedToLiftThat) {
  const Position stop = test.stop(StopGateway{4, 0}).position;
  const OperatorResult renewed = test.stop(StopGateway{4, 0, stop});
  EXPECT_EQ(renewed.disposition, Disposition::executed);
  EXPECT_EQ(test.stop(StopGateway{4, 0, stop}).disposition, Disposition::already);
  EXPECT_EQ(order(ReadmitGateway{{4, 1, {44}}, stop}), invalid);
  EXPECT_EQ(order(ReadmitGateway{{4, 1, {44}}, renewed.position}), ok);
  EXPECT_EQ(test.stop(StopGateway{4, 0, renewed.position}).disposition, Disposition::undone);

  const Position suspension = test.stop(SuspendMember{1, 0}).position;
  const Position again = test.stop(SuspendMember{1, 0, suspension}).position;
  EXPECT_EQ(test.stop(SuspendMember{1, 0, suspension}).disposition, Disposition::already);
  EXPECT_EQ(order(ResumeMember{1, suspension}), invalid);
  EXPECT_EQ(order(ResumeMember{1, again}), ok);
}

TEST_F(LedgerCases, AStopCoversEveryGatewayThatHasTheKey) {
  const PublicKey key = TestLedger::public_key(4);
  EXPECT_EQ(order(AdmitGateway{6, 1, key}), ok);
  EXPECT_EQ(order(AdmitGateway{7, 1, key}), ok);
  EXPECT_EQ(order(AdmitGateway{7, 1, {77}}), ok);
  EXPECT_EQ(test.clerk(FindKey{key, 1, 8}).disposition, Disposition::invalid);
  const Position stop = test.stop(StopGateway{4, 0}).position;
  EXPECT_EQ(stop, test.state().books()[4].last_stop);
  EXPECT_FALSE(test.state().gateway(6));
  EXPECT_TRUE(test.state().gateway(7));
  EXPECT_EQ(order(AdmitGateway{6, 1, key}), invalid);
  EXPECT_EQ(test.clerk(FindKey{key, 1, 8}).disposition, Disposition::executed);
}

TEST_F(LedgerCases, TheClerkFindsAKeyThatAnotherMemberHasOrHad) {
  const auto holder = [&](const PublicKey& key, MemberId other_than) {
    const OperatorResult result = test.clerk(FindKey{key, other_than});
    const auto* report = std::get_if<GatewayReport>(&result.report);
    return report != nullptr ? std::optional(report->gateway) : std::nullopt;
  };
  EXPECT_EQ(holder({44}, 0), std::nullopt);
  EXPECT_EQ(order(AdmitGateway{4, 1, {44}}), ok);
  EXPECT_EQ(holder({44}, 0), 4U);
  EXPECT_EQ(holder({44}, 1), std::nullopt);
  EXPECT_EQ(holder(TestLedger::public_key(4), 0), 4U);
  EXPECT_EQ(order(AdmitGateway{6, 2, {44}}), ok);
  EXPECT_EQ(holder({44}, 1), 6U);
}

TEST_F(LedgerCases, EachSerialExecutesOnce) {
  const auto submit = [&](u64 serial) {
    return std::get<OperatorResult>(test.run(numbered_command(serial, FundAccount{0, 1})));
  };
  EXPECT_EQ(submit(0), (OperatorResult{Disposition::decided_earlier, ok, 0, 1}));
  EXPECT_EQ(submit(2), (OperatorResult{Disposition::too_early, ok, 0, 1}));
  EXPECT_EQ(submit(1), (OperatorResult{Disposition::executed, ok, 0, 2}));
  EXPECT_EQ(submit(1), (OperatorResult{Disposition::decided_earlier, ok, 1, 2}));
}

TEST_F(LedgerCases, OperatorsAddMembers) {
  constexpr MemberId member = 4'000'000'000;
  EXPECT_EQ(order(OpenAccounts{member, 1}), invalid);
  EXPECT_EQ(order(AdmitGateway{6, member, {6}}), invalid);
  EXPECT_EQ(order(SetLimits{member}), invalid);
  EXPECT_EQ(order(AddMember{member}), ok);
  EXPECT_EQ(order(AddMember{member}), invalid);
  EXPECT_EQ(order(OpenAccounts{member, 0}), invalid);
  EXPECT_EQ(order(OpenAccounts{member, 65'537}), invalid);
  EXPECT_EQ(order(OpenAccounts{member, 1, {3}}), ok);
  EXPECT_EQ(order(AdmitGateway{7, member, {6}}), invalid);
  EXPECT_EQ(order(AdmitGateway{5, member, {6}}), invalid);
  EXPECT_EQ(order(RevokeGateway{6}), invalid);
  EXPECT_EQ(order(AdmitGateway{6, member, {6}}), ok);
  done(0, MakeTransfer{0, 12, 5});
  done(6, MakeTransfer{12, 1, 5});
}

TEST_F(LedgerCases, MoneyIsBoundedButTotalsAreNot) {
  constexpr Amount rest = limits::money - 12'000;
  EXPECT_EQ(order(FundAccount{12, 1}), invalid);
  EXPECT_EQ(order(FundAccount{0, 0}), invalid);
  EXPECT_EQ(order(FundAccount{0, rest + 1}), invalid);
  EXPECT_EQ(order(DefundAccount{12, 1}), invalid);
  EXPECT_EQ(order(DefundAccount{0, 0}), invalid);
  for (int round = 0; round < 3; ++round) {
    EXPECT_EQ(order(FundAccount{0, rest, {1}}), ok);
    done(0, MakeTransfer{0, 1, rest});
    EXPECT_EQ(order(DefundAccount{1, rest, {2}}), ok);
  }
  order(SetLimits{0, {.net_debit_cap = ~Amount{0}}});
  EXPECT_EQ(does(0, MakeTransfer{0, 1, 1}), exceeds_net_debit_cap);
  test.clerk(CloseWindow{1});
}

TEST_F(LedgerCases, IdsLeapAfterARecovery) {
  test = TestLedger({.opening = {.accounts = 2, .gateways = 2, .institutions = 2, .balance = 10}});
  done(0, MakeTransfer{0, 1, 1});
  test.run(fakes::Recovery{test.time()});
  EXPECT_EQ(test.call(0, CancelKey{}).id, 1'800'000'000'000'000U);
  test.run(fakes::Recovery{test.time()});
  EXPECT_EQ(test.call(0, CancelKey{}).id, 3'600'000'000'000'001U);
  // The recovery may have lost this admission, and the book's ids with it.
  EXPECT_EQ(test.numbered(AdmitGateway{2, 0, TestLedger::public_key(2)}).verdict, ok);
  EXPECT_EQ(test.call(2, CancelKey{}).id, 1'800'000'000'000'000U);
}

TEST_F(LedgerCases, TheVersionRisesByOneAndThisReleaseThenStops) {
  EXPECT_EQ(order(SetTime{Time{-1us}}), invalid);
  EXPECT_EQ(order(RaiseVersion{2}), invalid);
  EXPECT_EQ(order(RaiseVersion{4}), invalid);
  EXPECT_EQ(order(RaiseVersion{3}), ok);
  EXPECT_EQ(order(RaiseVersion{4}), ok);
  EXPECT_TRUE(test.ledger().is_runnable());
  EXPECT_EQ(order(RaiseVersion{5}), ok);
  EXPECT_FALSE(test.ledger().is_runnable());
  EXPECT_EQ(fakes::ledger_from(fakes::pages_of(test.ledger())).error().message,
            "the ledger has version 5, which is from a later release");
}

// Members 0 and 1 are listed, with the inboxes 0 and 1. Member 2 is not.
class MemberCases : public LedgerCases {
 protected:
  MemberCases() {
    order(RaiseVersion{3});
    for (const MemberId member : {0, 1}) EXPECT_EQ(order(ListMember{member, listing(member)}), ok);
  }

  static PublicKey envelope_key(MemberId member, u8 generation = 0) {
    return {7, static_cast<u8>(member), generation};
  }
  static Listing listing(MemberId member) {
    return {fakes::routing_of(member), "Caja Niño", member, envelope_key(member)};
  }
  static MakePayment payment(AccountId debit, MemberId payee, Amount amount, u32 wait = 0) {
    return {.debit = debit,
            .amount = amount,
            .routing = fakes::routing_of(payee),
            .wait_seconds = wait,
            .envelope = fakes::envelope_between(envelope_key(debit % 3), envelope_key(payee))};
  }

  Verdict admit(GatewayId gateway, const PublicKey& key, const KeyRights& rights) {
    return order(AdmitWithRights{{gateway, gateway % 3, key}, no_position, rights});
  }
  bool is_refused(GatewayId gateway, const CallOperation& operation) {
    const std::size_t before = test.journal().size();
    return test.call(gateway, operation).disposition == Disposition::not_admitted &&
           test.journal().size() == before;
  }
};

TEST_F(LedgerCases, Version2AnswersWhatVersion3AddsAsAnEarlierReleaseDoes) {
  GatewayCommand command = test.command_of(0, {{test.call_of(0, {AcceptOffer{}})}});
  EXPECT_EQ(test.execute(command).disposition, Disposition::too_early);
  command.version = 2;
  EXPECT_EQ(test.execute(command).disposition, Disposition::malformed);
  EXPECT_EQ(test.execute(test.command_of(0, {.reads = {ReadRights{}}})).disposition, Disposition::too_early);
  for (const NumberedAction& action :
       {NumberedAction(ListMember{0, {fakes::routing_of(0), "A", 0, {1}}}),
        NumberedAction(AdmitWithRights{{0, 0, {1}}}), NumberedAction(FundMember{0, FundAccount{0, 1}})}) {
    EXPECT_EQ(test.numbered(action).disposition, Disposition::too_early);
  }
  EXPECT_EQ(test.clerk(ShowMembers{}).disposition, Disposition::too_early);
  EXPECT_TRUE(test.journal().empty());
}

TEST_F(MemberCases, AListingNeedsAFreeRoutingNumberAndAnOwnInbox) {
  const auto with = [&](const std::function<void(Listing&)>& change) {
    Listing changed = listing(2);
    change(changed);
    return order(ListMember{2, changed});
  };
  EXPECT_EQ(with([](Listing& one) { ++one.routing; }), invalid);
  EXPECT_EQ(with([](Listing& one) { one.routing = fakes::routing_of(1); }), invalid);
  EXPECT_EQ(with([](Listing& one) { one.inbox = 1; }), invalid);
  EXPECT_EQ(with([](Listing& one) { one.name = ""; }), invalid);
  EXPECT_EQ(with([](Listing& one) { one.envelope_key = {}; }), invalid);
  EXPECT_EQ(test.numbered(ListMember{2, {.name = "two\nlines"}}).disposition, Disposition::too_early);
  EXPECT_EQ(test.read(0, ReadListing{ReadListing::By::member, 2}), ReadResult(DeclinedRead{invalid}));
  EXPECT_EQ(with([](Listing& one) { one.routing = 231380104; }), ok);
  const ListingReading read{
      2, {231380104, "Caja Niño", 2, envelope_key(2)}, envelope_key(2), test.journal().size() - 1};
  EXPECT_EQ(test.read(0, ReadListing{ReadListing::By::routing, 231380104}), ReadResult(read));
  EXPECT_EQ(test.read(1, ReadListing{ReadListing::By::place, 2}), ReadResult(read));
  EXPECT_EQ(std::get<MembersReport>(test.clerk(ShowMembers{1}).report).members.at(1).listing, read.listing);
}

TEST_F(MemberCases, APaymentGoesToTheInboxOfTheMemberForWhichItWasSealed) {
  done(0, payment(3, 1, 10));
  EXPECT_EQ(row(1).balance, 1010U);
  EXPECT_EQ(does(0, payment(3, 2, 10)), wrong_member);
  EXPECT_EQ(does(0, payment(3, 1, 991)), insufficient_funds);
  EXPECT_EQ(test.last_entry().credit, 0U);
  EXPECT_EQ(does(0, payment(3, 1, 10, 61)), invalid);
  EXPECT_TRUE(is_refused(2, payment(2, 1, 10)));

  // The key before the present one is still good, and no earlier one.
  Listing changed = listing(1);
  changed.inbox = 4;
  changed.envelope_key = envelope_key(1, 1);
  order(ListMember{1, changed});
  order(ListMember{1, changed});
  done(0, payment(3, 1, 10));
  done(1, payment(1, 0, 10));
  EXPECT_EQ(row(4).balance, 1010U);
  changed.envelope_key = envelope_key(1, 2);
  order(ListMember{1, changed});
  EXPECT_EQ(does(0, payment(3, 1, 10)), wrong_member);
  EXPECT_EQ(does(1, payment(1, 0, 10)), forbidden);
}

TEST_F(MemberCases, TheLongestOfferFitsAnEntryThatAnEarlierReleaseRefuses) {
  MakePayment longest = payment(3, 1, 10, 60);
  longest.end_to_end_id.assign(35, 'e');
  for (int letter = 0; letter < 140; ++letter) longest.remittance += "€";
  longest.envelope.resize(limits::envelope_bytes, 1);
  const Position offer = done(0, longest);
  EXPECT_EQ(test.journal()[offer].front(), 131);
  EXPECT_EQ(test.journal()[done(1, AcceptOffer{offer, 4})].front(), 131);
  EXPECT_EQ(test.journal()[done(0, MakeTransfer{0, 1, 1})].front(), 130);
  longest.envelope.push_back(1);
  EXPECT_EQ(test.call(0, longest).disposition, Disposition::malformed);
}

TEST_F(MemberCases, OnlyThePayeeEndsAnOfferAndOnlyOnce) {
  order(ListMember{2, listing(2)});
  const Position offer = done(0, payment(3, 1, 100, 5));
  const Position hold = done(0, PlaceHold{{3, 1, 7}, 60});
  for (const GatewayId party : {0, 1}) {
    EXPECT_EQ(does(party, CaptureHold{offer, 1}), forbidden);
    EXPECT_EQ(does(party, VoidHold{offer}), forbidden);
  }
  EXPECT_EQ(does(0, AcceptOffer{offer, 0}), forbidden);
  EXPECT_EQ(does(0, RejectOffer{offer, closed_account}), forbidden);
  EXPECT_EQ(does(2, AcceptOffer{offer, 2}), no_open_hold);
  EXPECT_EQ(does(1, AcceptOffer{hold, 4}), forbidden);
  EXPECT_EQ(does(1, AcceptOffer{offer, 2}), forbidden);
  EXPECT_EQ(does(1, AcceptOffer{offer, 12}), invalid);
  set_state(7, frozen);
  EXPECT_EQ(does(1, AcceptOffer{offer, 7}), credit_blocked);
  set_state(3, debits_blocked);
  EXPECT_EQ(does(1, AcceptOffer{offer, 4}), debit_blocked);
  set_state(3, active);
  done(4, AcceptOffer{offer, 4});
  EXPECT_EQ(row(4).balance, 1100U);
  EXPECT_EQ(does(1, AcceptOffer{offer, 4}), no_open_hold);
  EXPECT_EQ(does(1, RejectOffer{offer, closed_account}), no_open_hold);

  done(1, RejectOffer{done(0, payment(3, 1, 100, 5)), closed_account});
  const Position late = done(0, payment(3, 1, 100, 5));
  test.block(5s);
  EXPECT_EQ(does(1, AcceptOffer{late, 4}), no_open_hold);
  EXPECT_EQ(row(3).available(), 893U);
}

TEST_F(MemberCases, ASilentPayeeLeavesHalfOfAPayersHolds) {
  order(ListMember{2, listing(2)});
  order(SetLimits{0, {.max_holds = 4}});
  const Position first = done(0, payment(3, 1, 1, 60));
  done(0, payment(3, 1, 1, 60));
  EXPECT_EQ(does(0, payment(3, 1, 1, 60)), exceeds_quota);
  done(0, payment(3, 1, 1));
  done(1, RejectOffer{first, closed_account});
  done(0, payment(3, 1, 1, 60));
  done(0, payment(3, 2, 1, 60));
  done(0, PlaceHold{{3, 2, 1}, 60});
}

TEST_F(MemberCases, AnInboxOnlyMemberShowsNothingOfItsOtherAccounts) {
  const Position paid = done(1, MakeTransfer{4, 0, 10});
  Listing only = listing(1);
  only.is_inbox_only = true;
  order(ListMember{1, only});
  close(7);
  EXPECT_EQ(does(0, MakeTransfer{0, 4, 1}), credit_blocked);
  EXPECT_EQ(does(0, MakeTransfer{0, 7, 1}), credit_blocked);
  EXPECT_EQ(does(0, PlaceHold{{0, 4, 1, {}, {.credit_member = 2}}, 5}), credit_blocked);
  done(0, MakeTransfer{0, 1, 1});
  done(1, MakeTransfer{1, 4, 1});
  done(0, ReturnPayment{0, 4, 10, {}, {paid, 10, test.time(), closed_account}});
}

TEST_F(MemberCases, ACallBeyondAKeysRightsWritesNothing) {
  const Position hold = done(1, PlaceHold{{1, 0, 5}, 60});
  const PublicKey key = TestLedger::public_key(0);
  order(AdmitGateway{6, 0, key});
  EXPECT_EQ(admit(6, key, {{false, false, false}}), ok);
  EXPECT_EQ(std::get<tail::Admission>(test.last_entry().tail).sharers, std::vector<GatewayId>{0});
  for (const GatewayId number : {0, 6}) {
    EXPECT_TRUE(is_refused(number, MakeTransfer{0, 1, 1}));
    EXPECT_TRUE(is_refused(number, CancelKey{}));
  }
  EXPECT_TRUE(std::holds_alternative<BalanceReading>(test.read(0, ReadBalance{0})));
  done(3, MakeTransfer{0, 1, 1});

  // Neither an admission that names no rights nor a new key widens them.
  EXPECT_EQ(order(AdmitGateway{0, 0, key}), ok);
  EXPECT_EQ(order(AdmitGateway{0, 0, {9}}), invalid);
  EXPECT_TRUE(is_refused(0, MakeTransfer{0, 1, 1}));

  admit(0, key, {{.pay = true, .answer = false, .accounts = false}});
  EXPECT_TRUE(is_refused(0, CaptureHold{hold, 1}));
  EXPECT_TRUE(is_refused(0, SetAccountState{0, frozen}));
  done(0, CancelKey{});
  admit(0, key, {{.pay = false, .answer = true, .accounts = false}});
  EXPECT_TRUE(is_refused(0, payment(0, 1, 1)));
  EXPECT_EQ(test.call(0, test.call_of(0, {VoidHold{hold}, OpenOwnAccounts{1}})).disposition,
            Disposition::not_admitted);
  done(0, VoidHold{hold});
}

TEST_F(MemberCases, AKeyPaysAtMostItsLimitInEachWindow) {
  const Position received = done(1, MakeTransfer{1, 0, 50});
  const PublicKey key = TestLedger::public_key(0);
  admit(6, key, {.max_paid = 100});
  done(0, MakeTransfer{0, 3, 30});
  done(6, ReturnPayment{0, 1, 20, {}, {received, 50, test.time(), closed_account}});
  const Position hold = done(0, PlaceHold{{0, 1, 50}, 60});
  admit(6, key, {.max_paid = 100});
  EXPECT_EQ(does(6, payment(0, 1, 1)), exceeds_quota);
  done(3, MakeTransfer{0, 1, 500});
  done(1, CaptureHold{hold, 10});

  Call both = test.call_of(0, {MakeTransfer{0, 1, 30}, MakeTransfer{0, 1, 11}});
  both.atomic = true;
  EXPECT_EQ(test.call(0, both).verdicts, (std::vector{linked_failed, exceeds_quota}));
  EXPECT_EQ(test.read(0, ReadRights{}), ReadResult(RightsReading{{.max_paid = 100}, Sum{60}}));

  const Position offer = done(0, payment(0, 1, 40, 60));
  test.clerk(CloseWindow{1});
  done(0, MakeTransfer{0, 1, 100});
  done(1, RejectOffer{offer, closed_account});
  EXPECT_EQ(does(0, MakeTransfer{0, 1, 1}), exceeds_quota);
}

TEST_F(MemberCases, AFundingThatNamesItsMemberReachesNoOther) {
  EXPECT_EQ(order(FundMember{1, FundAccount{0, 5}}), invalid);
  EXPECT_EQ(order(FundMember{1, DefundAccount{0, 5}}), invalid);
  EXPECT_EQ(order(FundMember{2, FundAccount{2, 5}}), ok);
  EXPECT_FALSE(test.last_entry().needs_version_3());
  EXPECT_EQ(order(FundMember{2, DefundAccount{2, 2}}), ok);
  EXPECT_EQ(row(0).balance, 1000U);
  EXPECT_EQ(row(2).balance, 1003U);
}

class Version4Cases : public MemberCases {
 protected:
  void raise() { EXPECT_EQ(order(RaiseVersion{4}), ok); }
  Disposition stop(GatewayId gateway) {
    return test.stop(StopGateway{gateway, test.state().books()[gateway].admissions}).disposition;
  }
  // Every command waits until the next block has ended the holds that are due.
  void expect_expiries(const std::vector<Position>& holds) {
    const CommandBody body{.calls = {test.call_of(1, {CaptureHold{holds.front()}})}};
    EXPECT_EQ(test.execute(test.command_of(1, body)).disposition, Disposition::deferred);
    const u64 before = test.journal().size();
    test.block();
    ASSERT_EQ(test.journal().size(), before + holds.size());
    for (u64 index = 0; index < holds.size(); ++index)
      EXPECT_EQ(test.entry_at(before + index).tail, EntryTail(tail::Expiry{holds[index]}));
  }
};

TEST_F(Version4Cases, AStopOrderEndsItsKeysHoldsAndOffers) {
  raise();
  const Position hold = done(0, PlaceHold{{0, 1, 600}, 2'592'000});
  const Position siblings = done(3, PlaceHold{{3, 1, 5}, 60});
  const Position offer = done(0, payment(0, 1, 400, 60));
  EXPECT_EQ(stop(0), Disposition::executed);
  expect_expiries({hold, offer});
  EXPECT_EQ(does(1, CaptureHold{hold}), no_open_hold);
  EXPECT_EQ(does(1, AcceptOffer{offer, 4}), no_open_hold);
  EXPECT_EQ(row(0).available(), 1000U);
  done(1, CaptureHold{siblings});
}

TEST_F(Version4Cases, ARevocationEndsWhatTheKeySignedUnderAnyNumberInAnyBook) {
  raise();
  EXPECT_EQ(order(AdmitGateway{6, 0, TestLedger::public_key(0)}), ok);
  const Position hold = test.call(6, test.call_of(3, {PlaceHold{{0, 1, 7}, 60}})).position;
  EXPECT_EQ(order(AdmitGateway{6, 0, {9}}), ok);
  const Position of_new_key = done(6, PlaceHold{{0, 1, 8}, 60});
  EXPECT_EQ(order(RevokeGateway{0}), ok);
  expect_expiries({hold});
  done(1, CaptureHold{of_new_key});
}

TEST_F(Version4Cases, ASuspensionAndAChangeOfKeysEndNoHold) {
  raise();
  const Position hold = done(0, PlaceHold{{0, 1, 7}, 60});
  EXPECT_EQ(order(ResumeMember{0, suspend(0)}), ok);
  EXPECT_EQ(order(AdmitGateway{0, 0, {9}}), ok);
  EXPECT_EQ(stop(0), Disposition::executed);
  test.block();
  done(1, CaptureHold{hold});
}

TEST_F(Version4Cases, AHoldFromBeforeTheRaiseEndsWithAnyKeyOfItsMember) {
  const Position captured = done(0, PlaceHold{{0, 1, 6}, 60});
  const Position old = done(0, PlaceHold{{0, 1, 7}, 60});
  const Position anothers = done(2, PlaceHold{{2, 1, 8}, 60});
  EXPECT_EQ(order(RevokeGateway{0}), ok);
  done(1, CaptureHold{captured});
  raise();
  EXPECT_EQ(stop(3), Disposition::executed);
  expect_expiries({old});
  done(1, CaptureHold{anothers});
}

TEST_F(Version4Cases, AnOpenHoldTakesUpItsKeysLimitInEveryWindow) {
  admit(0, TestLedger::public_key(0), {.max_paid = 100});
  const Position old = done(0, PlaceHold{{0, 1, 30}, 60});
  test.clerk(CloseWindow{1});
  raise();
  const Position hold = done(0, PlaceHold{{0, 1, 70}, 60});
  EXPECT_EQ(does(0, MakeTransfer{0, 1, 1}), exceeds_quota);
  test.clerk(CloseWindow{2});
  EXPECT_EQ(does(0, PlaceHold{{0, 1, 1}, 60}), exceeds_quota);
  done(1, CaptureHold{hold, 60});
  done(1, VoidHold{old});
  EXPECT_EQ(does(0, MakeTransfer{0, 1, 41}), exceeds_quota);
  done(0, MakeTransfer{0, 1, 40});
  test.clerk(CloseWindow{3});
  done(0, MakeTransfer{0, 1, 100});
}

TEST_F(Version4Cases, OnlyTheTimesSinceAPaymentMakeItsReturnLate) {
  const auto leap_and_mend = [&](Duration ahead) {
    const Time now = test.time();
    test.run(fakes::BlockStart{now + ahead, now + ahead, {Digest{1}}});
    done(2, MakeTransfer{2, 5, 1});
    test.run(fakes::BlockStart{now + ahead, now + 1s, {Digest{2}}});
    EXPECT_EQ(order(SetTime{now}), ok);
  };
  const Position first = done(0, MakeTransfer{0, 1, 10});
  leap_and_mend(days{400});
  raise();
  const Position second = done(0, MakeTransfer{0, 1, 10});
  leap_and_mend(1min);
  done(1, back(second, 1));
  leap_and_mend(days{365});
  const Position third = done(0, MakeTransfer{0, 1, 10});
  leap_and_mend(1min);
  EXPECT_EQ(does(1, back(first, 1)), too_late);
  EXPECT_EQ(does(1, back(second, 1)), too_late);
  done(1, back(third, 1));
}

using DelegationCases = LedgerCases;
using fakes::delegation_numbered;

TEST_F(DelegationCases, AnyHigherDelegationComesIntoForceWithoutASerial) {
  const auto delegate = [&](const Delegation& next) { return test.give(next).disposition; };
  EXPECT_EQ(delegate(delegation_numbered(1)), Disposition::too_early);
  order(RaiseVersion{3});
  EXPECT_EQ(delegate({1, {{2}}, 0, {4}}), Disposition::invalid);
  EXPECT_EQ(delegate({1, {{2}}, 2, {4}}), Disposition::invalid);
  EXPECT_EQ(delegate({1, {{2}, {2}}, 2, {4}}), Disposition::invalid);
  EXPECT_EQ(delegate({1, {{2}}, 1, {2}}), Disposition::invalid);
  EXPECT_EQ(delegate(delegation_numbered(3)), Disposition::executed);
  EXPECT_EQ(delegate(delegation_numbered(3)), Disposition::already);
  EXPECT_EQ(delegate({3, {{9}}, 1, {4}}), Disposition::undone);
  EXPECT_EQ(delegate(delegation_numbered(2)), Disposition::undone);
  const OperatorResult read = test.give(NumberedCommand{});
  EXPECT_EQ(read.next_serial, 2U);
  EXPECT_EQ(std::get<Delegation>(read.report), delegation_numbered(3));
  EXPECT_EQ(test.journal().size(), 2U);
}

TEST_F(DelegationCases, OnlyTheDelegationInForceGivesOrdersAndARefusalWritesNothing) {
  order(RaiseVersion{3});
  const auto expect_refused = [&](const Delegation& under) {
    const u64 size = test.journal().size();
    const NumberedCommand funding = numbered_command(test.state().counters().next_serial, FundAccount{0, 5});
    for (const auto& command : {decltype(DelegatedCommand::command){funding},
                                {stop_command(SuspendMember{1})},
                                {clerk_command({}, {}, CloseWindow{1})},
                                {clerk_command({}, {}, ShowMember{1})}}) {
      EXPECT_EQ(test.give(DelegatedCommand{under, command}).disposition, Disposition::not_admitted);
      if (under.number > 0 || test.state().delegation().number == 0) continue;
      EXPECT_EQ(std::visit([&](const auto& plain) { return test.give(plain); }, command).disposition,
                Disposition::not_admitted);
    }
    EXPECT_EQ(test.journal().size(), size);
  };
  expect_refused({});
  expect_refused(delegation_numbered(1));
  test.give(delegation_numbered(1));
  EXPECT_EQ(order(FundAccount{0, 5}), ok);
  test.give(delegation_numbered(2));
  expect_refused({});
  expect_refused(delegation_numbered(1));
  Delegation abandoned = delegation_numbered(2);
  abandoned.officers[0] = {9};
  expect_refused(abandoned);
  EXPECT_EQ(order(FundAccount{0, 5}), ok);
  suspend(1);
  EXPECT_EQ(test.clerk(CloseWindow{1}).disposition, Disposition::executed);
  EXPECT_EQ(row(0).balance, 1010U);
}

TEST_F(DelegationCases, OnlyTheRootRaisesTheVersion) {
  order(RaiseVersion{3});
  test.give(delegation_numbered(1));
  EXPECT_EQ(
      test.give(DelegatedCommand{delegation_numbered(1), numbered_command(2, RaiseVersion{4})}).disposition,
      Disposition::not_admitted);
  EXPECT_EQ(order(RaiseVersion{5}), invalid);
}

TEST_F(DelegationCases, TheClerkReadsBalancesFromVersion3On) {
  EXPECT_EQ(test.clerk(ShowBalances{}).disposition, Disposition::too_early);
  order(RaiseVersion{3});
  const Position paid = done(1, MakeTransfer{10, 11, 7});
  done(1, PlaceHold{{10, 11, 2}, 60});
  EXPECT_EQ(std::get<BalancesReport>(test.clerk(ShowBalances{10}).report).balances,
            (std::vector<BalanceReading>{{993, 2, active, paid}, {1007, 0, active, paid}}));
  EXPECT_TRUE(std::get<BalancesReport>(test.clerk(ShowBalances{~u64{0}}).report).balances.empty());
}

}  // namespace
}  // namespace keelhold
