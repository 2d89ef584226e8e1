// From version 3 on, the ledger keeps the calls that leave the ring before their gateways have read them.
// Account k and gateway k belong to member k % 3.

#include <gtest/gtest.h>

#include <set>

#include "ledger/invariants.hpp"
#include "ledger/ledger_replay.hpp"
#include "ledger/random_commands.hpp"
#include "protocol/probe_call.hpp"

namespace keelhold {
namespace {

using namespace fakes;
using enum Disposition;

class KeptCallRules : public testing::Test {
 protected:
  static constexpr u64 ring = 160;  // so a member keeps 10

  Call call_of(BookId book, TransferId read_to, std::string key = {}) {
    Call call = test.call_of(book, {CancelKey{}}, std::move(key));
    call.read_to = read_to;
    return call;
  }

  CallResult call(BookId book, TransferId read_to, std::string key = {}) {
    return test.call(book, call_of(book, read_to, std::move(key)));
  }

  void lose_answers(BookId book, u64 calls) {
    for (; calls > 0; --calls) ASSERT_EQ(call(book, forgotten_to(book)).disposition, executed);
    turn_ring();
  }

  void turn_ring() {
    for (u64 count = 0; count < test.shape().ring; ++count) test.call(2, CancelKey{});
  }

  TransferId forgotten_to(BookId book) {
    return std::get<BookReading>(test.read(book, ReadBook{book})).dropped_to;
  }

  TestLedger test{{.ring = ring, .version = 3}};
};

TEST_F(KeptCallRules, ACopyGetsItsResultAndANewKeyPaysHoweverSmallTheRing) {
  for (const u64 capacity : {u64{0}, u64{1}, ring}) {
    test = TestLedger({.ring = capacity, .version = 3});
    const GatewayCommand lost = test.command_of(0, {{call_of(0, 0, "lost")}});
    const CallResult first = test.execute(lost).calls.at(0);
    test.block();
    turn_ring();
    EXPECT_EQ(test.execute(lost).calls.at(0), first);
    EXPECT_EQ(call(0, 0, "lost"), (CallResult{known, 1, 0, 1, first.time}));
    EXPECT_EQ(call(0, 0).id, 2U);
  }
}

TEST_F(KeptCallRules, AKeptKeyIsKnownInItsOtherFormsAndInNoOtherBook) {
  const Call first = call_of(0, 0, "rent");
  test.call(0, first);
  lose_answers(3, 1);
  EXPECT_EQ(call(0, 0, "\"rent\"").disposition, known);
  EXPECT_EQ(test.call(3, Call{3, first.key, 0, false, first.operations}).id, 2U);
}

TEST_F(KeptCallRules, WhatHasBeenReadIsForgotten) {
  lose_answers(0, 3);
  ASSERT_EQ(call(0, 2).id, 4U);
  EXPECT_EQ(forgotten_to(0), 2U);
  EXPECT_EQ(call(0, 1).disposition, behind);
  ASSERT_EQ(call(0, 4).id, 5U);
  ASSERT_EQ(call(0, 3).id, 6U);  // the ring has the id 4, which has been read all the same
  turn_ring();
  EXPECT_EQ(forgotten_to(0), 4U);
  EXPECT_EQ(test.ledger().kept_calls().size(), 2U);
}

TEST_F(KeptCallRules, ACallIsKeptUntilAllItsIdsHaveBeenRead) {
  Call batch = test.call_of(0, {CancelKey{}, CancelKey{}});
  test.call(0, batch);
  batch.read_to = 1;
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(test.call(0, batch).disposition, known);
    turn_ring();
  }
}

TEST_F(KeptCallRules, WithoutRoomTheOldestGoesAndItsKeyIsBehind) {
  const Call oldest = call_of(0, 0);
  test.call(0, oldest);
  lose_answers(0, 10);
  EXPECT_EQ(forgotten_to(0), 1U);
  EXPECT_EQ(test.call(0, oldest).disposition, behind);
  EXPECT_EQ(call(0, 1).id, 12U);
}

TEST_F(KeptCallRules, OneBookTakesNoOtherMembersRoomAndLeavesItsSiblingsAFew) {
  lose_answers(0, 100);
  lose_answers(3, 100);
  lose_answers(1, 100);
  EXPECT_EQ(forgotten_to(0), 90U);
  EXPECT_EQ(forgotten_to(3), 100 - KeptCalls::min_per_book);
  EXPECT_EQ(forgotten_to(1), 90U);
  call(0, 100);
  lose_answers(3, 100);
  EXPECT_EQ(forgotten_to(3), 191U);  // book 0 has one again
}

TEST_F(KeptCallRules, ACallThatIsBehindGetsOnlyItsOwnResult) {
  call(0, 0, "rent");
  call(0, 1);
  turn_ring();
  // A thief uses the key again.
  const GatewayCommand theft = test.command_of(0, {{call_of(0, 2, "rent")}});
  const CallResult stolen = test.execute(theft).calls.at(0);
  ASSERT_EQ(stolen.id, 3U);
  EXPECT_EQ(call(0, 0, "rent").disposition, behind);

  const GatewayCommand late = test.command_of(0, {{call_of(0, 2)}});
  call(0, 3);
  const CallResult first = test.execute(late).calls.at(0);
  turn_ring();
  ASSERT_EQ(forgotten_to(0), 3U);
  EXPECT_EQ(test.execute(late).calls.at(0), first);
}

TEST_F(KeptCallRules, AProbeIsToldOfARememberedKeyAndChangesNothing) {
  const Call mixed = test.call_of(0, {MakeTransfer{0, 1, 1}, MakeTransfer{}});
  test.call(0, mixed);
  for (int round = 0; round < 2; ++round) {
    const Bytes before = encode(pages_of(test.ledger()));
    EXPECT_EQ(test.call(0, probe_call(0, mixed.key)), (CallResult{known, 1, 0, 2, test.time()}));
    EXPECT_EQ(test.call(0, probe_call(0)).disposition, behind);
    EXPECT_EQ(test.call(1, probe_call(0, mixed.key)).disposition, not_admitted);
    EXPECT_EQ(encode(pages_of(test.ledger())), before);
    turn_ring();
  }
}

TEST_F(KeptCallRules, TheyOutliveAnAdmissionButAnswerNoCommandFromBeforeIt) {
  const GatewayCommand lost = test.command_of(0, {{call_of(0, 0, "lost")}});
  test.execute(lost);
  turn_ring();
  test.numbered(RevokeGateway{0});
  test.numbered(AdmitGateway{0, 0, TestLedger::public_key(0)});
  EXPECT_EQ(test.execute(lost).calls.at(0).disposition, not_admitted);
  EXPECT_EQ(call(0, 0, "lost").disposition, known);
  EXPECT_EQ(call(0, 0).id, 2U);
}

TEST_F(KeptCallRules, KeepingBeginsWhenTheVersionIsRaised) {
  test = TestLedger({.ring = ring, .version = 2});
  const Call forgotten = call_of(0, 0);
  test.call(0, forgotten);
  turn_ring();
  const GatewayCommand lost = test.command_of(0, {{call_of(0, 1)}});
  const CallResult first = test.execute(lost).calls.at(0);
  ASSERT_EQ(test.numbered(RaiseVersion{3}).verdict, Verdict::ok);
  turn_ring();
  EXPECT_EQ(test.call(0, forgotten).disposition, behind);
  EXPECT_EQ(test.execute(lost).calls.at(0), first);
}

// The digest is that of 7164d066, which has no version 3.
TEST_F(KeptCallRules, Version2GivesTheResultsAndPagesThatItAlwaysDid) {
  test = TestLedger({.ring = 2, .version = 2});
  Bytes said;
  const Call mixed = test.call_of(0, {MakeTransfer{0, 1, 1}, MakeTransfer{}});
  const GatewayCommand command = test.command_of(0, {{mixed, test.call_of(0, {CancelKey{}})}});
  for (int round = 0; round < 3; ++round) {
    append_encoded(said, test.execute(command));
    append_encoded(said, test.call(0, probe_call(0, mixed.key)));
    append_encoded(said, test.call(0, mixed));
    append_encoded(said, test.read(0, ReadBook{0}));
    append_encoded(said, pages_of(test.ledger()));
    append_encoded(said, test.ledger().state_bytes());
    test.call(1, CancelKey{});
  }
  EXPECT_EQ(to_hex(sha256({said})), "32bee5c5aa653e2d053ecfb9b953db1932ce7c5a33c7aa7a2c3348975ad5690d");
}

// The digest is that of 0.4.0. No stored fixture has a kept call, since the real ring is too long to turn.
TEST_F(KeptCallRules, Version3KeepsThemInThePagesThatItAlwaysDid) {
  test = TestLedger({.ring = 3, .version = 3});
  lose_answers(0, 2);
  const Snapshot pages = pages_of(test.ledger());
  EXPECT_EQ(pages.back()->size(), 2 * KeptCallRow::encoded_bytes);
  EXPECT_EQ(to_hex(sha256({encode(pages)})),
            "ff5fc6a204dd6fb25c0c14514d78efe08d1f6551b1f6f4bd51aac143606f9fb6");
}

TEST_F(KeptCallRules, AReplayStartsWithNoneAndSoPaysNoKeyTwice) {
  const Call lost = call_of(0, 0);
  test.call(0, lost);
  turn_ring();
  LedgerReplay replay(test.first_state());
  for (const Bytes& entry : test.journal()) ASSERT_TRUE(replay.add(entry));
  ClearingLedger replayed(std::move(replay).finish());
  run_input(replayed, BlockStart{test.time(), test.time(), {}});
  const LedgerOutput output = run_input(replayed, test.command_of(0, {{lost}}));
  EXPECT_EQ(std::get<GatewayResult>(output).calls.at(0).disposition, behind);
}

TEST_F(KeptCallRules, ImpossiblePagesAreRefusedAndNoOthersDoHarm) {
  test = TestLedger({.ring = 3, .version = 3});
  lose_answers(0, 2);
  const Snapshot pages = pages_of(test.ledger());
  const std::size_t calls = pages.size() - 1;
  const std::size_t books = calls - 1;
  const auto with = [&](std::size_t page, const std::function<void(Bytes&)>& edit) {
    Bytes bytes = *pages[page];
    edit(bytes);
    Snapshot changed = pages;
    changed[page] = std::make_shared<const Bytes>(bytes);
    return ledger_from(changed);
  };
  const auto with_call = [&](const KeptCallRow& row) {
    return with(calls, [&](Bytes& bytes) { encode_at(bytes.data(), row); }).has_value();
  };
  EXPECT_TRUE(with_call({.first_id = 1, .count = 1}));
  EXPECT_FALSE(with_call({.first_id = 3, .count = 1}));
  EXPECT_FALSE(with_call({.book = 5, .first_id = 1, .count = 1}));
  EXPECT_FALSE(with(books, [](Bytes& bytes) { encode_at(bytes.data(), KeptBookRow{0, 3}); }));
  EXPECT_FALSE(ledger_from({pages.data(), pages.data() + calls}));

  const KeyDigest in_ring = test.entry_at(test.journal().size() - 1).first.key;
  Snapshot twice = pages;
  Bytes rows = *pages[calls];
  Bytes counts = *pages[books];
  encode_at(rows.data(), KeptCallRow{.book = 2, .digest = in_ring, .first_id = 0, .count = 1});
  encode_at(counts.data(), KeptBookRow{0, 1});
  encode_at(counts.data() + 2 * KeptBookRow::encoded_bytes, KeptBookRow{0, 1});
  twice[calls] = std::make_shared<const Bytes>(rows);
  twice[books] = std::make_shared<const Bytes>(counts);
  EXPECT_FALSE(ledger_from(twice));

  TestLedger later({.version = 3});
  RandomCommands commands(later, 1);
  for (int step = 0; step < 60; ++step) commands.step();
  for (std::size_t page = books - 1; page <= calls; ++page) {
    for (std::size_t place = 0; place < pages[page]->size(); ++place) {
      auto ledger = with(page, [&](Bytes& bytes) { bytes[place] ^= 0x81; });
      if (!ledger) continue;
      for (const TestLedger::Step& step : later.steps()) run_input(*ledger, step.input);
    }
  }
}

TEST(RandomKeptCalls, UseEachKeyOnceAndGiveTheSameThroughRestoresAndARaise) {
  for (u64 seed = 0; seed < 15; ++seed) {
    TestLedger test({.ring = std::array<u64, 5>{0, 1, 4, 20, 100}[seed % 5], .version = 2});
    RandomCommands commands(test, seed);
    Random random(seed);
    u64 most_kept = 0;
    for (u64 step = 0, raise_at = random.below(500); step < 1500; ++step) {
      if (step == raise_at) test.numbered(RaiseVersion{3});
      commands.step();
      most_kept = std::max(most_kept, test.ledger().kept_calls().size());
    }
    ASSERT_GT(most_kept, 0U) << seed;
    ASSERT_TRUE(check_invariants(test));
    std::set<std::pair<BookId, KeyDigest>> keys;
    for (u64 index = 0; index < test.journal().size(); ++index) {
      const FirstSide side = test.entry_at(index).first;
      ASSERT_TRUE(!side.ends_call() || keys.emplace(side.book, side.key).second) << seed;
    }
    ClearingLedger ledger(test.first_state());
    for (const TestLedger::Step& step : test.steps()) {
      if (std::holds_alternative<BlockStart>(step.input)) ledger = ledger_from(pages_of(ledger)).value();
      ASSERT_EQ(run_input(ledger, step.input), step.output);
    }
    EXPECT_EQ(encode(pages_of(ledger)), encode(pages_of(test.ledger())));
  }
}

}  // namespace
}  // namespace keelhold
