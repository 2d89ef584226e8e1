// What version 3 adds about members, as the ledger, the audit and the checker each state it.

#include <gmock/gmock.h>

#include <fstream>

#include "audit/replay.hpp"
#include "base/text.hpp"
#include "checker/model.hpp"
#include "cli/detailed_export.hpp"
#include "ledger/invariants.hpp"
#include "ledger/ledger_replay.hpp"
#include "ledger/random_commands.hpp"
#include "unit/host/scratch.hpp"

namespace keelhold {
namespace {

using fakes::TestLedger;
using Journal = std::vector<Entry>;

Journal entries_of(const TestLedger& test) {
  Journal journal;
  for (const Bytes& bytes : test.journal()) journal.push_back(decode_entry(bytes).value());
  return journal;
}

// Each of these gives how many entries it takes before it objects.

std::size_t taken_by_audit(const Journal& journal) {
  Replay replay(fakes::LedgerShape().opening);
  replay.take_founding_keys(TestLedger().founding_keys());
  for (std::size_t taken = 0; taken < journal.size(); ++taken) {
    if (!replay.apply(encode_entry(journal[taken]))) return taken;
    if (taken % 97 != 0) continue;
    Bytes saved;
    replay.save(saved);
    codec::Reader reader(saved);
    replay = Replay::restore(reader).value();
  }
  return journal.size();
}

std::size_t taken_by_recovery(const Journal& journal) {
  LedgerReplay replay(TestLedger().first_state());
  return std::ranges::find_if(journal, [&](const Entry& entry) { return !replay.add(encode_entry(entry)); }) -
         journal.begin();
}

std::size_t taken_by_checker(const Journal& journal, bool has_founding_keys = false) {
  const Scratch scratch;
  std::ofstream file(scratch.path / "rows");
  file << DetailedExport::header;
  DetailedExport rows({});
  for (Position position = 0; const Entry& entry : journal) {
    if (entry.type() == EntryType::recovery) position = entry.amount;
    file << rows.row(position++, entry, encode_entry(entry));
  }
  file.close();
  checker::JournalReader reader(scratch.path / "rows");
  const Opening opening = fakes::LedgerShape().opening;
  checker::Model model({opening.accounts, opening.gateways, opening.institutions, opening.balance});
  std::vector<std::string> keys;
  for (const PublicKey& key : TestLedger().founding_keys()) keys.push_back(to_hex(key));
  if (has_founding_keys) model.take_founding_keys(keys);
  std::size_t taken = 0;
  try {
    for (auto entry = reader.next(); entry && model.settle(*entry) == entry->outcome; entry = reader.next())
      ++taken;
  } catch (const checker::ImpossibleEntry&) {
    return taken;
  }
  return taken;
}

TEST(MemberRules, AreTheSameInTheLedgerTheAuditAndTheChecker) {
  std::set<std::pair<EntryType, Verdict>> seen;
  for (u64 seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    TestLedger test;
    test.numbered(RaiseVersion{3});
    fakes::RandomCommands commands(test, seed);
    for (int step = 0; step < 1500; ++step) {
      commands.step();
      const Time time = test.time();
      // As a replica that is rebuilt: the indexes over the tables are in no page.
      if (step % 100 == 0 && seed % 2 == 0) {
        test.ledger() = fakes::ledger_from(fakes::pages_of(test.ledger())).value();
        test.run(fakes::BlockStart{time, time, {Digest{1}}});
      }
    }
    const auto checked = check_invariants(test);
    ASSERT_TRUE(checked) << checked.error().message;
    const Journal journal = entries_of(test);
    ASSERT_EQ(taken_by_audit(journal), journal.size());
    ASSERT_EQ(taken_by_checker(journal), journal.size());
    for (const Entry& entry : journal) {
      if (entry.needs_version_3()) seen.emplace(entry.type(), entry.verdict);
    }
  }
  using enum Verdict;
  for (const Verdict verdict :
       {ok, invalid, forbidden, wrong_member, exceeds_quota, exceeds_net_debit_cap, credit_blocked})
    EXPECT_THAT(seen, testing::Contains(std::pair(EntryType::hold, verdict)));
  for (const Verdict verdict : {ok, invalid, forbidden, no_open_hold, debit_blocked, credit_blocked})
    EXPECT_THAT(seen, testing::Contains(std::pair(EntryType::capture, verdict)));
}

TEST(MemberRules, AreTheSameWhenQuotasTimesAndClaimsAreUnruly) {
  std::set<Verdict> of_returns;
  u64 holds_ended_early = 0;
  for (u64 seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    TestLedger test;
    fakes::RandomCommands commands(test, seed);
    const u64 steps_to_a_raise = std::array<u64, 3>{2, 400, 1000}.at(seed % 3);
    for (u64 step = 1; step <= 1500; ++step) {
      const LedgerVersion version = test.state().counters().version;
      if (step % steps_to_a_raise == 0 && version < newest_ledger_version)
        test.numbered(RaiseVersion{static_cast<LedgerVersion>(version + 1)});
      const bool had_due_holds = test.state().due_hold(test.time()).has_value();
      step % 100 < 40 ? commands.unruly_step() : commands.step();
      holds_ended_early += static_cast<u64>(!had_due_holds && test.state().due_hold(test.time()));
      if (step % 150 != 0) continue;
      const Time time = test.time();
      test.ledger() = fakes::ledger_from(fakes::pages_of(test.ledger())).value();
      test.run(fakes::BlockStart{time, time, {Digest{1}}});
    }
    const auto checked = check_invariants(test);
    ASSERT_TRUE(checked) << checked.error().message;
    const Journal journal = entries_of(test);
    ASSERT_EQ(taken_by_audit(journal), journal.size());
    ASSERT_EQ(taken_by_checker(journal, true), journal.size());
    for (const Entry& entry : journal) {
      if (entry.type() == EntryType::return_payment) of_returns.insert(entry.verdict);
    }
  }
  using enum Verdict;
  EXPECT_THAT(of_returns, testing::IsSupersetOf({ok, too_late, exceeds_quota, exceeds_returnable_amount}));
  EXPECT_GT(holds_ended_early, 20U);
}

TEST(MemberRules, AnAuditNeedsTheFoundingsKeysOnlyIfARevokedOneWasAdmittedAgain) {
  TestLedger test({.version = 4});
  const auto complaint = [&](std::span<const PublicKey> keys) {
    Replay replay(test.shape().opening, limits::remembered_calls, Replay::default_key_span, 4);
    replay.take_founding_keys(keys);
    for (const Bytes& entry : test.journal()) {
      if (const auto applied = replay.apply(entry); !applied) return applied.error().message;
    }
    return std::string("none");
  };
  for (const GatewayId gateway : {0, 3, 1, 4}) test.call(gateway, PlaceHold{{gateway, 2, 5}, 60});
  test.numbered(RevokeGateway{3});
  test.stop(StopGateway{4, 0});
  test.block();
  EXPECT_EQ(test.state().holds().size(), 2U);
  EXPECT_EQ(complaint({}), "none");

  test.numbered(AdmitGateway{6, 0, TestLedger::public_key(0)});
  test.numbered(RevokeGateway{6});
  test.block();
  EXPECT_THAT(complaint({}), testing::HasSubstr("gateway-public-keys"));
  EXPECT_EQ(complaint(test.founding_keys()), "none");
}

TEST(MemberRules, NoStatementOfThemTakesAForgedEntry) {
  TestLedger test;
  test.numbered(RaiseVersion{3});
  for (const MemberId member : {0, 1})
    test.numbered(ListMember{member, {fakes::routing_of(member), "A", member, {7}}});
  const Position narrowing =
      test.numbered(AdmitWithRights{{0, 0, TestLedger::public_key(0)}, no_position, {.max_paid = 20}})
          .position;
  const MakePayment sent{3, 20, {}, fakes::routing_of(1), 5, "", "", fakes::envelope_between({7}, {7})};
  const Position offer = test.call(0, sent).position;
  const Position acceptance = test.call(1, AcceptOffer{offer, 4}).position;

  const auto expect_taken = [&](Position count, const std::function<void(Journal&)>& forge) {
    Journal journal = entries_of(test);
    forge(journal);
    EXPECT_EQ(taken_by_audit(journal), count);
    EXPECT_EQ(taken_by_recovery(journal), count);
    EXPECT_EQ(taken_by_checker(journal), count);
  };
  const auto rights_in = [&](Journal& journal) -> KeyRights& {
    return std::get<tail::Admission>(journal[narrowing].tail).rights.value();
  };
  expect_taken(acceptance + 1, [](Journal& /*true*/) {});
  expect_taken(1, [](Journal& journal) {
    journal[0].tail = tail::Version{9};
    journal[0].verdict = Verdict::invalid;
  });
  expect_taken(offer, [&](Journal& journal) { rights_in(journal).rights.pay = false; });
  expect_taken(offer, [&](Journal& journal) { rights_in(journal).max_paid = 19; });
  expect_taken(offer, [&](Journal& journal) { journal[offer].credit = 4; });
  expect_taken(acceptance, [&](Journal& journal) { journal[acceptance].amount = 1; });
  expect_taken(acceptance, [&](Journal& journal) {
    std::get<tail::Capture>(journal[acceptance].tail).accepted_into.reset();
    journal[acceptance].credit = 1;
  });
}

}  // namespace
}  // namespace keelhold
