// A faulty door against its gateways, and faulty gateways against a door.

#include "protocol/limits.hpp"
#include "scenario/attacks.hpp"
#include "sim/audit.hpp"
#include "sim/mutation.hpp"

namespace keelhold::sim {
namespace {

TEST_F(Attacks, ADoorWithholdsOneCallAndForwardsLaterOnes) {
  begin_with_doors();
  Process& door = take_over_door(find_door());
  int withheld = 0;
  std::optional<KeyDigest> victim;
  door.hooks.from_caller = [&](const ToDoor& message) {
    const std::vector<Call> calls = calls_in(message);
    if (!victim && !calls.empty()) victim = calls.back().key;
    return calls.empty() || calls.back().key != victim || ++withheld == 0;
  };
  for (int count = 0; count < 5; ++count) {
    pay();
    stage().run_for(3ms);
  }
  EXPECT_TRUE(settles());
  EXPECT_GT(withheld, 0);
  EXPECT_EQ(report(1).journal_size, member().operations());
}

// An honest door that has fallen behind in an overload looks the same.
TEST_F(Attacks, AFileWhoseAnswerIsWithheldCostsNoSearchForEachTransfer) {
  begin_with_doors();
  Process& door = take_over_door(find_door());
  int withheld = 0;
  door.hooks.send_to_caller = [&](CallerId /*caller*/, const FromDoor& /*message*/) { ++withheld; };
  int searches = 0;
  for (Seat seat = 0; seat < 4; ++seat) {
    door_of(seat).hooks.from_caller = [&](const ToDoor& message) {
      searches +=
          std::holds_alternative<FindVerdict>(message) || std::holds_alternative<ReadPage>(message) ? 1 : 0;
      return true;
    };
  }
  member().pay(std::vector(500, Payment{0, 1, 1}));
  ASSERT_TRUE(eventually([&] { return member().is_answered(never); }));
  EXPECT_GT(withheld, 0);
  EXPECT_EQ(searches, 0);
  EXPECT_TRUE(settles());
}

TEST_F(Attacks, AFileThatIsSentAgainIsPaidOnceAndGetsItsVerdictsUntilLaterRequestsDisplaceThem) {
  constexpr u64 ring = 20;
  begin_with_doors(16min, 2, ring);
  const Request file =
      stage().keys.request(other_gateway, std::vector<CallOperation>(10, MakeTransfer{1, 0, 1}));
  const auto result_at = [&](Seat door) {
    submit(door, TestCluster::gateway_key(other_gateway), file);
    stage().run_for(200ms);
    return result_of(file).value().for_gateway()->calls.at(0);
  };
  const CallResult first = result_at(1);
  EXPECT_EQ(first, (CallResult{Disposition::executed, 1, 0, 10, first.time, Verdict::ok}));
  EXPECT_EQ(result_at(2), first);
  const Call has_read_it = stage().keys.call(other_gateway, {MakeTransfer{1, 0, 1}}, 10);
  ask_as_other_gateway(1, {{has_read_it}});
  for (u64 count = 1; count < ring; ++count) pay_as_other_gateway(1);
  stage().run_for(10s);
  EXPECT_EQ(result_at(3).disposition, Disposition::behind);
  EXPECT_EQ(report(3).journal_size, 10 + ring);
}

TEST_F(Attacks, AGatewayClaimsToHaveReadToAnAbsurdId) {
  begin_with_doors();
  const Call call = stage().keys.call(other_gateway, {MakeTransfer{1, 0, 5}}, TransferId{1} << 60);
  EXPECT_EQ(ask_as_other_gateway(1, {{call}}).calls.at(0).disposition, Disposition::behind);
  EXPECT_EQ(report(1).journal_size, 0U);
  EXPECT_TRUE(settles());
}

TEST_F(Attacks, ADoorStartsAStatementAtAnOlderEntry) {
  begin_with_doors();
  pay();
  pay();
  Process& door = take_over_door(find_door());
  int lies = 0;
  door.hooks.send_to_caller = [&](CallerId caller, FromDoor message) {
    if (auto* page = std::get_if<Entries>(&message); page != nullptr && page->entries.size() > 1) {
      page->entries.erase(page->entries.begin());
      ++lies;
    }
    door.node().send(caller, std::move(message));
  };
  EXPECT_TRUE(settles());
  EXPECT_GT(lies, 0);
}

void alter_journal_runs(Process& door, int& lies) {
  door.hooks.send_to_caller = [&door, &lies](CallerId caller, FromDoor message) {
    if (auto* run = std::get_if<JournalRun>(&message); run != nullptr && !run->entries.empty()) {
      run->entries.back() ^= 1;
      ++lies;
    }
    door.node().send(caller, std::move(message));
  };
}

TEST_F(Attacks, AlteredSlicesOfTheJournalAreRefusedUntilAnHonestDoorIsFound) {
  begin_with_doors();
  int lies = 0;
  for (Seat seat = 0; seat < 3; ++seat) alter_journal_runs(take_over_door(seat), lies);
  for (int audits = 0; audits < 5; ++audits) EXPECT_TRUE(settles());
  EXPECT_GT(lies, 0);
}

TEST_F(Attacks, TheSimulatorExcusesAnAlteredSliceOnlyFromADoorThatWasTaken) {
  begin_with_doors();
  ASSERT_TRUE(settles());
  int lies = 0;
  alter_journal_runs(door_of(0), lies);
  for (int audits = 0; audits < 100 && lies == 0; ++audits) {
    const bool has_passed = read_journal(stage(), 10s).has_value();
    EXPECT_EQ(has_passed, lies == 0);
  }
  EXPECT_GT(lies, 0);
}

TEST_F(Attacks, ADoorReplaysAnOldBalance) {
  begin_with_doors();
  Process& door = take_over_door(find_door());
  std::optional<Answer> old;
  int replays = 0;
  door.hooks.send_to_caller = [&](CallerId caller, FromDoor message) {
    const auto* answer = std::get_if<Answer>(&message);
    const BalanceReading* balance = answer != nullptr ? balance_in(answer->result) : nullptr;
    if (balance != nullptr && balance->newest_entry != no_position) {
      replays += old ? 1 : 0;
      if (!old) old = *answer;
      message = *old;
    }
    door.node().send(caller, std::move(message));
  };
  member().read(0);
  stage().run_for(100ms);
  pay();
  stage().run_for(100ms);
  member().read(0);
  EXPECT_TRUE(settles());
  EXPECT_GT(replays, 0);
}

TEST_F(Attacks, ADoorKeepsItsGatewayJustUnderTheWaitAtWhichItWouldLeave) {
  begin_with_doors();
  Process& door = take_over_door(find_door());
  int answers = 0;
  door.hooks.send_to_caller = [&](CallerId caller, FromDoor message) {
    answers += std::holds_alternative<Answer>(message) ? 1 : 0;
    door.runtime().post(RequestTimeout::min / 3,
                        [&door, caller, message] { door.node().send(caller, message); });
  };
  constexpr int payments = 400;
  for (int count = 0; count < payments; ++count) {
    pay();
    stage().run_for(100ms);
  }
  EXPECT_GT(answers, 0);
  EXPECT_LT(answers, payments / 4);
  EXPECT_TRUE(settles());
}

class ForgedAnswers : public Attacks, public testing::WithParamInterface<std::size_t> {};

TEST_P(ForgedAnswers, ADoorEndorsesOneThisManyTimesByItself) {
  begin_with_doors();
  Process& door = take_over_door(find_door());
  const Identity accomplice = take_over(door.lease().terms.seat).identity();
  int forgeries = 0;
  door.hooks.send_to_caller = [&](CallerId caller, FromDoor message) {
    if (auto* answer = std::get_if<Answer>(&message)) {
      falsify(answer->result);
      forge(*answer, stage().cluster(), std::vector(GetParam(), accomplice));
      ++forgeries;
    }
    door.node().send(caller, std::move(message));
  };
  member().read(0);
  EXPECT_TRUE(settles());
  EXPECT_GT(forgeries, 0);
}

INSTANTIATE_TEST_SUITE_P(Attacks, ForgedAnswers, testing::Values(0, 1, 2));

TEST_F(Attacks, APaymentDoesNotWaitForAFileFromEachStolenGatewayOfItsInstitution) {
  constexpr GatewayId stolen = 60;
  begin_with_doors(16min, 2 * (stolen + 1));
  const std::vector<LedgerRead> reads(limits::operations_per_request, ReadBalance{1});
  std::vector<Request> files;
  for (GatewayId gateway = other_gateway + 2; files.size() < stolen; gateway += 2) {
    submit(1, TestCluster::gateway_key(gateway),
           files.emplace_back(stage().keys.read_request(gateway, reads)));
  }
  const auto files_answered = [&] {
    return std::ranges::count_if(files, [&](const Request& file) { return result_of(file).has_value(); });
  };
  ASSERT_TRUE(eventually([&] { return files_answered() > 0; }));
  read_as_other_gateway(1, {ReadBalance{1}});
  EXPECT_LT(files_answered(), stolen / 3);
  // Nor does what a busy gateway has gathered while it was kept waiting.
  const auto answered_before = files_answered();
  read_as_other_gateway(1, std::vector<LedgerRead>(50, ReadBalance{1}));
  EXPECT_LT(files_answered() - answered_before, stolen / 3);
}

}  // namespace
}  // namespace keelhold::sim
