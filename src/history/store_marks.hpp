#pragma once

// A store says whose it is, in objects of which only the names matter. Only an agent writes them.

#include "history/store.hpp"

namespace keelhold {

inline ObjectName owner_mark(const Digest& cluster, Seat seat) {
  return {{ObjectKind::owner, {0, seat}, cluster}, 0};
}

// The store has once held the whole journal. Until then it may be an empty mount point, or a stand-in for a
// store that is only away, and whatever is put there may be out of sight tomorrow. So its vault claims
// nothing.
inline ObjectName filled_mark(const Digest& cluster, Seat seat) {
  return {owner_mark(cluster, seat).id, 1};
}

// A store that turns out to be an old copy is new again, and no mark can be removed. So it gets the next copy
// of the owner's mark, and the last one counts.
inline bool says_filled(const ObjectName& mark) {
  return mark.copy % 2 == 1;
}

// A host that has seen segments up to `end` gives an unfilled store at least this copy. So a later mark shows
// that the store was filled or accepted since, which no mark in a backup from before does.
inline u32 copy_that_doubts(SegmentNumber end) {
  return 2 * static_cast<u32>(std::min<SegmentNumber>(end, 1U << 30));
}

// An operator has accepted the store, and given up whatever is lost below `end`.
inline ObjectName accepted_mark(const Digest& cluster, SegmentNumber end) {
  return {{ObjectKind::owner, {1, end}, cluster}, 0};
}

}  // namespace keelhold
