#include "upgrade/old_segments.hpp"

namespace keelhold {

Expected<> OldSegments::add(Files& disk) {
  const auto listing = format1::list_disk(disk);
  KEELHOLD_TRY(listing);
  for (const SegmentNumber number : listing->segments) holders_.emplace(number, &disk);
  return {};
}

std::set<SegmentNumber> OldSegments::numbers() const {
  std::set<SegmentNumber> all;
  for (const auto& [number, disk] : holders_) all.insert(number);
  return all;
}

Expected<Bytes> OldSegments::read(const Cluster& cluster, SegmentNumber number, const Digest& root) const {
  for (auto [next, end] = holders_.equal_range(number); next != end; ++next) {
    if (auto entries = format1::read_segment(cluster, *next->second, number, root)) return entries;
  }
  return failure("no disk here has {} intact", format1::segment_name(number));
}

}  // namespace keelhold
