#pragma once

#include <deque>

#include "client/core/key_cache.hpp"
#include "client/core/ledger_link.hpp"

namespace keelhold {

// Calls that were sent, and given up before their answers came. One that has executed leaves a gap in the
// cache. If history does not fill that, this asks the ledger which ids those keys have. It asks once for each
// key, with one command in flight, so lateness adds no more work than the calls themselves were.
class LostCalls {
 public:
  LostCalls(Runtime& runtime, LedgerLink& link, KeyCache& cache, BookId book)
      : runtime_(runtime), link_(link), cache_(cache), book_(book) {}
  LostCalls(const LostCalls&) = delete;
  LostCalls& operator=(const LostCalls&) = delete;

  void add(const KeyDigest& key);
  // `last_id` is the book's, and `admissions` the signer's. Returns when to call it again.
  Time poll(TransferId last_id, u64 admissions);

 private:
  void ask(u64 admissions);

  Runtime& runtime_;
  LedgerLink& link_;
  KeyCache& cache_;
  BookId book_;

  std::deque<KeyDigest> keys_;
  TransferId gap_end_ = 0;  // the cache should reach this id by `gap_due_`
  Time gap_due_;
  bool is_asking_ = false;
};

}  // namespace keelhold
