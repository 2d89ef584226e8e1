#include "ledger/paged_table.hpp"

#include <gtest/gtest.h>

#include <numeric>
#include <thread>

#include "fakes/random.hpp"

namespace keelhold {
namespace {

// Sixteen to a page.
using Row = std::array<u8, limits::page_bytes / 16>;
using Table = PagedTable<Row>;

Row row_of(u64 number) {
  Row row{};
  encode_at(row.data(), number);
  encode_at(&row[row.size() - sizeof number], number);
  return row;
}

Snapshot snapshot_of(Table& table) {
  Snapshot pages;
  table.share_into(pages);
  return pages;
}

Table table_of(u64 rows) {
  Table table;
  while (table.size() < rows) table.push_back(row_of(table.size()));
  return table;
}

std::vector<const Bytes*> addresses_of(const Snapshot& pages) {
  std::vector<const Bytes*> addresses;
  for (const SharedBytes& page : pages) addresses.push_back(page.get());
  return addresses;
}

// A snapshot that is being written, last page first.
struct Frozen {
  Snapshot pages;
  std::vector<u64> rows;

  void release_page() {
    if (pages.empty()) return;
    const u64 first = (pages.size() - 1) * Table::rows_per_page;
    Bytes expected;
    for (const u64 row : std::span(rows).subspan(first)) append_encoded(expected, row_of(row));
    ASSERT_TRUE(*pages.back() == expected);
    pages.pop_back();
    rows.resize(first);
  }
};

TEST(PagedTables, MatchAVectorAndChangeNoSnapshot) {
  fakes::Random random(1);
  Table table;
  std::vector<u64> model;
  std::array<Frozen, 2> frozen;
  for (u64 step = 0; step < 20'000; ++step) {
    if (model.size() < random.between(1, 600)) {
      table.push_back(row_of(model.emplace_back(step)));
    }
    const u64 index = random.below(model.size());
    table.set(index, row_of(model[index] = ~step));
    if (model.size() > 1 && random.percent(80)) {
      table.pop_back();
      model.pop_back();
    }
    const u64 read = random.below(model.size());
    ASSERT_TRUE(table[read] == row_of(model[read])) << step;

    Frozen& one = frozen.at(random.below(frozen.size()));
    if (random.percent(20)) one.release_page();
    if (HasFatalFailure()) return;
    if (!one.pages.empty() || random.percent(90)) continue;
    one = {snapshot_of(table), model};
    UnreadPages unread = one.pages;
    if (random.percent(20)) table = Table::restore(model.size(), unread).value();
  }
}

TEST(PagedTables, ScatteredWritesCopyNoPage) {
  Table table = table_of(10 * Table::rows_per_page);
  Snapshot pages = snapshot_of(table);
  const auto before = addresses_of(pages);
  for (u64 index = 0; index < table.size(); index += Table::rows_per_page) table.set(index, row_of(7));
  pages.clear();
  EXPECT_EQ(addresses_of(snapshot_of(table)), before);
  EXPECT_TRUE(table[Table::rows_per_page] == row_of(7));
}

// ThreadSanitizer sees whether the reads come before the writes.
TEST(PagedTables, AreWrittenWhileAnotherThreadReadsASnapshot) {
  Table table = table_of(50 * Table::rows_per_page);
  Frozen frozen{snapshot_of(table), std::vector<u64>(table.size())};
  std::iota(frozen.rows.begin(), frozen.rows.end(), 0);
  const std::jthread reader([&] {
    while (!frozen.pages.empty() && !HasFatalFailure()) frozen.release_page();
  });
  for (u64 step = 0; step < 100'000; ++step) table.set(step % 50 * Table::rows_per_page, row_of(~step));
}

}  // namespace
}  // namespace keelhold
