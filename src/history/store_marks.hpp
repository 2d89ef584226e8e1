#pragma once

// A store says whose it is, in two objects of which only the names matter. Only an agent writes them.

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

}  // namespace keelhold
