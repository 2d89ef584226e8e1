#include "payroll/payroll.hpp"

#include <gtest/gtest.h>

#include <random>

#include "client/core/dated_key.hpp"
#include "client/text_forms.hpp"

namespace keelhold {
namespace {

// The ledger's part: the first call under each key wins.
struct Chain {
  std::vector<RecordedCall> calls;
  std::map<AccountId, Amount> received;

  void execute(u64 index, const std::vector<CallOperation>& operations, Verdict verdict = Verdict::ok) {
    if (index < calls.size() || operations.empty()) return;
    ASSERT_EQ(index, calls.size());
    calls.push_back({.operations = operations,
                     .result = {.count = static_cast<u16>(operations.size()), .verdict = verdict}});
    for (const CallOperation& operation : operations) {
      const auto* transfer = std::get_if<MakeTransfer>(&operation);
      if (transfer != nullptr && verdict == Verdict::ok) received[transfer->credit] += transfer->amount;
    }
  }

  void catch_up(Payroll& payroll) const {
    while (payroll.batches() < calls.size()) payroll.take_earlier(calls[payroll.batches()]);
    payroll.match();
  }

  void answer(Payroll& payroll, const std::vector<CallOperation>& sent) {
    execute(payroll.batches(), sent);
    const RecordedCall& call = calls.at(payroll.batches());
    if (call.operations == sent) return payroll.finish_batch(call.result, false);
    payroll.abandon_batch();
    catch_up(payroll);
  }

  Payroll run(std::vector<PayrollRow> rows) {
    Payroll payroll(std::move(rows));
    catch_up(payroll);
    for (auto batch = payroll.begin_batch(); !batch.empty(); batch = payroll.begin_batch())
      answer(payroll, batch);
    return payroll;
  }
};

PayrollRow row(AccountId credit, Amount amount, std::string text = "") {
  return {2, {0, credit, amount, {}, {.remittance = std::move(text)}}};
}

TEST(Payroll, RunsThatRaceAndDiePayEachRowOnce) {
  std::vector<PayrollRow> rows;
  std::map<AccountId, Amount> owed;
  for (u64 index = 0; index < 500; ++index) {
    rows.push_back(row(1 + index % 70, 1 + index % 3, std::string(500, 'x')));
    owed[1 + index % 70] += 1 + index % 3;
  }
  for (unsigned seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    Chain chain;
    std::array<std::optional<Payroll>, 3> runs;
    std::array<std::vector<CallOperation>, 3> awaited;
    std::vector<std::pair<u64, std::vector<CallOperation>>> sent;
    for (int step = 0; step < 30; ++step) {
      const std::size_t which = random() % runs.size();
      if (!runs[which] || random() % 6 == 0) {
        std::shuffle(rows.begin(), rows.end(), random);
        chain.catch_up(runs[which].emplace(rows));
        awaited[which].clear();
      }
      if (awaited[which].empty()) {
        sent.emplace_back(runs[which]->batches(), awaited[which] = runs[which]->begin_batch());
        ASSERT_LE(encoded_size(awaited[which]), 62'004);
      } else if (random() % 2 == 0) {
        const auto& [index, late] = sent[random() % sent.size()];
        chain.execute(index, late, random() % 3 == 0 ? Verdict::insufficient_funds : Verdict::ok);
      } else {
        chain.answer(*runs[which], std::exchange(awaited[which], {}));
      }
    }
    ASSERT_TRUE(chain.run(rows).strays().empty()) << seed;
    ASSERT_EQ(chain.received, owed) << seed;
  }
}

TEST(Payroll, ARowThatNamesAnotherMemberIsNotTakenForThePaidOne) {
  std::vector rows{row(1, 5), row(1, 5)};
  rows[0].transfer.details.credit_member = 2;
  rows[1].transfer.details.credit_member = 1;
  Chain chain;
  chain.execute(0, {rows[0].transfer}, Verdict::wrong_member);
  chain.execute(1, {rows[1].transfer});
  for (const auto member : {std::optional<MemberId>(1), std::optional<MemberId>()}) {
    rows[1].transfer.details.credit_member = member;
    Payroll again(rows);
    chain.catch_up(again);
    EXPECT_EQ(again.begin_batch(), std::vector<CallOperation>{rows[0].transfer});
  }
}

TEST(Payroll, AChangeToAPaidRowPaysNothingAgain) {
  Chain chain;
  chain.run({row(1, 5, "007"), row(2, 6)});
  const auto paid = chain.received;
  EXPECT_EQ(chain.run({row(2, 6), row(1, 5, "7")}).reworded(), 1);
  for (const PayrollRow& changed : {row(1, 50), row(3, 5), PayrollRow{2, {4, 1, 5}}}) {
    const Payroll payroll = chain.run({changed, row(2, 6)});
    EXPECT_EQ(payroll.strays().size(), 1);
    EXPECT_EQ(payroll.rows().front().status, RowStatus::unpaid);
  }
  EXPECT_EQ(chain.received, paid);
}

TEST(Payroll, ADeclinedRowIsNotTakenForItsPaidTwin) {
  Chain chain;
  chain.run({row(1, 5, "invoice 1")});
  chain.execute(1, {row(1, 5, "invoice 2").transfer}, Verdict::insufficient_funds);
  const Payroll alone = chain.run({row(1, 5, "invoice 2")});
  EXPECT_EQ(alone.rows().front().status, RowStatus::unpaid);
  EXPECT_EQ(alone.strays().size(), 1);
  chain.run({row(1, 5, "invoice 1"), row(1, 5, "invoice 2")});
  EXPECT_EQ(chain.received[1], 10);
}

TEST(Payroll, NorIsItCalledUnpaidIfItsTwinWasPaidLater) {
  Chain chain;
  chain.execute(0, {row(1, 5, "May").transfer}, Verdict::insufficient_funds);
  chain.run({row(1, 5, "May, second try")});
  chain.calls.at(1).result.position = 1;
  EXPECT_EQ(chain.run({row(1, 5, "May")}).rows().front().status, RowStatus::unknown);
  EXPECT_EQ(chain.received[1], 5);
}

TEST(Payroll, NoRowIsCalledUnpaidWhileADeadRunsBatchCanPayIt) {
  for (const bool arrives_first : {false, true}) {
    Chain chain;
    chain.run({row(1, 7)});
    const std::vector<CallOperation> late{row(2, 10).transfer};
    Payroll changed({row(1, 9), row(2, 10)});
    chain.catch_up(changed);
    if (arrives_first) chain.execute(1, late);
    for (auto batch = changed.begin_batch(); !batch.empty(); batch = changed.begin_batch()) {
      EXPECT_EQ(changed.rows()[0].status, RowStatus::unknown);
      chain.answer(changed, batch);
    }
    chain.execute(1, late);
    EXPECT_EQ(chain.received[2], arrives_first ? 10U : 0U);
    EXPECT_EQ(changed.rows()[0].status, RowStatus::unpaid);
    EXPECT_EQ(changed.rows()[1].status, arrives_first ? RowStatus::already_paid : RowStatus::unpaid);
  }
}

TEST(Payroll, NorByARunThatEndsEarly) {
  Chain chain;
  chain.run({row(1, 7)});
  Payroll cut_off({row(1, 7), row(2, 10)});
  chain.catch_up(cut_off);
  cut_off.begin_batch();
  cut_off.abandon_batch();
  cut_off.give_up();
  EXPECT_EQ(cut_off.rows()[0].status, RowStatus::already_paid);
  EXPECT_EQ(cut_off.rows()[1].status, RowStatus::unknown);
}

TEST(Payroll, AnAddedRowIsPaidWithItsOwnText) {
  Chain chain;
  chain.run({row(1, 5, "salary")});
  chain.run({row(1, 5, "bonus"), row(1, 5, "salary"), row(1, 5, "salary")});
  EXPECT_EQ(chain.calls.at(1).operations,
            (std::vector<CallOperation>{row(1, 5, "bonus").transfer, row(1, 5, "salary").transfer}));
}

TEST(PayrollName, ItsKeysNeverChange) {
  EXPECT_EQ(PayrollName::parse("May-2027")->key_of_batch(3), "pay-file/may-2027/3");
  const std::string dated = PayrollName::parse("2027-05-31-Salaries")->key_of_batch(3);
  EXPECT_EQ(dated, "01a5aef9-3800-7ac2-afde-0d2970d7aedd");
  EXPECT_EQ(date_of_key(dated), parse_time("2027-05-24"));
  for (const char* name : {"", "may 2027", "may/1", "märz"}) EXPECT_FALSE(PayrollName::parse(name));
}

}  // namespace
}  // namespace keelhold
