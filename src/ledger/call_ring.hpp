#pragma once

#include "ledger/rows.hpp"

namespace keelhold {

// Drawn by each process, and kept secret, so that no caller can choose keys that collide in its index. It
// affects no result and no page.
using IndexSeed = std::array<u8, 16>;

// The last so many calls of all books, found by key. Safety needs no particular capacity: a smaller ring
// only sends more calls back as `behind`.
class CallRing {
 public:
  struct Shape {
    u64 capacity = limits::remembered_calls;
    IndexSeed seed{};
  };

  CallRing() = default;
  explicit CallRing(const Shape& shape) : shape_(shape) {}
  // After `calls` calls. Takes its pages from the front of `unread`. All but the seed is untrusted.
  static Expected<CallRing> restore(u64 calls, UnreadPages& unread, const Shape& shape);

  u64 capacity() const { return shape_.capacity; }
  u64 calls() const { return calls_; }
  u64 size() const { return rows_.size(); }
  CallRow operator[](u64 slot) const { return rows_[slot]; }
  // Of the next call, in a ring that has a capacity.
  u64 next_slot() const { return calls_ % capacity(); }

  std::optional<u64> slot_of(BookId book, const KeyDigest& key) const;
  void prefetch(BookId book, const KeyDigest& key) const;
  // Returns the row that this one pushes out.
  std::optional<CallRow> push(const CallRow& row);

  void share_into(Snapshot& snapshot) { rows_.share_into(snapshot); }

 private:
  struct Cell {
    static constexpr u32 no_slot = ~u32{0};

    u32 hash = 0;
    u32 slot = no_slot;
  };

  u32 hash_of(BookId book, const KeyDigest& key) const;
  // Any number gives a place in the index.
  std::size_t wrap(std::size_t place) const { return place & (cells_.size() - 1); }
  void index(u64 slot);
  void put(Cell cell);
  void unindex(u64 slot);

  Shape shape_;
  u64 calls_ = 0;
  TableOf<CallRow> rows_;
  // Linear probing, at most half full. A library's table would stop now and then to clear what deletions
  // leave behind, and here every call deletes one.
  std::vector<Cell> cells_ = std::vector<Cell>(2);
};

}  // namespace keelhold
