#pragma once

// Follows the lost cluster's blocks from a checkpoint, as far as the survivors' logs lead.
//
// No signature covers a state, so a checkpoint is believed only from f + 1 seats. The block at each height is
// then the one that f + 1 seats executed, or else the one locked in the latest view, as in a view change: it
// may have been decided, and a gateway told so, although no survivor knew. A lock's signatures are not
// enough, since their leases have ended.

#include "recovery/state_machine.hpp"
#include "salvage/remains.hpp"

namespace keelhold {

// Names the first `size` entries of a journal.
struct JournalPrefix {
  u64 size = 0;
  Digest root{};
};

struct Trail {
  std::optional<StateMachine> state;            // nothing if no checkpoint is to be believed
  std::map<SegmentNumber, SharedBytes> sealed;  // on the way
  JournalPrefix proved;                         // f + 1 seats agree on all that leads here
  std::optional<Chain> certain;                 // up to here, on their word or the trusted seat's
  std::set<Seat> unfollowed;                    // hold later blocks
  // Some seat says more, or otherwise, and only the operators can say whether it lies.
  std::optional<std::string> dispute;
};

// The `trusted` seat's word counts as that of f + 1, and no dispute is left.
Trail follow_trail(const Cluster& cluster, const Remains& remains, std::optional<Seat> trusted);

}  // namespace keelhold
