#pragma once

#include "history/stored_history.hpp"

namespace keelhold {

// The subtrees of which a store or a disk has all, as they change. Any thread may use it.
class SharedCover {
 public:
  struct Totals {
    u64 segments = 0;
    u64 entry_bytes = 0;
  };

  explicit SharedCover(TreeShape shape) : shape_(shape) {}

  // It takes the place of those below it.
  void add(Subtree subtree);
  // What is intact of a segment that awaits repair. Only end() and snapshot() show it.
  void add_damaged(Subtree segment);
  bool has_damaged(SegmentNumber segment) const;
  // Removes all that overlap the range.
  void remove(SegmentRange range);
  // The oldest lose their rows, until no more than so many are left.
  void trim_to(u64 rows);

  // The one that is `node`, or above it.
  std::optional<TreeNode> over(NodeId node) const;
  // Of the newest.
  SegmentNumber end() const;
  // Counts no segment from `end` on.
  Totals totals(SegmentNumber end = ~SegmentNumber{0}) const;
  std::shared_ptr<const Cover> snapshot() const;

 private:
  using ByEnd = std::map<SegmentNumber, std::shared_ptr<const Subtree>>;

  ByEnd::iterator erase(ByEnd::iterator subtree);
  void erase(SegmentRange range);

  TreeShape shape_;
  mutable std::mutex mutex_;
  ByEnd by_end_;
  u64 rows_ = 0;
  ByEnd damaged_;
  mutable std::shared_ptr<const Cover> snapshot_;  // null after a change
};

}  // namespace keelhold
