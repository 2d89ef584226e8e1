#pragma once

// Follows the lost cluster's blocks from a checkpoint, as far as the survivors' logs lead.
//
// No signature covers a state, so a checkpoint is believed only from f + 1 seats. The block at each height is
// then the one that f + 1 seats executed, or else the one locked in the latest view, as in a view change: it
// may have been decided, and a gateway told so, although no survivor knew. A lock's signatures are not
// enough, since their leases have ended.
//
// The disk of a replica that has been replaced is nobody's word: an attacker that has moved on may have
// written it.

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
  // If f + 1 of these seats are honest, and their logs are intact, no decided block is missing. Each has the
  // log of the replica that held it from `certain` on, and says nothing that the trail does not account for.
  std::set<Seat> witnesses;
  std::set<Seat> unfollowed;  // say that they have blocks which the trail may lack
  // Some seat says more, or otherwise, and only the operators can say whether it lies.
  std::optional<std::string> dispute;
};

// The `trusted` seat's word counts as that of f + 1, and no dispute is left, unless its lock may be stale.
Trail follow_trail(const Cluster& cluster, const Remains& remains, std::optional<Seat> trusted);

}  // namespace keelhold
