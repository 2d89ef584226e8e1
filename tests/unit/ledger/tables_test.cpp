#include <gtest/gtest.h>

#include <set>

#include "fakes/random.hpp"
#include "ledger/call_ring.hpp"
#include "ledger/indexed_table.hpp"

namespace keelhold {
namespace {

TEST(Rows, HaveTheSizesThatTheyState) {
  const auto check = []<class... Row>(const Row&... rows) {
    EXPECT_EQ(std::vector({encoded_size(rows)...}), std::vector({Row::encoded_bytes...}));
  };
  check(AccountRow{}, MemberRow{}, BookRow{}, HoldRow{}, ReturnRow{}, WindowRow{}, CallRow{});
}

TEST(CallRings, FindExactlyTheLastCalls) {
  fakes::Random random(1);
  for (const u64 capacity : {1, 2, 7, 64, 1000}) {
    CallRing ring({capacity, random.bytes<16>()});
    std::vector<CallRow> calls;
    for (Position position = 0; position < 20'000; ++position) {
      calls.push_back(
          {.book = static_cast<BookId>(position % 3), .key = random.bytes<16>(), .position = position});
      const auto dropped = ring.push(calls.back());
      ASSERT_EQ(dropped ? dropped->position : no_position,
                position < capacity ? no_position : position - capacity);
      const u64 age = random.below(std::min(position + 1, 2 * capacity));
      const CallRow& sought = calls[position - age];
      const auto slot = ring.slot_of(sought.book, sought.key);
      ASSERT_EQ(slot ? ring[*slot].position : no_position, age < capacity ? sought.position : no_position);
    }
  }
}

// The index keeps 32 bits of each hash, so a full ring has some that collide.
TEST(CallRings, TellApartKeysAndBooksWhoseHashesCollide) {
  for (const bool varies_book : {false, true}) {
    CallRing ring({limits::remembered_calls, {}});
    for (u32 number = 0; number < limits::remembered_calls; ++number) {
      CallRow row{.book = varies_book ? number : 0};
      if (!varies_book) encode_at(row.key.data(), number);
      ASSERT_FALSE(ring.slot_of(row.book, row.key));
      ring.push(row);
    }
  }
}

TEST(IndexedTables, GrowAndShrinkAcrossPagesWithoutChangingASnapshot) {
  fakes::Random random(2);
  IndexedTable<HoldRow> table;
  std::set<std::pair<Time, Position>> expected;
  Snapshot kept;
  Bytes kept_contents = encode(kept);
  for (Position position = 0; position < 20'000; ++position) {
    if (expected.empty() || random.percent(position / 2000 % 2 == 0 ? 70 : 25)) {
      const Time time{Duration(random.below(50))};
      table.insert({.position = position, .expires_at = time});
      expected.emplace(time, position);
    } else {
      const auto gone = expected.extract(random.pick(expected)).value();
      ASSERT_EQ(table.erase(gone.second).expires_at, gone.first);
      ASSERT_FALSE(table.find(gone.second));
    }
    if (expected.size() > 1) {
      ASSERT_EQ(table.lowest(0, 1)->position, std::next(expected.begin())->second);
    }
    const auto first = table.lowest(0);
    ASSERT_EQ(first ? first->position : no_position,
              expected.empty() ? no_position : expected.begin()->second);
    if (position % 37 != 0) continue;
    ASSERT_EQ(encode(kept), kept_contents);
    kept.clear();
    table.share_into(kept);
    kept_contents = encode(kept);
    UnreadPages unread = kept;
    ASSERT_TRUE(IndexedTable<HoldRow>::restore(expected.size(), unread, {}) && unread.empty());
  }
}

}  // namespace
}  // namespace keelhold
