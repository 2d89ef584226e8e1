#pragma once

#include <set>

#include "history/local_history.hpp"
#include "history/number_set.hpp"
#include "history/pace.hpp"
#include "history/recent_files.hpp"

namespace keelhold {

// The segments and closed pages on a replica's disk, and how far each can be trusted. A file that was there
// at the start is held only once it has been checked against the agreed root. A damaged one stays, for
// repairs to read, until a whole copy replaces it. A failed write halts the process.
class RecentSegments {
 public:
  // Lists the disk. Adds to `tree` the pages that it finds.
  RecentSegments(Runtime& runtime, Files& files, JournalTree& tree);

  LocalHistory& local() { return local_; }

  // The first node of its level, from this one on, that is not checked and synced.
  u64 next_unheld(NodeId from) const { return levels_.at(from.level).held.next_absent(from.number); }
  // The same, but passing over those that are being checked or written.
  u64 next_to_fetch(NodeId from) const { return levels_.at(from.level).expected.next_absent(from.number); }
  // The segments that have a file, in whatever state.
  const NumberSet& present() const { return present_; }
  std::size_t unwritten() const { return unwritten_; }
  // The highest argument of record_safe(), in this process or an earlier one on this disk.
  SegmentNumber dropped_below() const { return dropped_below_; }

  // Each submits the write to Queue::bulk_write before it returns.
  void keep(SealedSegment segment);
  void keep(ClosedPage page);
  // Pages go once they end no later than `pages_end`.
  void drop_below(SegmentNumber end, SegmentNumber pages_end);
  // The mark is recorded whole, although the newest segments stay. A restart must not come to depend on
  // those.
  void record_safe(SegmentNumber below);
  // The tree has been replaced, so all files are checked against it again.
  void recheck_all();

  // Checks what awaits a check, and otherwise scrubs the held segments from `scrub_from` on. Returns when it
  // wants to be called, which must also be at least every 100 ms.
  Time poll(SegmentNumber scrub_from);

 private:
  struct Level {
    NumberSet held;
    NumberSet expected;  // held, or awaiting a check or a write
  };

  void write(const ObjectId& id);
  void on_flaw(const Flaw& flaw);
  void check(const TreeNode& node);
  void on_checked(NodeId node, const Stored<std::vector<Digest>>& children);
  void scrub(SegmentNumber from);

  Runtime& runtime_;
  JournalTree& tree_;
  RecentFiles files_;
  StoredHistory stored_;
  LocalHistory local_;

  std::array<Level, 32> levels_;
  std::set<ObjectId> on_disk_;
  NumberSet present_;
  std::size_t unwritten_ = 0;
  SegmentNumber dropped_below_ = 0;
  SegmentNumber pages_dropped_below_ = 0;

  std::set<NodeId, std::greater<>> unchecked_;  // pages before what is below them, and the newest first
  std::set<NodeId> unreadable_;
  Time next_reread_;
  Time next_search_;  // for a node that can be checked, after there was none
  std::size_t checks_ = 0;
  Pace check_pace_;
  Pace scrub_pace_;
  SegmentNumber scrub_next_ = 0;
  Time next_scrub_pass_;
  Time last_kept_;
};

}  // namespace keelhold
