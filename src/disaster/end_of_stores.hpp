#pragma once

#include "protocol/genesis.hpp"

namespace keelhold {

// How far a recovery got that had no replica's disk.
struct EndOfStores {
  Position position = 0;  // of the first entry that it could not have
  Time time;              // the ledger's, at that point
  std::optional<Height> checkpoint;
  u64 checkpoints_passed_over = 0;  // higher ones that are unfinished, damaged, or ahead of the segments
};

// A seat whose segments or stored checkpoint claim more than was recovered. Up to f stop no recovery.
struct StoreAhead {
  Seat seat = 0;
  u64 entries = 0;
};

}  // namespace keelhold
