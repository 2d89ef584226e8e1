#pragma once

// How often a seat may be handed over. Each handover ends an epoch, which holds up every payment for a
// moment. See docs/internals/succession.md and spec/handover_pace.py.

#include "protocol/genesis.hpp"

namespace keelhold {

// A seat's latest handover, and its block.
struct LastHandover {
  Time time;  // the block's own, which the ledger's may be ahead of
  Height height;
  PublicKey first_key{};
};

// At least f other seats have been handed over since this one was, so at least one honest seat has. All
// wardens share the period, so this comes true within one, however short that is.
bool follows_other_seats(const Cluster& cluster, const std::vector<LastHandover>& handovers, Seat seat);

// Pays for a handover in a block of that date, from a token bucket that is full again at `full_at`. False,
// with nothing changed, if the bucket is empty.
bool take_handover_token(const Cluster& cluster, Time& full_at, Time date);

}  // namespace keelhold
