// The detailed export, and the checker's statement of the rules, which knows the ledger only through it.

#include "cli/detailed_export.hpp"

#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "checker/model.hpp"
#include "ledger/random_commands.hpp"
#include "unit/host/scratch.hpp"

namespace keelhold {
namespace {

using fakes::TestLedger;
using testing::EndsWith;
using EntryList = std::vector<Entry>;

EntryList entries_of(const TestLedger& test) {
  EntryList journal;
  for (const Bytes& bytes : test.journal()) journal.push_back(decode_entry(bytes).value());
  return journal;
}

std::string rows_of(const EntryList& journal, const ExportScope& scope = {}) {
  DetailedExport rows(scope);
  std::string text;
  Position position = 0;
  for (const Entry& entry : journal) {
    if (entry.type() == EntryType::recovery) position = entry.amount;
    text += rows.row(position++, entry, encode_entry(entry));
  }
  return text;
}

// The position of the first entry that the checker's model objects to, or else the journal's size.
Position accepted_by_checker(const EntryList& journal, const Opening& opening = fakes::LedgerShape().opening,
                             const std::vector<std::string>& founding_keys = {}) {
  const Scratch scratch;
  std::ofstream(scratch.path / "rows") << DetailedExport::header << rows_of(journal);
  checker::JournalReader reader(scratch.path / "rows");
  checker::Model model({opening.accounts, opening.gateways, opening.institutions, opening.balance});
  model.take_founding_keys(founding_keys);
  Position accepted = 0;
  try {
    for (auto entry = reader.next(); entry && model.settle(*entry) == entry->outcome; entry = reader.next())
      ++accepted;
  } catch (const checker::ImpossibleEntry&) {
    return accepted;
  }
  return accepted;
}

EntryList random_journal(u64 seed, int steps) {
  TestLedger test;
  fakes::RandomCommands commands(test, seed);
  for (int step = 0; step < steps; ++step) commands.step();
  return entries_of(test);
}

TEST(DetailedExports, GiveOneMembersWindowAndNothingOfAnothersVolume) {
  TestLedger test;
  test.call(0, MakeTransfer{0, 1, 1});
  test.clerk(CloseWindow{1});
  test.call(3, MakeTransfer{0, 1, 50, {'r', 'e', 'n', 't'}, {1, "E2E-7", "January"}});
  test.call(0, MakeTransfer{0, 1, 5000});
  test.call(0, MakeTransfer{0, 2, 9});
  const Position hold = test.call(1, PlaceHold{{1, 2, 30}, 60}).position;
  test.block(1500ms);
  test.call(2, CaptureHold{hold, 20});
  test.call(1, MakeTransfer{1, 4, 7});
  test.clerk(CloseWindow{2});
  test.call(0, MakeTransfer{0, 1, 2});
  EXPECT_EQ(rows_of(entries_of(test), {.member = 1, .window = 2}),
            "5,2027-01-15T08:00:00.000000Z,2,3,transfer,ok,0,,,0,1,50,0,1,50,,expected_member=1,\"rent\","
            "\"E2E-7\",\"January\"\n"
            "8,2027-01-15T08:00:00.000000Z,2,4,hold,ok,1,1,1,1,2,30,1,2,,,timeout=60 "
            "expires_at=2027-01-15T08:01:00.000000Z,,,\n"
            "9,2027-01-15T08:00:01.500000Z,2,5,capture,ok,2,,,1,2,20,1,2,-20,8,,,,\n"
            "10,2027-01-15T08:00:01.500000Z,2,6,transfer,ok,1,1,2,1,4,7,1,1,,,,,,\n"
            "12,2027-01-15T08:00:01.500000Z,2,7,window,ok,1,,,,,,,,,,paid_count=1 paid=20 received_count=1 "
            "received=50 net=30 funded=0 defunded=0,,,\n");
}

TEST(DetailedExports, KeepUsersTextAsText) {
  const std::map<std::string, std::string> cells{
      {"=1+1", "'=1+1"},         {"+A1", "'+A1"},      {"-A1", "'-A1"},
      {"@SUM(A1)", "'@SUM(A1)"}, {"\t=A1", "'\t'=A1"}, {" =A1", "' =A1"},
      {"'tis", "''tis"},         {"a=b", "a=b"},       {"a\",\r\n=b é", "a\"\",\r\n'=b é"},
      {"7;=1;x", "7;'=1;x"},     {"7| +1", "7|' +1"},  {"7;\"=1", "7;'\"\"=1"},
      {"7;'x", "7;''x"},         {"a; b;", "a; b;"},   {"a - b, -5", "a - b, -5"}};
  TestLedger test;
  for (const auto& [text, cell] : cells) {
    test.call(0, MakeTransfer{0, 1, 1, {'=', 'A', '1'}, {.end_to_end_id = "@x", .remittance = text}});
    EXPECT_THAT(rows_of({test.last_entry()}), EndsWith(R"(,"'=A1","'@x",")" + cell + "\"\n"));
  }
  EXPECT_EQ(accepted_by_checker(entries_of(test)), cells.size());
}

TEST(CheckersModel, AgreesWithTheFileOfCases) {
  std::ifstream file(LEDGER_CASES);
  Opening opening;
  std::vector<std::string> keys;
  EntryList journal;
  std::set<EntryType> types;
  for (std::string line; std::getline(file, line);) {
    const auto step = nlohmann::json::parse(line);
    if (step["step"] == "start") {
      const auto& given = step["opening"];
      opening = {std::stoull(given["accounts"].get<std::string>()), given["gateways"], given["institutions"],
                 std::stoull(given["balance"].get<std::string>())};
      keys = step["keys"];
      journal.clear();
    } else if (step["step"] == "entry") {
      const auto digits = step["bytes"].get<std::string>();
      Bytes bytes(digits.size() / 2);
      ASSERT_TRUE(from_hex(digits, bytes));
      types.insert(journal.emplace_back(decode_entry(bytes).value()).type());
    } else if (step["step"] == "end") {
      EXPECT_EQ(accepted_by_checker(journal, opening, keys), journal.size()) << step["case"];
    }
  }
  EXPECT_EQ(types.size(), std::variant_size_v<EntryTail>);
}

TEST(CheckersModel, AgreesWithTheLedgerOnRandomCommands) {
  for (u64 seed = 0; seed < 40; ++seed) {
    const EntryList journal = random_journal(seed, 1000);
    const Position accepted = accepted_by_checker(journal);
    ASSERT_EQ(accepted, journal.size()) << "seed " << seed << ": " << rows_of({journal[accepted]});
  }
}

TEST(CheckersModel, ObjectsToEveryChangedVerdict) {
  const EntryList journal = random_journal(1, 200);
  for (EntryList changed = journal; !changed.empty(); changed.pop_back()) {
    Entry& last = changed.back();
    // The reason why an atomic call fails may lie in a later entry.
    if (last.first.atomic && !last.first.ends_call()) continue;
    last.verdict = last.verdict == Verdict::ok ? Verdict::invalid : Verdict::ok;
    ASSERT_EQ(accepted_by_checker(changed), changed.size() - 1) << rows_of({last});
  }
}

TEST(CheckersModel, ObjectsToARepeatedStopThatRenewsNothing) {
  TestLedger test;
  const Position of_member = test.stop(SuspendMember{1, 0, test.stop(SuspendMember{1, 0}).position}).position;
  const Position of_gateway = test.stop(StopGateway{2, 0, test.stop(StopGateway{2, 0}).position}).position;
  for (const Position renewal : {of_member, of_gateway}) {
    EntryList journal = entries_of(test);
    journal[renewal].amount = 0;
    EXPECT_EQ(accepted_by_checker(journal), renewal);
  }
}

TEST(CheckersModel, ObjectsToEntriesThatCouldNotBeThere) {
  TestLedger test;
  test.call(0, PlaceHold{{0, 1, 30}, 1});
  test.call(0, PlaceHold{{0, 1, 40}, 60});
  test.block(1s);
  test.call(1, CaptureHold{1});
  test.stop(StopGateway{3, 0});
  test.call(0, MakeTransfer{0, 1, 5});
  test.clerk(CloseWindow{1});
  const auto with = [&](const std::function<void(EntryList&)>& lie) {
    EntryList journal = entries_of(test);
    lie(journal);
    return accepted_by_checker(journal);
  };
  EXPECT_EQ(with([](EntryList& /*true*/) {}), 10U);
  EXPECT_EQ(with([](EntryList& journal) { journal.erase(journal.begin() + 2); }), 2U) << "no expiry";
  EXPECT_EQ(with([](EntryList& journal) { journal[2].time -= 1us; }), 2U) << "an early expiry";
  EXPECT_EQ(with([](EntryList& journal) { journal[3].credit = 4; }), 3U) << "a capture into another account";
  EXPECT_EQ(with([](EntryList& journal) { journal[5].first.signer = 3; }), 5U) << "a revoked key pays";
  EXPECT_EQ(with([](EntryList& journal) { std::get<tail::Window>(journal[6].tail).totals.paid += 1; }), 6U);
  EXPECT_EQ(with([](EntryList& journal) { journal.erase(journal.begin() + 8); }), 8U)
      << "a member has no totals";
}

}  // namespace
}  // namespace keelhold
