#pragma once

// Finds where a stopped cluster of format 1 or 2 ended, from disks of which any f seats' may be an attacker's
// or rolled back.
//
// No signature covers a state, so a checkpoint is believed only from f + 1 seats. The block at each later
// height is the one that f + 1 seats executed, or else the one locked in the latest view, as in a view
// change. A decided block is locked in 2f + 1 seats, so with 2f + 1 intact logs an honest one has it. Unlike
// `recover`, this trusts nobody and gives nothing up: in any doubt it fails.

#include "format1/disk.hpp"
#include "format1/seat_files.hpp"
#include "format1/witness_copies.hpp"

namespace keelhold::format1 {

// The operators say whose it is: what it says of itself could be a lie.
struct ReplicaDisk {
  Seat seat = 0;
  Files* files = nullptr;
};

struct IntactLog {
  Seat seat = 0;
  Incarnation incarnation;
  VoteMark mark;
};

struct Ending {
  State state;
  std::vector<IntactLog> intact;   // by seat; at least 2f + 1
  std::vector<std::string> flaws;  // of the other logs that were given
};

// `marks` are what each seat's warden and agents remember, as far as those are at hand. Format 2 has its
// witnesses' `copies` instead.
Expected<Ending> find_ending(const Cluster& cluster, const std::vector<ReplicaDisk>& disks,
                             const std::multimap<Seat, BayMark>& marks,
                             const std::multimap<Seat, WitnessCopy>& copies = {}, Format format = 1);

// What one disk says of itself.
struct DiskReach {
  Height executed;
  std::set<std::pair<Epoch, Height>> locked;
};

// A torn or damaged log is read as far as it is good.
Expected<DiskReach> reach_of(Files& disk, Format format);

}  // namespace keelhold::format1
