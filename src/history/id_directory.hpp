#pragma once

#include <map>
#include <mutex>

#include "history/segment_file.hpp"

namespace keelhold {

// Which segments may decide an id. A gateway's ids rise with time, give or take its window, so one row for
// each gateway and each 64 segments narrows a search to a group or two. Any thread may use it.
class IdDirectory {
 public:
  void add(SegmentNumber number, const std::vector<IdSpan>& spans);
  void forget_below(SegmentNumber end);
  std::size_t rows() const;

  // The likeliest first.
  std::vector<SegmentNumber> candidates(const VerdictOn& wanted) const;

 private:
  static constexpr u64 group_segments = 64;

  struct Row {
    IdSpan span;
    u64 segments = 0;  // a bit for each one of the group that has entries of this gateway
  };

  mutable std::mutex mutex_;
  std::map<u64, std::vector<Row>> groups_;  // rows by gateway
  SegmentNumber forgotten_below_ = 0;
};

}  // namespace keelhold
