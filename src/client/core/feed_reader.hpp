#pragma once

#include "client/core/router_link.hpp"

namespace keelhold {

// Reads one member's feed for any number of callers, who share its pages, its one waiting query and its
// ordered reads. A caller that reads on finds the next pages already on their way.
//
// Each entry is proved, and bears its number, so none can be left out, repeated or moved. Only an ordered
// read of the feed's length says that there is no more.
class FeedReader {
 public:
  FeedReader(Runtime& runtime, RouterLink& link) : runtime_(runtime), link_(link) {}
  FeedReader(const FeedReader&) = delete;
  FeedReader& operator=(const FeedReader&) = delete;

  // See Gateway::events(). `done` runs in a later poll().
  void read(const FeedCursor& after, u16 limit, Time wait_until, Time deadline, OnRead<FeedEvents> done);

  bool needs_poll() const { return needs_poll_; }
  Time poll();

 private:
  struct Caller {
    FeedCursor after;
    u16 limit = 0;
    bool waits = false;
    Time wait_until;
    Time deadline;
    u64 needs_count = 0;  // the first ordered read since it called, or since its wait ended
    OnRead<FeedEvents> done;
    bool is_checked = false;             // its cursor is in the feed
    std::optional<SequenceNumber> last;  // of its answer, once that is settled
  };

  // The entries from its key in `pages_` to `last`.
  struct Page {
    SequenceNumber last = 0;
    u64 number = 0;  // of its query
    Time used;
    std::vector<PageEntry> entries;  // none while it is on its way
  };

  std::optional<ReadReply<FeedEvents>> serve(Caller& caller);
  std::optional<bool> is_in_feed(const Caller& caller);
  std::optional<SequenceNumber> last_to_tell(Caller& caller);
  bool is_counted(const Caller& caller);
  bool fetch(SequenceNumber first, SequenceNumber last);
  void fetch_page(SequenceNumber first, SequenceNumber last);
  FeedEvents collect(const FeedCursor& after, SequenceNumber last) const;
  bool is_counting() const { return counts_sent_ > std::max(last_counted_, last_refused_); }
  void count();
  void listen();
  void forget_pages(WakeTime& wake);

  Runtime& runtime_;
  RouterLink& link_;
  std::list<Caller> callers_;
  bool needs_poll_ = false;
  Time polled_;
  Time wake_ = never;
  std::map<SequenceNumber, Page> pages_;  // they never overlap
  u64 pages_asked_ = 0;
  u64 asked_at_sweep_ = 0;
  Time next_sweep_;
  SequenceNumber length_ = 0;  // the feed is proved to be at least this long

  // The ordered reads of its length are numbered, and go one at a time.
  u64 counts_sent_ = 0;
  u64 count_wanted_ = 0;
  u64 last_counted_ = 0;
  u64 last_refused_ = 0;  // as not admitted
  Time next_count_;
  bool has_listeners_ = false;
  std::optional<SequenceNumber> listening_after_;
};

}  // namespace keelhold
