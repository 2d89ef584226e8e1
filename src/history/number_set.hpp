#pragma once

#include <map>
#include <optional>

#include "protocol/history_messages.hpp"

namespace keelhold {

// A set of segment numbers, kept as runs, so that its cost follows the gaps and not the size of history.
class NumberSet {
 public:
  void insert(SegmentNumber number);
  void erase(SegmentNumber number);
  // Removes all below `end`, and returns them.
  std::vector<SegmentRange> take_below(SegmentNumber end);

  bool contains(SegmentNumber number) const { return next_absent(number) != number; }
  // Both start looking at `from` itself.
  SegmentNumber next_absent(SegmentNumber from) const;
  std::optional<SegmentNumber> next_present(SegmentNumber from) const;

  u64 size() const;
  // The smallest range that has them all.
  SegmentRange bounds() const;

 private:
  std::map<SegmentNumber, SegmentNumber> first_by_end_;  // runs never touch
};

}  // namespace keelhold
