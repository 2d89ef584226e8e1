// Pages and entries that a disk or a peer gave.

#include <gtest/gtest.h>

#include "ledger/ledger_replay.hpp"
#include "ledger/random_commands.hpp"

namespace keelhold {
namespace {

using namespace fakes;

// Each of its tables has rows, all in one page.
class DamagedPages : public testing::Test {
 protected:
  enum Page : u8 { contents, accounts, members, nets, books, holds, returns, windows, ring, seed, replies };

  DamagedPages() {
    test.call(0, MakeTransfer{0, 1, 10});
    test.call(0, PlaceHold{{0, 1, 10}, 60});
    test.call(0, PlaceHold{{3, 1, 20}, 60});
    test.call(1, ReturnPayment{1, 0, 1, {}, {0, 10, test.time(), {'A', 'C', '0', '4'}}});
    test.clerk(CloseWindow{1});
    pages = pages_of(test.ledger());
  }

  template <class Row>
  void change(Page page, std::size_t index, const std::function<void(Row&)>& edit) {
    Bytes bytes = *pages[page];
    Row row;
    u8* const place = bytes.data() + index * encoded_size(row);
    ASSERT_TRUE(codec::Reader({place, encoded_size(row)}).read(row));
    edit(row);
    encode_at(place, row);
    pages[page] = std::make_shared<const Bytes>(bytes);
  }

  // And takes the changes back.
  template <class Row>
  bool is_refused(Page page, std::size_t index, const std::function<void(Row&)>& edit) {
    change<Row>(page, index, edit);
    return !ledger_from(std::exchange(pages, pages_of(test.ledger())));
  }

  TestLedger test{{.ring = 3}};
  Snapshot pages;
};

TEST_F(DamagedPages, AreRefusedIfAnyIsMissingOrHasAnotherLength) {
  ASSERT_EQ(pages.size(), replies + 1U);
  ASSERT_TRUE(ledger_from(pages));
  for (std::size_t page = 0; page < pages.size(); ++page) {
    EXPECT_FALSE(ledger_from({pages.data(), pages.data() + page}));
    Snapshot changed = pages;
    changed[page] = std::make_shared<const Bytes>(pages[page]->begin(), pages[page]->end() - 1);
    EXPECT_FALSE(ledger_from(changed));
    changed[page] = nullptr;
    EXPECT_FALSE(ledger_from(changed));
  }
}

TEST_F(DamagedPages, AreRefusedIfTheMoneyDoesNotAddUp) {
  EXPECT_TRUE(is_refused<AccountRow>(accounts, 5, [](auto& row) { ++row.balance; }));
  EXPECT_TRUE(is_refused<AccountRow>(accounts, 5, [](auto& row) { --row.balance; }));
  EXPECT_TRUE(is_refused<AccountRow>(accounts, 5, [](auto& row) { row.reserved = 1; }));
  EXPECT_TRUE(is_refused<HoldRow>(holds, 0, [](auto& row) { row.debit = 3; }));
  change<AccountRow>(accounts, 4, [](auto& row) { row.balance += Amount{1} << 63; });
  EXPECT_TRUE(is_refused<AccountRow>(accounts, 5, [](auto& row) { row.balance += Amount{1} << 63; }));
  change<AccountRow>(accounts, 4, [](auto& row) { row.balance += Amount{1} << 63; });
  EXPECT_TRUE(is_refused<LedgerCounters>(contents, 0, [](auto& row) { row.money += Amount{1} << 63; }));
  change<HoldRow>(holds, 0, [](auto& row) { row.amount = 2000; });
  EXPECT_TRUE(is_refused<AccountRow>(accounts, 0, [](auto& row) { row.reserved = 2000; }));
}

TEST_F(DamagedPages, AreRefusedIfARowNamesWhatDoesNotExist) {
  EXPECT_TRUE(is_refused<AccountRow>(accounts, 5, [](auto& row) { row.member = 3; }));
  EXPECT_TRUE(is_refused<AccountRow>(accounts, 5, [](auto& row) { row.newest_entry = 8; }));
  EXPECT_TRUE(is_refused<HoldRow>(holds, 0, [](auto& row) { row.credit = 12; }));
  EXPECT_TRUE(is_refused<HoldRow>(holds, 0, [](auto& row) { row.position = 8; }));
  change<MemberRow>(members, 1, [](auto& row) { row.returns = 0; });
  EXPECT_TRUE(is_refused<ReturnRow>(returns, 0, [](auto& row) { row.member = 3; }));
  EXPECT_TRUE(is_refused<BookRow>(books, 5, [](auto& row) { row.member = 3; }));
  EXPECT_TRUE(is_refused<CallRow>(ring, 0, [](auto& row) { row.book = 6; }));
  EXPECT_TRUE(is_refused<CallRow>(ring, 0, [](auto& row) { row.first_id = 9; }));
}

TEST_F(DamagedPages, AreRefusedIfTwoRowsHaveOneKey) {
  EXPECT_TRUE(is_refused<MemberRow>(members, 2, [](auto& row) { row.id = 0; }));
  EXPECT_TRUE(is_refused<HoldRow>(holds, 1, [](auto& row) { row.position = 1; }));
  EXPECT_TRUE(is_refused<CallRow>(ring, 2, [&](auto& row) { row.key = test.state().ring()[1].key; }));
}

TEST_F(DamagedPages, AreRefusedIfACountIsImpossible) {
  EXPECT_TRUE(is_refused<MemberRow>(members, 0, [](auto& row) { --row.holds; }));
  EXPECT_TRUE(is_refused<MemberRow>(members, 1, [](auto& row) { --row.returns; }));
  EXPECT_TRUE(is_refused<MemberRow>(members, 1, [](auto& row) { row.totals.paid.high = INT64_MIN; }));
  EXPECT_TRUE(is_refused<Sum>(nets, 1, [](auto& row) { row = {0, INT64_MIN}; }));
  EXPECT_TRUE(is_refused<BookRow>(books, 5, [](auto& row) { row.dropped_to = 1; }));
  EXPECT_TRUE(is_refused<BookRow>(books, 5, [](auto& row) { row.last_id = ~TransferId{0}; }));
  EXPECT_TRUE(is_refused<LedgerCounters>(contents, 0, [](auto& row) { row.next_serial = 0; }));
  EXPECT_TRUE(is_refused<LedgerCounters>(contents, 0, [](auto& row) { row.settled_windows = 2; }));
}

TEST_F(DamagedPages, AreRefusedOrHarmlessWhateverByteChanges) {
  TestLedger later;
  RandomCommands commands(later, 1);
  for (int step = 0; step < 60; ++step) commands.step();
  std::size_t accepted = 0;
  for (std::size_t page = 0; page < pages.size(); ++page) {
    for (std::size_t place = 0; place < pages[page]->size(); ++place) {
      Bytes bytes = *pages[page];
      bytes[place] ^= 0x81;
      Snapshot changed = pages;
      changed[page] = std::make_shared<const Bytes>(bytes);
      auto ledger = ledger_from(changed);
      if (!ledger) continue;
      ++accepted;
      for (const TestLedger::Step& step : later.steps()) run_input(*ledger, step.input);
    }
  }
  EXPECT_GT(accepted, 0U);
}

class Replays : public testing::Test {
 protected:
  // How many entries it takes before one fails.
  std::size_t accepted(const std::vector<Bytes>& entries) const {
    LedgerReplay replay(test.first_state());
    std::size_t count = 0;
    while (count < entries.size() && replay.add(entries[count])) ++count;
    return count;
  }

  // With the last entry changed.
  bool is_refused(const std::function<void(Entry&)>& edit) const {
    Entry entry = test.last_entry();
    edit(entry);
    std::vector<Bytes> entries = test.journal();
    entries.back() = encode_entry(entry);
    return accepted(entries) == entries.size() - 1;
  }

  TestLedger test;
};

TEST_F(Replays, RefuseWhatTheRulesDoNotGive) {
  test.numbered(RevokeGateway{3});
  test.call(0, MakeTransfer{0, 1, 1});
  const KeyDigest used = test.last_entry().first.key;
  test.call(0, MakeTransfer{0, 1, 1});
  EXPECT_FALSE(is_refused([](Entry& entry) { entry.amount = 999; }));
  EXPECT_TRUE(is_refused([](Entry& entry) { entry.amount = 1000; }));
  EXPECT_TRUE(is_refused([](Entry& entry) { ++entry.second.sequence; }));
  EXPECT_TRUE(is_refused([](Entry& entry) { entry.time -= 1us; }));
  EXPECT_TRUE(is_refused([](Entry& entry) { entry.time = never; }));
  EXPECT_TRUE(is_refused([](Entry& entry) { entry.first.signer = 1; }));
  EXPECT_TRUE(is_refused([](Entry& entry) { entry.first.signer = 3; }));
  EXPECT_TRUE(is_refused([](Entry& entry) { entry.first.count = 0; }));
  EXPECT_TRUE(is_refused([&](Entry& entry) { entry.first.key = used; }));
  EXPECT_TRUE(is_refused([](Entry& entry) { entry.tail = tail::Expiry{0}, entry.first.count = 0; }));
  test.call(0, CancelKey{});
  EXPECT_TRUE(is_refused([](Entry& entry) { entry.first.atomic = true; }));
  test.run(Recovery{test.time()});
  EXPECT_TRUE(is_refused([](Entry& entry) { entry.amount = ~Amount{0}; }));
  EXPECT_TRUE(is_refused([](Entry& entry) { entry.first.book = 6; }));
}

TEST_F(Replays, KnowWhenARequestIsIncomplete) {
  test.call(0, test.call_of(0, {MakeTransfer{0, 1, 1}, MakeTransfer{0, 1, 1}}));
  test.clerk(CloseWindow{1});
  LedgerReplay replay(test.first_state());
  std::vector<bool> boundaries;
  for (const Bytes& entry : test.journal()) {
    ASSERT_TRUE(replay.add(entry));
    boundaries.push_back(replay.is_at_boundary());
  }
  EXPECT_EQ(boundaries, std::vector({false, true, false, false, false, true}));
}

TEST_F(Replays, HoldNoMoreThanOneCall) {
  test.call(0, test.call_of(0, {CancelKey{}, CancelKey{}}));
  EXPECT_EQ(accepted(std::vector(5, test.journal().front())), 1U);
}

TEST_F(Replays, StopAtALaterVersion) {
  test.numbered(RaiseVersion{3});
  test.numbered(RaiseVersion{4});
  test.numbered(RaiseVersion{5});
  test.call(0, CancelKey{});
  EXPECT_EQ(accepted(test.journal()), 3U);
}

TEST_F(Replays, NoticeAnyEntryThatIsLeftOutOrRepeated) {
  RandomCommands commands(test, 3);
  for (int step = 0; step < 200; ++step) commands.step();
  test.clerk(CloseWindow{test.state().open_window()});
  test.numbered(AddMember{0});
  ASSERT_EQ(accepted(test.journal()), test.journal().size());
  for (std::ptrdiff_t position = 0; position + 1 < std::ssize(test.journal()); ++position) {
    std::vector<Bytes> entries = test.journal();
    entries.erase(entries.begin() + position);
    EXPECT_LT(accepted(entries), entries.size()) << position;
    entries.insert(entries.begin() + position, 2, test.journal()[position]);
    EXPECT_LT(accepted(entries), entries.size()) << position;
  }
}

}  // namespace
}  // namespace keelhold
