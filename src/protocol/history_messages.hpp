#pragma once

// Between replicas and vaults, and among vaults. All that a vault serves is checked against hashes.

#include "protocol/journal_entry.hpp"

namespace keelhold {

// The segments [first, end) that one shard keeps.
struct SegmentRange {
  SegmentNumber first = 0;
  SegmentNumber end = 0;

  bool operator==(const SegmentRange&) const = default;
};

// Every segment of the range below `held_below` is verified and synced on the sender's disk.
struct VaultStanding {
  SegmentRange range;
  SegmentNumber held_below = 0;
};

using HistoryMessage = std::variant<VaultStanding>;

}  // namespace keelhold
