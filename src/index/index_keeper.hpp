#pragma once

#include <atomic>

#include "index/event_index.hpp"
#include "index/reading_thread.hpp"

namespace keelhold {

// The index is of no use, and must be discarded. A caller sees it as any other 503.
Problem damaged_index(std::string_view why);
bool is_damaged_index(const Problem& problem);

// For an error of an EventIndex.
Problem as_problem(const Error& error);
inline Problem as_problem(Problem problem) {
  return problem;
}

// As KEELHOLD_TRY, in a function that returns an OrProblem.
#define KEELHOLD_TRY_READ(expression)                                       \
  do {                                                                      \
    if (auto&& keelhold_tried = (expression); !keelhold_tried) {            \
      return ::tl::unexpected<Problem>(as_problem(keelhold_tried.error())); \
    }                                                                       \
  } while (false)

// Brings a member's index up to date from the proved feed. It has one cure for an index that is damaged,
// deleted, another cluster's, or has what the feed has not: it starts again. Any thread may call it.
class IndexKeeper {
 public:
  // Unless it exists.
  static Expected<> make_directory(const std::filesystem::path& directory);

  // The first two outlive it.
  IndexKeeper(ReadingThread& reader, const LocalGateways& local, std::filesystem::path directory);
  ~IndexKeeper();

  // An index with at least the events that the reading counts, of which the last is in this cluster's feed.
  OrProblem<EventIndex> reach(const MemberReading& member, const Patience& patience);
  // Unless another caller has done so already.
  void discard(const EventIndex& index, const Problem& why);
  // Takes in events as they come, until the reader is stopped.
  void follow(Duration timeout);

  // It never blocks.
  SequenceNumber size() const { return size_; }

 private:
  struct Kept {
    EventIndex index;
    bool is_checked = false;  // the feed has its cursor
  };

  OrProblem<Kept> kept(MemberId member);
  OrProblem<> take_page(MemberId member, const EventIndex& from, u64 limit, Time wait_until, Time deadline);
  OrProblem<> append(MemberId member, const EventIndex& from, std::span<const PageEntry> page);
  OrProblem<> follow_once(std::optional<MemberId>& member, Duration timeout);

  ReadingThread& reader_;
  Runtime& runtime_;
  Digest cluster_;
  std::filesystem::path directory_;
  std::atomic<SequenceNumber> size_ = 0;
  std::mutex mutex_;  // over the rest
  EnvelopeKeys envelope_keys_;
  std::optional<Kept> kept_;
  Time next_save_;
};

}  // namespace keelhold
