// The audit's rules of format 3, held to the ledger's.

#include "audit/replay.hpp"

#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "ledger/ledger_replay.hpp"
#include "ledger/random_commands.hpp"

namespace keelhold {
namespace {

using fakes::TestLedger;
using testing::HasSubstr;

Expected<Replay> replay_all(const fakes::LedgerShape& shape, const std::vector<Bytes>& journal) {
  Replay replay(shape.opening, shape.ring);
  replay.take_founding_keys(TestLedger(shape).founding_keys());
  for (const Bytes& entry : journal) KEELHOLD_TRY(replay.apply(entry));
  KEELHOLD_TRY(replay.check_end());
  return replay;
}

std::string complaint(const TestLedger& test, const std::function<void(std::vector<Entry>&)>& change) {
  std::vector<Entry> entries;
  for (const Bytes& entry : test.journal()) entries.push_back(decode_entry(entry).value());
  change(entries);
  std::vector<Bytes> journal;
  std::ranges::transform(entries, std::back_inserter(journal), encode_entry);
  const auto replayed = replay_all(test.shape(), journal);
  return replayed ? "none" : replayed.error().message;
}

void run_at_random(TestLedger& test, u64 seed, int steps) {
  fakes::RandomCommands commands(test, seed);
  for (int step = 0; step < steps; ++step) commands.step();
}

u64 number_in(const nlohmann::json& text) {
  return std::stoull(text.get<std::string>());
}

void expect_end(const replay::State& state, const nlohmann::json& end) {
  auto accounts = nlohmann::json::array();
  for (const replay::Account& account : state.accounts.rows) {
    accounts.push_back({account.member, std::to_string(account.balance), std::to_string(account.reserved),
                        to_string(account.state)});
  }
  EXPECT_EQ(accounts, end["accounts"]);
  for (std::size_t place = 0; place < state.members.size(); ++place)
    EXPECT_EQ(fmt::format("{}", state.members[place].debt.value()),
              end["members"][place]["debt"].get<std::string>());
}

TEST(Replays, AgreeWithTheFileOfCases) {
  std::ifstream file(LEDGER_CASES);
  Replay replay(Opening{});
  std::set<EntryType> types;
  for (std::string line; std::getline(file, line);) {
    const auto step = nlohmann::json::parse(line);
    SCOPED_TRACE(step["case"].get<std::string>());
    if (step["step"] == "start") {
      const auto& opening = step["opening"];
      replay = Replay({number_in(opening["accounts"]), opening["gateways"], opening["institutions"],
                       number_in(opening["balance"])},
                      number_in(step["ring"]));
      std::vector<PublicKey> keys;
      for (const auto& digits : step["keys"])
        ASSERT_TRUE(from_hex(digits.get<std::string>(), keys.emplace_back()));
      replay.take_founding_keys(keys);
    } else if (step["step"] == "entry") {
      Bytes bytes(step["bytes"].get<std::string>().size() / 2);
      ASSERT_TRUE(from_hex(step["bytes"].get<std::string>(), bytes));
      const Entry entry = decode_entry(bytes).value();
      const auto applied = replay.apply(bytes);
      const bool is_later = entry.tail == EntryTail(tail::Version{5}) && entry.verdict == Verdict::ok;
      ASSERT_THAT(applied ? "none" : applied.error().message, HasSubstr(is_later ? "later release" : "none"));
      types.insert(entry.type());
    } else if (step["step"] == "end") {
      EXPECT_TRUE(replay.check_end());
      expect_end(replay.state(), step);
    }
  }
  EXPECT_EQ(types.size(), std::variant_size_v<EntryTail>);
}

TEST(Replays, AgreeWithTheLedgerOnRandomCommands) {
  std::set<Verdict> verdicts;
  for (u64 seed = 0; seed < 200; ++seed) {
    TestLedger test({.ring = seed % 8});
    run_at_random(test, seed, 1000);
    const auto replayed = replay_all(test.shape(), test.journal());
    ASSERT_TRUE(replayed) << "seed " << seed << ": " << replayed.error().message;
    EXPECT_EQ(replayed->state().keys.repeats, 0U);
    for (const Bytes& entry : test.journal()) verdicts.insert(decode_entry(entry).value().verdict);
  }
  EXPECT_EQ(verdicts.size(), static_cast<std::size_t>(highest(Verdict{})) + 1);
}

TEST(Replays, RefuseEveryChangedBitThatTheLedgerCouldNotHaveWritten) {
  int refused = 0;
  for (u64 seed = 0; seed < 20; ++seed) {
    TestLedger test({.ring = 4});
    run_at_random(test, seed, 100);
    fakes::Random random(seed);
    for (int round = 0; round < 500; ++round) {
      std::vector<Bytes> journal = test.journal();
      const Position position = random.below(journal.size());
      const std::size_t byte = 3 + random.below(journal[position].size() - 3);  // after the length
      const Entry entry = test.entry_at(position);
      journal[position][byte] ^= static_cast<u8>(1U << random.below(3));
      LedgerReplay ledger(test.first_state());
      if (std::ranges::all_of(journal, [&](const Bytes& bytes) { return ledger.add(bytes).has_value(); }))
        continue;
      ASSERT_FALSE(replay_all(test.shape(), journal)) << seed << ": byte " << byte << " at " << position
 << ", a " << to_string(entry.type());
      ++refused;
    }
  }
  EXPECT_GT(refused, 5000);
}

TEST(Replays, RefuseAnAdmissionThatHidesOrInventsAFoundingGatewayWithItsKey) {
  TestLedger test;
  test.numbered(RaiseVersion{3});
  test.numbered(AdmitWithRights{{6, 0, TestLedger::public_key(3)}, no_position, {.max_paid = 5}});
  const auto with_sharers = [&](const std::vector<GatewayId>& sharers) {
    return complaint(test,
                     [&](auto& entries) { std::get<tail::Admission>(entries[1].tail).sharers = sharers; });
  };
  EXPECT_EQ(with_sharers({3}), "none");
  EXPECT_THAT(with_sharers({}), HasSubstr("tail"));
  EXPECT_THAT(with_sharers({0, 3}), HasSubstr("tail"));

  Replay without_keys(test.shape().opening);
  ASSERT_TRUE(without_keys.apply(test.journal()[0]));
  EXPECT_THAT(without_keys.apply(test.journal()[1]).error().message, HasSubstr("gateway-public-keys"));
}

TEST(Replays, RefuseACallOrAClosingThatIsCutShort) {
  TestLedger test;
  test.call(0, test.call_of(0, {MakeTransfer{0, 1, 1}, MakeTransfer{0, 1, 2}}));
  test.clerk(CloseWindow{1});
  test.numbered(FundAccount{0, 1});
  EXPECT_EQ(complaint(test, [](auto& entries) { entries.resize(2); }), "none");
  EXPECT_THAT(complaint(test, [](auto& entries) { entries.resize(1); }), HasSubstr("ends within"));
  EXPECT_THAT(complaint(test, [](auto& entries) { entries.resize(5); }), HasSubstr("ends within"));
  const auto without = [&](int position) {
    return complaint(test, [&](auto& entries) { entries.erase(entries.begin() + position); });
  };
  EXPECT_THAT(without(1), HasSubstr("call before it is cut short"));
  EXPECT_THAT(without(4), HasSubstr("totals are missing"));
  EXPECT_THAT(without(5), HasSubstr("window before it is cut short"));
}

TEST(Replays, RefuseAnExpiryThatIsEarlyLateOrMissing) {
  TestLedger test;
  test.call(0, PlaceHold{{0, 1, 5}, 10});
  test.block(10s);
  test.call(2, CancelKey{});
  EXPECT_THAT(complaint(test, [](auto& entries) { entries[1].time -= 1us; }), HasSubstr("no hold is due"));
  EXPECT_THAT(complaint(test, [](auto& entries) { entries.erase(entries.begin() + 1); }),
              HasSubstr("should have expired"));
  EXPECT_THAT(complaint(test, [](auto& entries) { std::swap(entries[1], entries[2]); }),
              HasSubstr("should have expired"));
}

TEST(Replays, LetABacklogOfExpiriesTakeSeveralBlocks) {
  constexpr std::size_t holds = 18'000;
  constexpr std::size_t second_block = holds + limits::expiries_per_block + 1;
  TestLedger test({.opening = {.accounts = 2, .gateways = 2, .institutions = 2, .balance = holds}});
  for (GatewayId payer = 0; test.journal().size() < holds; payer = 1 - payer)
    test.call(payer,
              test.call_of(payer, std::vector<CallOperation>(1000, PlaceHold{{payer, 1 - payer, 1}, 1})));
  for (int block = 0; block < 2; ++block) {
    test.block(1s);
    test.numbered(FundAccount{0, 1});
  }
  EXPECT_EQ(complaint(test, [](auto& /*as they are*/) {}), "none");
  const auto hurry = [](std::vector<Entry>& entries) {
    entries[second_block].seed = entries[second_block - 1].seed;
    entries[second_block].time = entries[second_block - 1].time;
    std::swap(entries[second_block - 1], entries[second_block]);
  };
  EXPECT_THAT(complaint(test, hurry), HasSubstr("not among the expiries"));
  const auto defund = [](std::vector<Entry>& entries) { entries[second_block - 1].tail = tail::Defunding{}; };
  EXPECT_THAT(complaint(test, defund), HasSubstr("should have expired"));
}

TEST(Replays, RefuseAnAtomicCallThatIsHalfDoneOrFailsForNothing) {
  TestLedger test;
  test.call(0, test.call_of(0, {MakeTransfer{0, 1, 1}, MakeTransfer{0, 1, 5000}}));
  Call atomic = test.call_of(0, {MakeTransfer{0, 1, 1}, MakeTransfer{0, 1, 5000}});
  atomic.atomic = true;
  test.call(0, atomic);
  EXPECT_THAT(
      complaint(test, [](auto& entries) { entries[0].first.atomic = entries[1].first.atomic = true; }),
      HasSubstr("should have failed"));
  const auto decline = [](auto& entries) {
    entries[3].amount = 1;
    entries[3].verdict = Verdict::linked_failed;
  };
  EXPECT_THAT(complaint(test, decline), HasSubstr("for no reason"));
}

TEST(Replays, RefuseAKeyThatTheLedgerRememberedAndCountOneThatItHadForgotten) {
  TestLedger test({.ring = 2});
  for (int call = 0; call < 12; ++call) test.call(0, CancelKey{});
  for (Position first = 0; first < 6; ++first) {
    for (u64 distance = 1; distance <= 5; ++distance) {
      Replay replay(test.shape().opening, 2, 5);
      bool passes = true;
      for (Position position = 0; position < 12 && passes; ++position) {
        Entry entry = test.entry(position);
        if (position == first + distance) entry.first.key = test.entry(first).first.key;
        passes = replay.apply(encode_entry(entry)).has_value();
      }
      ASSERT_EQ(passes && replay.check_end(), distance > 2);
      if (distance <= 2) continue;
      EXPECT_EQ(replay.state().keys.repeats, 1U);
      EXPECT_EQ(replay.state().keys.first_repeat, first + distance);
    }
  }
}

TEST(Replays, GoOnFromFormat1OnlyAsTheUpgradeLeavesIt) {
  TestLedger test;
  test.call(3, test.call_of(0, {CancelKey{}}));
  const auto after = [&](const JournalEntry& old, TransferId id) {
    Entry entry = test.entry(0);
    entry.first.id = id;
    const auto replayed = replay_all(test.shape(), {encode(old), encode_entry(entry)});
    return replayed ? "none" : replayed.error().message;
  };
  const JournalEntry paid{.id = 1, .credit = 1, .amount = 1};
  EXPECT_EQ(after(paid, 2), "none");
  EXPECT_THAT(after(paid, 1), HasSubstr("its id is 1"));
  EXPECT_THAT(after({.id = 2, .credit = 1, .amount = 1}, 1), HasSubstr("left id 1 undecided"));
  EXPECT_THAT(after({.kind = EntryKind::revocation, .id = 1}, 1), HasSubstr("may not use book 0"));
  EXPECT_THAT(after({.kind = EntryKind::revocation, .gateway = 3, .id = 1}, 1), HasSubstr("not admitted"));
  const JournalEntry late{.id = 2, .credit = 1, .amount = 1, .time = test.time()};
  EXPECT_FALSE(replay_all(test.shape(), {test.journal()[0], encode(late)}));
}

}  // namespace
}  // namespace keelhold
