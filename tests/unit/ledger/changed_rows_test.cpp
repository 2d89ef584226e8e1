// Rows that change while a snapshot shares their page, in pages of many rows.

#include <gtest/gtest.h>

#include "fakes/random.hpp"
#include "ledger/rows.hpp"

namespace keelhold {
namespace {

using Table = TableOf<AccountRow>;

Snapshot snapshot_of(Table& table) {
  Snapshot pages;
  table.share_into(pages);
  return pages;
}

Table table_of(const std::vector<Amount>& balances) {
  Table table;
  for (const Amount balance : balances) table.push_back({.balance = balance});
  return table;
}

// Up to the number at which the page is copied, and beyond. With a stride of 32 they all want one cell.
TEST(ChangedRows, AreFoundHoweverManyAndWhereverTheyAre) {
  fakes::Random random(1);
  for (const u64 stride : {1, 31, 32, 1024}) {
    for (const u64 writes : {1, 17, 300, 700, 3000}) {
      std::vector<Amount> model(2 * Table::rows_per_page + 1, 5);
      Table table = table_of(model);
      const Snapshot frozen = snapshot_of(table);
      const Bytes before = encode(frozen);
      for (u64 write = 0; write < writes; ++write) {
        const u64 index = (random.below(writes) * stride + 31) % Table::rows_per_page;
        table.set(index, {.balance = model[index] = write + 6});
      }
      for (u64 index = 0; index < model.size(); ++index) ASSERT_EQ(table[index].balance, model[index]);
      Table plain = table_of(model);
      EXPECT_TRUE(encode(snapshot_of(table)) == encode(snapshot_of(plain)));
      EXPECT_TRUE(encode(frozen) == before);
    }
  }
}

TEST(PagesOfRows, AreRefusedIfAnyRowIsMalformed) {
  Table table = table_of(std::vector<Amount>(Table::rows_per_page));
  const Bytes sound = *snapshot_of(table).at(0);
  for (const u64 row : {u64{1}, u64{2}, Table::rows_per_page}) {
    Bytes page = sound;
    page[row * AccountRow::encoded_bytes - 1] = 0xff;  // its state
    const Snapshot pages{std::make_shared<const Bytes>(page)};
    UnreadPages unread = pages;
    EXPECT_FALSE(Table::restore(Table::rows_per_page, unread)) << row;
  }
}

}  // namespace
}  // namespace keelhold
