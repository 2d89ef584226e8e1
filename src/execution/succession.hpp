#pragma once

// Who leads each epoch, from ledger version 3. See docs/internals/succession.md and spec/succession.py.
//
// Ranks follow only the `leader` of an epoch's last block, which an honest replica has checked against the
// view in which the block was first proposed. The view in which it was decided differs between replicas, and
// its deputy is the leader's own choice.

#include "consensus/context.hpp"
#include "execution/handover_pace.hpp"

namespace keelhold {

// The ranking under which an epoch that began without one keeps the leader of every view.
std::vector<Seat> first_ranking(const EpochTerms& terms);

// Every seat is in it once, and the first leader is one of its first two.
bool is_sound_ranking(const EpochTerms& terms);

// Sets the ranking and the first leader of `next`, whose roster is set.
void rank_seats(EpochTerms& next, const EpochTerms& ended, const Block& last,
                const std::vector<LastHandover>& handovers);

// For an epoch with a stand-in: the first seat does not lead, though 6 s have passed since
// `handed_over`.
bool has_stood_in_long_enough(const EpochTerms& terms, const Block& block, Time handed_over);

}  // namespace keelhold
