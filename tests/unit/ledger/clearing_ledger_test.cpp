// What is too long for the file of cases: random runs, limits, and the first state.

#include <gtest/gtest.h>

#include <set>

#include "ledger/invariants.hpp"
#include "ledger/random_commands.hpp"

namespace keelhold {
namespace {

using namespace fakes;

TestLedger random_run(u64 seed, int steps) {
  TestLedger test({.ring = std::array<u64, 5>{0, 1, 4, 50, limits::remembered_calls}[seed % 5]});
  RandomCommands commands(test, seed);
  while (steps-- > 0) commands.step();
  return test;
}

void expect_sound_runs(u64 first_seed, u64 runs) {
  std::set<EntryType> types;
  std::set<Verdict> verdicts;
  for (u64 seed = first_seed; seed < first_seed + runs; ++seed) {
    TestLedger test = random_run(seed, 2000);
    const auto checked = check_invariants(test);
    ASSERT_TRUE(checked) << "seed " << seed << ": " << checked.error().message;
    std::set<std::pair<BookId, KeyDigest>> keys;
    for (Position position = 0; position < test.journal().size(); ++position) {
      const Entry entry = test.entry_at(position);
      types.insert(entry.type());
      verdicts.insert(entry.verdict);
      ASSERT_TRUE(!entry.first.ends_call() || keys.emplace(entry.first.book, entry.first.key).second) << seed;
    }
  }
  EXPECT_EQ(types.size(), std::variant_size_v<EntryTail>);
  EXPECT_EQ(verdicts.size(), static_cast<std::size_t>(highest(Verdict{})) + 1);
}

TEST(RandomLedgers, KeepEveryInvariantAndUseEachKeyOnce) {
  expect_sound_runs(0, 30);
}

TEST(SoakRandomLedgers, KeepEveryInvariantAndUseEachKeyOnce) {
  expect_sound_runs(1000, 3000);
}

TEST(RandomLedgers, GiveTheSameThroughSnapshotsAndRestores) {
  for (u64 seed = 0; seed < 5; ++seed) {
    TestLedger test = random_run(seed, 1500);
    ClearingLedger ledger(test.first_state());
    Random random(seed);
    Snapshot kept;
    Bytes kept_contents = encode(kept);
    Bytes journal;
    for (const TestLedger::Step& step : test.steps()) {
      if (std::holds_alternative<BlockStart>(step.input)) {
        ASSERT_EQ(encode(kept), kept_contents);
        kept = pages_of(ledger);
        kept_contents = encode(kept);
        if (random.percent(50)) ledger = ledger_from(kept).value();
      }
      ASSERT_EQ(run_input(ledger, step.input), step.output);
      std::ranges::copy(ledger.take_entries(), std::back_inserter(journal));
    }
    Bytes expected;
    for (const Bytes& entry : test.journal()) std::ranges::copy(entry, std::back_inserter(expected));
    EXPECT_EQ(journal, expected);
    EXPECT_EQ(encode(pages_of(ledger)), encode(pages_of(test.ledger())));
  }
}

std::size_t live_bytes(TestLedger& test) {
  return encoded_size(pages_of(test.ledger()));
}

TEST(StolenKeys, AddAMegabyteAndFillNoOtherMembersTables) {
  TestLedger test(
      {.opening = {.accounts = 12, .gateways = 6, .institutions = 3, .balance = 1'000'000}, .ring = 64});
  for (Position original = 0; original < 15'000; original += 1000) {
    test.call(1, test.call_of(1, std::vector<CallOperation>(1000, CancelKey{})));
  }
  const std::size_t before = live_bytes(test);
  for (Position first = 0; first < 15'000; first += 250) {
    std::vector<CallOperation> operations;
    for (Position original = first; original < first + 250; ++original) {
      operations.insert(operations.end(),
                        {OpenOwnAccounts{1}, PlaceHold{{0, 1, 1}, 2'592'000},
                         ReturnPayment{0, 1, 1, {}, {original, 1, test.time(), {'A', 'C', '0', '4'}}}});
    }
    test.call(0, test.call_of(0, operations));
  }
  for (int count = 0; count < 5000; ++count) test.call(0, CancelKey{});
  EXPECT_EQ(test.state().holds().size(), limits::default_quota);
  EXPECT_EQ(test.state().returns().size(), limits::default_quota);
  EXPECT_EQ(test.state().accounts().size(), 12 + limits::default_quota);
  EXPECT_LT(live_bytes(test) - before, 1'060'000U);
  const CallResult other =
      test.call(1, test.call_of(1, {OpenOwnAccounts{1}, PlaceHold{{1, 0, 1}, 1},
                                    ReturnPayment{1, 0, 1, {}, {0, 1, test.time(), {'A', 'C', '0', '4'}}}}));
  EXPECT_EQ(other.verdict, Verdict::ok);
  EXPECT_TRUE(other.verdicts.empty());
}

TEST(StolenKeys, CannotMakeABlockBeginWithUnboundedWork) {
  constexpr u64 holds = 20'000;
  TestLedger test({.opening = {.accounts = 2, .gateways = 2, .institutions = 2, .balance = holds / 2}});
  for (GatewayId payer = 0; test.journal().size() < holds; payer = 1 - payer) {
    test.call(payer,
              test.call_of(payer, std::vector<CallOperation>(1000, PlaceHold{{payer, 1 - payer, 1}, 1})));
  }
  test.block(1s);
  EXPECT_EQ(test.journal().size(), holds + limits::expiries_per_block);
  // Nothing is judged by money that due holds still reserve. A stolen key can be revoked meanwhile.
  EXPECT_EQ(test.call(1, CaptureHold{holds - 1}).disposition, Disposition::deferred);
  EXPECT_EQ(test.call(1, MakeTransfer{1, 0, holds / 2}).disposition, Disposition::deferred);
  EXPECT_EQ(test.numbered(DefundAccount{0, holds / 2}).disposition, Disposition::deferred);
  EXPECT_EQ(test.numbered(RevokeGateway{0}).disposition, Disposition::executed);
  test.block();
  EXPECT_EQ(test.state().holds().size(), 0U);
  EXPECT_EQ(test.call(1, CaptureHold{holds - 1}).verdict, Verdict::no_open_hold);
  EXPECT_EQ(test.call(1, MakeTransfer{1, 0, holds / 2}).verdict, Verdict::ok);
  EXPECT_TRUE(check_invariants(test));
}

TEST(StolenKeys, OfTheClerkCloseOnlySoManyWindows) {
  TestLedger test;
  for (WindowNumber window = 1; window <= 3 * limits::unsettled_windows; ++window) {
    test.call(0, MakeTransfer{0, 1, 1 + window % 7});
    if (window > limits::unsettled_windows) {
      ASSERT_EQ(test.clerk(CloseWindow{window}).disposition, Disposition::too_early);
      test.numbered(SettleWindow{window - limits::unsettled_windows});
    }
    ASSERT_EQ(test.clerk(CloseWindow{window}).disposition, Disposition::executed);
  }
  EXPECT_TRUE(check_invariants(test));
}

TEST(Members, AreLimitedAndReportedInPages) {
  TestLedger test({.opening = {.institutions = 4'000'000'000}});
  EXPECT_EQ(test.state().members().size(), limits::members);
  EXPECT_EQ(test.numbered(AddMember{70'000}).verdict, Verdict::invalid);
  const auto report = std::get<WindowReport>(test.clerk(ShowWindow{1, 5}).report);
  EXPECT_EQ(report.totals.size(), WindowReport::max_totals);
  EXPECT_EQ(report.totals.at(0).member, 5U);
}

TEST(BlockSeeds, DependOnEveryEarlierBlock) {
  std::set<BlockSeed> seeds;
  for (const Digest& first : {Digest{1}, Digest{2}}) {
    for (const Digest& second : {Digest{1}, Digest{2}}) {
      TestLedger test;
      for (const Digest& batch : {first, second}) test.run(BlockStart{test.time(), test.time(), {batch}});
      test.call(0, CancelKey{});
      seeds.insert(test.last_entry().seed);
    }
  }
  EXPECT_EQ(seeds.size(), 4U);
}

// An old ledger whose operators opened an account for an institution that the opening lacks.
class UpgradedLedgers : public testing::Test {
 protected:
  static constexpr MemberId outsider = 4'000'000'000;
  static constexpr Format1Book old_book{
      .last_id = TransferId{1} << 63, .last_payment = 40, .last_origin = 77};

  static Format1State old_state() {
    return {
        .journal_size = 50,
        .next_serial = 4,
        .era = 1,
        .time = TestLedger::start,
        .institutions = 2,
        .accounts = 2,
        .account =
            [](AccountId account) { return Format1Account{100, 48 + account, account == 0 ? outsider : 0}; },
        .gateways = {
            {{1}, outsider, false, 9, old_book}, {{2}, outsider, true, 0, {.last_id = 5}}, {{3}, 7}}};
  }

  UpgradedLedgers() { ledger.begin_block(TestLedger::start, TestLedger::start, {}); }

  GatewayResult execute(const CommandBody& body) {
    GatewayCommand command{.key = {1}, .admissions = 9};
    command.set_body(body);
    return std::get<GatewayResult>(run_input(ledger, command));
  }

  CallResult pay(BookId book, TransferId read_to) {
    return execute({{{.book = book, .read_to = read_to, .operations = {MakeTransfer{0, 1, 100}}}}})
        .calls.at(0);
  }

  ClearingLedger ledger{LedgerState::from(old_state(), {}).value()};
};

TEST_F(UpgradedLedgers, HaveAMemberForEachInstitution) {
  std::vector<MemberId> members;
  for (const MemberRow& row : ledger.state().members()) members.push_back(row.id);
  EXPECT_EQ(members, (std::vector<MemberId>{0, 1, 7, outsider}));
  EXPECT_EQ(ledger.state().counters().era, 1U);
  EXPECT_EQ(ledger.execute(NumberedCommand{}).next_serial, 4U);
  EXPECT_TRUE(ledger_from(pages_of(ledger)));
}

TEST_F(UpgradedLedgers, GoOnWithTheOldIdsPositionsAndStatements) {
  EXPECT_EQ(pay(0, old_book.last_id - 1).disposition, Disposition::behind);
  EXPECT_EQ(pay(0, old_book.last_id),
            (CallResult{Disposition::executed, old_book.last_id + 1, 50, 1, TestLedger::start}));
  const Entry entry = decode_entry(ledger.take_entries()).value();
  EXPECT_EQ(entry.previous_of(0), 48U);
  EXPECT_EQ(entry.previous_of(1), 49U);
  EXPECT_EQ(entry.first.sequence, 1U);
  EXPECT_EQ(execute({.reads = {ReadBook{0}}}).reads.at(0),
            ReadResult(BookReading{old_book.last_id + 1, old_book.last_id, old_book, TestLedger::start, 9}));
}

TEST_F(UpgradedLedgers, KeepARevokedGatewaysBookClosedUntilItIsAdmitted) {
  EXPECT_EQ(pay(1, 5).disposition, Disposition::not_admitted);
  EXPECT_EQ(execute({.reads = {ReadBook{1}}}).reads.at(0), ReadResult(DeclinedRead{Verdict::forbidden}));
  ledger.execute(numbered_command(4, AdmitGateway{1, outsider, {4}}));
  EXPECT_EQ(pay(1, 5).id, 6U);
}

TEST_F(UpgradedLedgers, RefuseImpossibleBalances) {
  Format1State old = old_state();
  old.account = [](AccountId /*account*/) { return Format1Account{.balance = Amount{1} << 63}; };
  EXPECT_FALSE(LedgerState::from(old, {}));
}

}  // namespace
}  // namespace keelhold
