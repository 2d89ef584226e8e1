#pragma once

#include <map>
#include <set>

#include "ledger/rows.hpp"

namespace keelhold {

// Rows that come and go, found by their key() and listed by their rank(), with the key breaking ties. The
// last row fills each gap, so the pages stay dense. The indexes are in no page. They are trees, so that no
// choice of keys slows them and none ever stops to grow.
template <class Row>
class IndexedTable {
 public:
  using Key = decltype(Row{}.key());
  using Rank = decltype(Row{}.rank());

  // Takes the pages of `rows` rows from the front of `unread`. Both are untrusted.
  static Expected<IndexedTable> restore(u64 rows, UnreadPages& unread) {
    IndexedTable table;
    KEELHOLD_TRY(restore_into(table.rows_, rows, unread));
    for (u64 place = 0; place < rows; ++place) {
      if (!table.index(table.rows_[place], place)) return failure("two rows have the same key");
    }
    return table;
  }

  u64 size() const { return rows_.size(); }
  Row operator[](u64 place) const { return rows_[place]; }

  std::optional<Row> find(const Key& key) const {
    const auto found = places_.find(key);
    if (found == places_.end()) return std::nullopt;
    return rows_[found->second];
  }

  // The row that follows `skip` others, counting from the lowest of this rank or above.
  std::optional<Row> ranked_from(const Rank& rank, std::size_t skip = 0) const {
    auto found = ranks_.lower_bound({rank, Key{}});
    for (; skip > 0 && found != ranks_.end(); --skip) ++found;
    if (found == ranks_.end()) return std::nullopt;
    return find(found->second);
  }

  void insert(const Row& row) {
    const bool is_new = index(row, size());
    KEELHOLD_ASSERT(is_new);
    rows_.push_back(row);
  }

  // Erasing the row that was inserted last leaves the pages as they were before it.
  Row erase(const Key& key) {
    const auto node = places_.extract(key);
    KEELHOLD_ASSERT(!node.empty());
    const u64 place = node.mapped();
    const Row row = rows_[place];
    ranks_.erase({row.rank(), key});
    if (place + 1 < size()) {
      const Row last = rows_[size() - 1];
      rows_.set(place, last);
      places_[last.key()] = place;
    }
    rows_.pop_back();
    return row;
  }

  void share_into(Snapshot& snapshot) { rows_.share_into(snapshot); }

 private:
  bool index(const Row& row, u64 place) {
    // A new hold has the highest key, and often the highest rank.
    places_.emplace_hint(places_.end(), row.key(), place);
    ranks_.emplace_hint(ranks_.end(), row.rank(), row.key());
    return places_.size() == place + 1;
  }

  TableOf<Row> rows_;
  std::map<Key, u64> places_;
  std::set<std::pair<Rank, Key>> ranks_;
};

}  // namespace keelhold
