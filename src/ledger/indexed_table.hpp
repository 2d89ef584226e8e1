#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

#include "ledger/row_index.hpp"
#include "ledger/rows.hpp"

namespace keelhold {

// Rows that come and go. Each is found by its key(), and waits in a queue() by its rank(), which no other row
// there shares. The last row fills each gap, so the pages stay dense. The index and the queues are in no
// page.
template <class Row>
class IndexedTable {
 public:
  using Key = decltype(Row{}.key());

  explicit IndexedTable(const IndexSeed& seed = {}) : index_(seed) {}

  // Takes the pages of `rows` rows from the front of `unread`. Both are untrusted.
  static Expected<IndexedTable> restore(u64 rows, UnreadPages& unread, const IndexSeed& seed) {
    IndexedTable table(seed);
    KEELHOLD_TRY(restore_into(table.rows_, rows, unread));
    for (u64 place = 0; place < rows; ++place) {
      if (table.find(table.rows_[place].key())) return failure("two rows have the same key");
      table.list(place);
    }
    return table;
  }

  u64 size() const { return rows_.size(); }
  Row operator[](u64 place) const { return rows_[place]; }
  void prefetch(const Key& key) const { index_.prefetch(index_.hash_of(key)); }

  std::optional<Row> find(const Key& key) const {
    const auto place = place_of(key, index_.hash_of(key));
    if (!place) return std::nullopt;
    return rows_[*place];
  }

  // The queue's row of the lowest rank, or with `skip` 1 the next.
  std::optional<Row> lowest(u32 queue, std::size_t skip = 0) const {
    KEELHOLD_ASSERT(skip <= 1);
    const auto found = heaps_.find(queue);
    if (found == heaps_.end() || found->second.size() <= skip) return std::nullopt;
    const Heap& heap = found->second;
    return rows_[heap[skip == 0 ? 0 : lower_child(heap, 0)].place];
  }

  // All of the queue's rows, by rank.
  std::vector<Row> in_queue(u32 queue) const {
    std::vector<Row> rows;
    if (const auto found = heaps_.find(queue); found != heaps_.end()) {
      for (const Node& node : found->second) rows.push_back(rows_[node.place]);
    }
    std::ranges::sort(rows, {}, &Row::rank);
    return rows;
  }

  // No row has its key.
  void insert(const Row& row) {
    rows_.push_back(row);
    list(size() - 1);
  }

  // Erasing the row that was inserted last leaves the pages as they were before it.
  Row erase(const Key& key) {
    const u32 hash = index_.hash_of(key);
    const u64 place = place_of(key, hash).value();
    const Row row = rows_[place];
    index_.erase(hash, place);
    Heap& heap = heaps_[row.queue()];
    const Node moved = heap.back();
    heap.pop_back();
    if (moved.place != place) settle(heap, node_numbers_[place], moved);
    if (place + 1 < size()) move_last_row_to(place);
    rows_.pop_back();
    node_numbers_.pop_back();
    return row;
  }

  void share_into(Snapshot& snapshot) { rows_.share_into(snapshot); }

 private:
  struct Node {
    decltype(Row{}.rank()) rank;
    u32 place = 0;
  };
  // A binary heap. The standard library's cannot remove a row from the middle, and Boost's allocates for
  // each.
  using Heap = std::vector<Node>;

  std::optional<u64> place_of(const Key& key, u32 hash) const {
    return index_.find(hash, [&](u64 place) { return rows_[place].key() == key; });
  }

  void list(u64 place) {
    const Row row = rows_[place];
    index_.insert(index_.hash_of(row.key()), place);
    Heap& heap = heaps_[row.queue()];
    heap.emplace_back();
    node_numbers_.emplace_back();
    settle(heap, heap.size() - 1, {row.rank(), static_cast<u32>(place)});
  }

  void move_last_row_to(u64 place) {
    const Row last = rows_[size() - 1];
    const u32 hash = index_.hash_of(last.key());
    index_.erase(hash, size() - 1);
    index_.insert(hash, place);
    rows_.set(place, last);
    node_numbers_[place] = node_numbers_.back();
    heaps_[last.queue()][node_numbers_[place]].place = static_cast<u32>(place);
  }

  // It is beyond the heap if there is no child.
  static std::size_t lower_child(const Heap& heap, std::size_t parent) {
    const std::size_t left = 2 * parent + 1;
    return left + 1 < heap.size() && heap[left + 1].rank < heap[left].rank ? left + 1 : left;
  }

  // Puts the node into the gap, or as far above or below it as its rank asks.
  void settle(Heap& heap, std::size_t gap, const Node& node) {
    const auto fill = [&](std::size_t number, const Node& with) {
      heap[number] = with;
      node_numbers_[with.place] = static_cast<u32>(number);
    };
    for (; gap > 0 && node.rank < heap[(gap - 1) / 2].rank; gap = (gap - 1) / 2)
      fill(gap, heap[(gap - 1) / 2]);
    for (std::size_t child = 0;
         (child = lower_child(heap, gap)) < heap.size() && heap[child].rank < node.rank; gap = child) {
      fill(gap, heap[child]);
    }
    fill(gap, node);
  }

  TableOf<Row> rows_;
  RowIndex index_;
  boost::unordered_flat_map<u32, Heap> heaps_;  // by queue
  std::vector<u32> node_numbers_;               // by place: where the row is in its heap
};

}  // namespace keelhold
