#pragma once

#include "client/core/key_cache.hpp"
#include "client/core/ledger_link.hpp"

namespace keelhold {

// Of a verified page of a book. A call counts whole, even if the page has only one of its entries.
std::vector<BookRun> runs_in(const EntryPage& page);

// Fills a KeyCache from the journal, one page at a time in each direction. A book's only writer learns all
// from its own results, and reads nothing.
class BookReader {
 public:
  BookReader(Runtime& runtime, LedgerLink& link, KeyCache& cache, BookId book)
      : runtime_(runtime), link_(link), cache_(cache), book_(book) {}
  BookReader(const BookReader&) = delete;
  BookReader& operator=(const BookReader&) = delete;

  // A call waits for the cache to reach this id, which exists.
  void hurry_to(TransferId id) { wanted_ = std::max(wanted_, id); }
  // Follows the book up to `last_id`. Returns when to call it again.
  Time read_on(TransferId last_id);
  // Takes the cache's beginning further back, unless that is under way. It must be above its floor.
  void read_back();

 private:
  Runtime& runtime_;
  LedgerLink& link_;
  KeyCache& cache_;
  BookId book_;

  bool is_reading_on_ = false;
  TransferId wanted_ = 0;
  // Results that are on their way may still bring the ids up to this one. It is wanted from `gap_due_` on.
  TransferId gap_end_ = 0;
  Time gap_due_;

  bool is_reading_back_ = false;
  std::vector<BookRun> below_;  // from pages that stopped short of `below_end_`
  TransferId below_end_ = 0;
};

}  // namespace keelhold
