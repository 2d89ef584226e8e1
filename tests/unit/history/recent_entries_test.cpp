#include "history/recent_entries.hpp"

#include <gtest/gtest.h>

#include "unit/history/mixed_journal.hpp"

namespace keelhold::history_test {
namespace {

// Feeds are asked about seldom, so their index falls behind by more than a step, and misses whole segments.
TEST(RecentIndexes, FindEachKindOfNumberHoweverOftenTheOtherIsAskedFor) {
  MixedJournal mixed(8);
  const u64 segment_entries = mixed.shape.segment_entries();
  Journal journal(segment_entries);
  RecentEntries recent(segment_entries, 0x9e3779b97f4a7c15);
  recent.on_state(journal);
  for (int round = 0; round < 40; ++round) {
    mixed.grow_to(journal.size() + 90);
    while (journal.size() < mixed.entries.size()) journal.append(mixed.entries[journal.size()]);
    for (const SealedSegment& segment : journal.take_sealed()) recent.on_sealed(segment);
    const Position kept_from = journal.tail_start() - std::min(journal.tail_start(), 4 * segment_entries);
    for (const auto& [stream, takers] : mixed.takers) {
      const bool is_book = stream.kind == Stream::Kind::book;
      if (!is_book && round % 7 != 0) continue;
      while (!recent.catch_up(stream.kind)) {
      }
      for (u64 number = 1; number <= takers.size(); ++number) {
        const Position taker = takers[number - 1];
        const auto found = recent.find(stream, number);
        if (found || taker >= (is_book ? kept_from : journal.tail_start())) {
          ASSERT_EQ(found, taker) << "round " << round;
        }
      }
      EXPECT_FALSE(recent.find(stream, takers.size() + 1));
    }
  }
}

}  // namespace
}  // namespace keelhold::history_test
