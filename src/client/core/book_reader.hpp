#pragma once

#include "client/core/key_cache.hpp"
#include "client/core/ledger_link.hpp"

namespace keelhold {

// Of a verified page of a book. A call counts whole, even if the page has only one of its entries.
std::vector<BookRun> runs_in(const EntryPage& page);

// Fills a KeyCache from the journal, several pages at a time in each direction. A book's only writer learns
// all from its own results, and reads nothing.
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
  // Takes the cache's beginning further back, but not beyond `floor`. It must be above that.
  void read_back(TransferId floor);
  // For a cache that has restarted. Pages that are on their way, and may never come, hold up no others.
  void restart();

 private:
  using Runs = std::vector<BookRun>;

  void fetch(TransferId after, TransferId last, std::function<void(Runs)> done, Runs so_far = {});

  Runtime& runtime_;
  LedgerLink& link_;
  KeyCache& cache_;
  BookId book_;

  bool are_calls_long_ = false;  // by the last one that was read
  u64 restarts_ = 0;
  std::size_t pages_on_ = 0;  // in flight, and asked for since the last of those
  TransferId asked_to_ = 0;
  TransferId wanted_ = 0;
  // Results that are on their way may still bring the ids up to this one. It is wanted from `gap_due_` on.
  TransferId gap_end_ = 0;
  Time gap_due_;

  // One stretch of reading back. Another begins if anything else moves the cache's beginning.
  struct BackRead {
    TransferId top = 0;
    TransferId begin = 0;
    TransferId asked_from = 0;
    std::map<TransferId, Runs, std::greater<>> arrived;  // but not joined to the cache yet, by last id
  };
  std::shared_ptr<BackRead> back_;
};

}  // namespace keelhold
