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

#include "disaster/remains.hpp"
#include "execution/state_machine.hpp"

namespace keelhold {

// Names the first `size` entries of a journal.
struct JournalPrefix {
  u64 size = 0;
  Digest root{};
};

// What the operators say of blocks that too few seats confirm. Both are off by default, since one may pay
// twice and the other may give up saved transfers. They are for a recovery that has refused, and let it go on
// without trusting a seat: see journal/bugs/w20-a-forged-lock-on-another-replacement.md.
struct LockChoices {
  // These seats forged no lock or block. Signatures are still checked, and their checkpoints, segments and
  // contradictions count for no more than any seat's.
  std::set<Seat> accepted;
  bool leave_out = false;  // end the trail before the first block that is in doubt
  // The number of the delegation that the recovery restates. The keys of any earlier one may be a thief's.
  u64 restated = 0;
};

struct Trail {
  std::optional<StateMachine> state;              // nothing if no checkpoint is to be believed
  std::map<SegmentNumber, SealedSegment> sealed;  // on the way
  JournalPrefix proved;                           // f + 1 seats agree on all that leads here
  std::optional<Chain> certain;                   // up to here, on their word or the trusted seat's
  // If f + 1 of these seats are honest, and their logs are intact, no decided block is missing. Each has the
  // log of the replica that held it from `certain` on, and says nothing that the trail does not account for.
  std::set<Seat> witnesses;
  std::set<Seat>
      witnessed;  // those of them whose copies of votes were read, so that no rollback hides a lock
  std::set<Seat> unfollowed;  // say that they have blocks which the trail may lack
  std::set<LogFlaw> flaws;    // those of the remains that may hide a vote which counts
  // Some seat says more, or otherwise, and only the operators can say whether it lies.
  std::optional<std::string> dispute;
  bool is_dispute_about_locks = false;  // then LockChoices can settle it
};

// The `trusted` seat's word counts as that of f + 1, and no dispute is left, unless its lock may be stale.
Trail follow_trail(const Cluster& cluster, const Remains& remains, std::optional<Seat> trusted,
                   const LockChoices& choices = {});

}  // namespace keelhold
