#include "ledger/paged_table.hpp"

#include <gtest/gtest.h>

#include "fakes/random.hpp"

namespace keelhold {
namespace {

Snapshot snapshot_of(PagedTable<u64>& table) {
  Snapshot pages;
  table.share_into(pages);
  return pages;
}

TEST(PagedTables, CopyingAheadChangesNoSnapshotThenOrLater) {
  fakes::Random random(1);
  PagedTable<u64> plain;
  PagedTable<u64> prepared;
  Snapshot last;
  Bytes last_contents = encode(last);
  for (u64 step = 0; step < 20'000; ++step) {
    const u64 index = random.between(0, plain.size());
    for (PagedTable<u64>* table : {&plain, &prepared}) {
      table->push_back(step);
      if (step % 8 == 0) table->set(index, ~step);
    }
    if (step % 40 == 0) prepared.copy_ahead(static_cast<double>(random.between(0, 4)) / 4);
    if (step % 200 != 199) continue;
    ASSERT_EQ(encode(last), last_contents);
    last = snapshot_of(prepared);
    last_contents = encode(last);
    ASSERT_EQ(last_contents, encode(snapshot_of(plain)));
  }
}

TEST(PagedTables, APageThatWasCopiedAheadIsNotLentToTheSnapshot) {
  PagedTable<u64> table;
  for (u64 row = 0; row < 4 * kib; ++row) table.push_back(row);
  table.copy_ahead(1);
  for (const SharedBytes& page : snapshot_of(table)) EXPECT_EQ(page.use_count(), 1);
}

}  // namespace
}  // namespace keelhold
