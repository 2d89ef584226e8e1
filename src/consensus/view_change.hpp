#pragma once

// What a new view must carry over from the old ones (PBFT, section 4.4).
//
// PBFT starts from the last stable checkpoint. Here the pipeline gives a much nearer start: a replica
// prepares height h only when it has executed h - depth, so a lock at h proves that f + 1 honest replicas
// have executed h - depth and can attest it. A view change therefore concerns `depth` heights at most.

#include "consensus/context.hpp"

namespace keelhold {

Ballot ballot_of(View view, const Block& block);

// 2f + 1 members of that epoch prepared its block. Their leases may have ended since: after a long power cut,
// such locks are all that is left of a saved transfer.
bool is_valid(Verifier& verifier, const EpochTerms& terms, const Lock& lock);

// Signed by a member, with valid locks. Whether its lease is live is for whoever counts it to check.
bool is_valid(const Context& context, const SignedViewChange& change);

// Valid view changes for that very view, from 2f + 1 seats in increasing order, all under leases that are
// live now. An attacker who moves between seats comes to own more than f of an epoch's keys, but never more
// than f that are live at once (docs/internals/safety.md).
bool is_valid(const Context& context, const NewView& new_view);

// The blocks that the view must propose again, by increasing height, ending at the highest lock. Each is the
// one locked in the latest view, or an empty block where there is no lock. If a block was decided, f + 1
// honest replicas locked it, one of them is in any quorum, and so it is either here or below all of these.
//
// Nothing if two blocks are locked in the latest view of one of these heights. That takes the keys of more
// than f members, so a handover has closed the epoch, and the view need never start.
std::optional<std::vector<Block>> carried_over(const NewView& new_view, Height epoch_start);

}  // namespace keelhold
