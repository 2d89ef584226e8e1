#include "history/number_set.hpp"

namespace keelhold {

void NumberSet::insert(SegmentNumber number) {
  if (contains(number)) return;
  const auto before = first_by_end_.extract(number);
  first_by_end_[next_absent(number + 1)] = before ? before.mapped() : number;
}

void NumberSet::erase(SegmentNumber number) {
  if (!contains(number)) return;
  const auto run = first_by_end_.extract(next_absent(number));
  if (run.mapped() < number) first_by_end_[number] = run.mapped();
  if (number + 1 < run.key()) first_by_end_[run.key()] = number + 1;
}

std::vector<SegmentRange> NumberSet::take_below(SegmentNumber end) {
  std::vector<SegmentRange> taken;
  for (auto run = first_by_end_.begin(); run != first_by_end_.end() && run->second < end;) {
    taken.push_back({run->second, std::min(run->first, end)});
    run->second = end;
    if (run->first <= end) run = first_by_end_.erase(run);
  }
  return taken;
}

SegmentNumber NumberSet::next_absent(SegmentNumber from) const {
  const auto run = first_by_end_.upper_bound(from);
  return run != first_by_end_.end() && run->second <= from ? run->first : from;
}

std::optional<SegmentNumber> NumberSet::next_present(SegmentNumber from) const {
  const auto run = first_by_end_.upper_bound(from);
  if (run == first_by_end_.end()) return std::nullopt;
  return std::max(from, run->second);
}

u64 NumberSet::size() const {
  u64 total = 0;
  for (const auto& [end, first] : first_by_end_) total += end - first;
  return total;
}

SegmentRange NumberSet::bounds() const {
  if (first_by_end_.empty()) return {};
  return {first_by_end_.begin()->second, first_by_end_.rbegin()->first};
}

}  // namespace keelhold
