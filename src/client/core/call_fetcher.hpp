#pragma once

#include <map>

#include "client/core/ledger_link.hpp"

namespace keelhold {

// A call as the journal has it.
struct RecordedCall {
  KeyDigest key{};
  bool atomic = false;
  std::vector<CallOperation> operations;  // without those that only a later release knows
  CallResult result;                      // as its first execution gave it
};

// Fetches calls by their first ids. Those that are near each other in the book share a page and its proof, so
// a run of retries takes as few round trips as its payments did.
class CallFetcher {
 public:
  // With nothing if no call begins at that id.
  using OnCall = std::function<void(std::optional<RecordedCall> call)>;

  CallFetcher(LedgerLink& link, BookId book) : link_(link), book_(book) {}
  CallFetcher(const CallFetcher&) = delete;
  CallFetcher& operator=(const CallFetcher&) = delete;

  // `id` must exist. `count` is a guess at the call's size, at least 1. Once `gives_up` has said so, `done`
  // never runs.
  void fetch(TransferId id, std::size_t count, OnCall done, LedgerLink::GivesUp gives_up);
  // Returns when to call it again.
  Time poll(Time now);

 private:
  struct Wanted {
    TransferId next = 0;
    TransferId last = 0;
    RecordedCall call;
    OnCall done;
    LedgerLink::GivesUp gives_up;
  };

  void fetch_page(Time now);
  void take_from(const EntryPage& page, Wanted wanted);

  LedgerLink& link_;
  BookId book_;
  std::multimap<TransferId, Wanted> waiting_;  // by `next`
  TransferId sweep_ = 0;                       // pages go round the book from here, so that no call starves
  // When each page in flight is overdue, by its number. One that is overdue may never come, and is not
  // counted.
  std::map<u64, Time> in_flight_;
  u64 pages_ = 0;
};

}  // namespace keelhold
