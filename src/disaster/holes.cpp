#include "disaster/holes.hpp"

#include <algorithm>
#include <map>

namespace keelhold {

std::vector<Hole> unlisted_segments(const Remains& remains, SegmentNumber end) {
  std::multimap<SegmentNumber, SegmentNumber> runs{{end, end}};
  for (const auto& [range, disk] : remains.segments) runs.emplace(std::min(range.first, end), range.end);
  std::vector<Hole> holes;
  SegmentNumber listed = 0;
  for (const auto& [first, beyond] : runs) {
    if (first > listed) holes.push_back({listed, first - 1});
    listed = std::max(listed, beyond);
  }
  return holes;
}

std::vector<Hole> joined(std::vector<Hole> holes, const std::vector<Hole>& more) {
  holes.insert(holes.end(), more.begin(), more.end());
  std::ranges::sort(holes, {}, &Hole::first);
  std::vector<Hole> apart;
  for (const Hole& hole : holes) {
    if (apart.empty() || apart.back().last + 1 < hole.first) apart.push_back(hole);
    apart.back().last = std::max(apart.back().last, hole.last);
  }
  return apart;
}

}  // namespace keelhold
