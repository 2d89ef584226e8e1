#include "history/id_directory.hpp"

namespace keelhold {

void IdDirectory::add(SegmentNumber number, const std::vector<IdSpan>& spans) {
  const u64 bit = u64{1} << (number % group_segments);
  const std::scoped_lock lock(mutex_);
  std::vector<Row>& rows = groups_[number / group_segments];
  std::vector<Row> merged;
  auto row = rows.begin();
  for (const IdSpan& span : spans) {
    while (row != rows.end() && row->span.gateway < span.gateway) merged.push_back(*row++);
    const Row old = row != rows.end() && row->span.gateway == span.gateway ? *row++ : Row{span};
    merged.push_back(
        {{span.gateway, std::min(old.span.lowest, span.lowest), std::max(old.span.highest, span.highest)},
         old.segments | bit});
  }
  merged.insert(merged.end(), row, rows.end());
  rows.assign(merged.begin(), merged.end());
}

void IdDirectory::forget_below(SegmentNumber end) {
  const std::scoped_lock lock(mutex_);
  forgotten_below_ = end;
  groups_.erase(groups_.begin(), groups_.lower_bound(end / group_segments));
}

std::size_t IdDirectory::rows() const {
  std::size_t total = 0;
  const std::scoped_lock lock(mutex_);
  for (const auto& [group, rows] : groups_) total += rows.size();
  return total;
}

std::vector<SegmentNumber> IdDirectory::candidates(const VerdictOn& wanted) const {
  std::vector<std::pair<int, SegmentNumber>> by_distance;
  const std::scoped_lock lock(mutex_);
  for (const auto& [group, rows] : groups_) {
    const auto row =
        std::ranges::lower_bound(rows, wanted.gateway, {}, [](const Row& one) { return one.span.gateway; });
    if (row == rows.end()) continue;
    const IdSpan& span = row->span;
    if (span.gateway != wanted.gateway || wanted.id < span.lowest || wanted.id > span.highest) continue;

    // Where the id would be if the gateway had sent at an even rate.
    const u64 ids_per_segment = (span.highest - span.lowest) / static_cast<u64>(std::popcount(row->segments));
    int distance = -static_cast<int>((wanted.id - span.lowest) / std::max(ids_per_segment, u64{1}));
    for (u64 left = row->segments; left != 0; left &= left - 1, ++distance) {
      const SegmentNumber number = group * group_segments + static_cast<u64>(std::countr_zero(left));
      if (number >= forgotten_below_) by_distance.emplace_back(std::abs(distance), number);
    }
  }
  std::ranges::sort(by_distance);
  std::vector<SegmentNumber> numbers;
  numbers.reserve(by_distance.size());
  for (const auto& [distance, number] : by_distance) numbers.push_back(number);
  return numbers;
}

}  // namespace keelhold
