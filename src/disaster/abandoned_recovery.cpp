#include "disaster/abandoned_recovery.hpp"

#include "audit/any_entry.hpp"

namespace keelhold {
namespace {

bool has_type(ByteView entry, EntryType type) {
  const auto frame = frame_of(entry);
  return frame && frame->head.type == static_cast<u8>(type);
}

// A recovery's journal ends with a `recovery` entry and a run of `void_ids`, and so does each segment that
// those seal. A cluster that serves writes no `recovery` entry, and `void_ids` only just after an admission.
bool ends_in_a_leap(ByteView segment) {
  const std::vector<ByteView> entries = split_entries(segment);
  if (entries.size() < 2) return false;
  const ByteView before = entries[entries.size() - 2];
  return has_type(entries.back(), EntryType::recovery) ||
         (has_type(entries.back(), EntryType::void_ids) &&
          (has_type(before, EntryType::recovery) || has_type(before, EntryType::void_ids)));
}

}  // namespace

NextSegment without_abandoned_recoveries(const Cluster& cluster, SegmentNumber number, NextSegment found) {
  // The cluster was founded on such entries.
  if ((number + 1) * cluster.segment_entries() <= cluster.first_entries()) return found;
  const auto is_abandoned = [](const auto& version) { return ends_in_a_leap(version.second); };
  if (std::erase_if(found.versions, is_abandoned) > 0 && found.versions.empty()) found.has_only_rivals = true;
  return found;
}

}  // namespace keelhold
