#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>

#include "base/runtime.hpp"
#include "client/core/key_file.hpp"
#include "protocol/command_result.hpp"

namespace keelhold {

// The ids [first, last] of a book: one call's, or void ones, which have no key.
struct BookRun {
  TransferId first = 0;
  TransferId last = 0;
  std::optional<KeyDigest> key;
  Time time;
};

// What a call's result says of the book. A `known` with no time, as before version 3, says too little.
std::optional<BookRun> run_of(const KeyDigest& key, const CallResult& result);

// Keys that are not in a file yet.
class KeyTable {
 public:
  explicit KeyTable(Runtime& runtime) : first_of_(0, SeededHash{runtime.random(), runtime.random()}) {}

  void add(const CachedKey& record);
  void find(KeySearch& search) const;
  const std::vector<CachedKey>& records() const { return records_; }

 private:
  // A stolen gateway key can write any digests that it likes.
  struct SeededHash {
    u64 low = 0;
    u64 high = 0;

    std::size_t operator()(const KeyDigest& key) const;
  };

  std::vector<CachedKey> records_;
  boost::unordered_flat_map<KeyDigest, std::size_t, SeededHash> first_of_;
  std::vector<CachedKey> repeats_;  // a key can be used again once it has expired
};

struct KeyPart {
  KeySpan span;
  std::shared_ptr<KeyTable> table;  // either this,
  KeyFile::Shared file;             // or this
  Time opened;
  bool is_sealed = false;  // it takes no more keys
};

// The cache at one moment. Once `files` have been searched too, the search has covered all ids up to
// `read_to`.
struct KeyLookUp {
  KeySearch search;
  TransferId read_to = 0;
  std::vector<KeyFile::Shared> files;
};

// The keys of all of one book's ids in (begin, end]. That range never has a gap, which is all that safety
// needs: the cache may start anywhere, and lose its older parts at any time. It does no I/O. A BookReader
// fills it, and a KeyFileKeeper moves it to disk and back.
class KeyCache {
 public:
  // Starts empty at `last_id`, which was the book's at `time`. No id up to `floor` has a key.
  KeyCache(Runtime& runtime, TransferId floor, TransferId last_id, Time time);

  TransferId floor() const { return floor_; }
  TransferId begin() const { return parts_.front().span.after; }
  TransferId end() const { return parts_.back().span.last; }
  // It has every call up to end() that executed at `since` or later.
  bool reaches(Time since) const { return begin() <= floor_ || parts_.front().span.before < since; }
  // Calls before this are older than `retention`, without their idle time. It may move back until it is
  // reached.
  Time horizon(Time now, Duration retention) const;
  // Finding nothing means nothing, unless it reaches the search's `since`.
  KeyLookUp look_up(const KeySearch& search) const;
  // Whether it can tell from memory that no id in (after, end()] has the key.
  bool rules_out(const KeyDigest& key, TransferId after) const;

  // Runs may come in any order, and more than once. One that would leave a gap waits for it to be filled.
  void append(const BookRun& run);
  // The runs are consecutive. Each of these does nothing unless it takes begin() further back, with no gap.
  void prepend(std::span<const BookRun> runs);
  void prepend(const KeyFile::Shared& file);

  // Forgets everything, and starts empty at `id`. Every call up to that one had executed by `time`.
  void restart(TransferId id, Time time);
  // Forgets the parts that it does not need in order to reach `horizon`.
  void expire(Time horizon);
  // Forgets a file that has failed, and all that is older.
  void drop(const KeyFile::Shared& file);

  // Oldest first. Neighbours touch or overlap. The last is a table that is not sealed.
  const std::deque<KeyPart>& parts() const { return parts_; }
  // Seals the tables that have `max_keys`, or are `max_age` old. Returns when the next will be.
  Time seal(std::size_t max_keys, Duration max_age);
  // Each does nothing if what it would replace has been forgotten.
  void replace(const std::shared_ptr<KeyTable>& table, const KeyFile::Shared& file);
  void replace(const KeyFile::Shared& older, const KeyFile::Shared& newer, const KeyFile::Shared& merged);

 private:
  KeyPart new_table(TransferId at, Time before) const;
  bool extends_back(TransferId after, TransferId last) const { return after < begin() && last >= begin(); }
  void push_front(KeyPart part);

  Runtime& runtime_;
  TransferId floor_;
  std::deque<KeyPart> parts_;
  std::map<TransferId, BookRun> ahead_;  // beyond a gap, by first id
};

}  // namespace keelhold
