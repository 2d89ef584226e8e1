#pragma once

// A store can have segments that are not this journal's, and cannot be removed: those that an earlier
// recovery gave up while it kept the store, or a broken checker's. They are told apart by executing them on a
// copy of the ledger. The journal's own keep its rules, and lead through the root that the genesis file
// states.

#include "disaster/reenactment.hpp"
#include "disaster/surviving_history.hpp"

namespace keelhold {

struct NextSegment {
  std::map<Digest, Bytes> versions;  // intact, and not shown to be another journal's
  bool has_only_rivals = false;      // the seat has that number, but only as a recovery gave it up
};

// What the seat has for the segment that `so_far` ends in, or before. Nothing, if a read of its stores
// failed that could have changed the answer: see SurvivingHistory::check_all_was_read().
NextSegment next_segment(const Cluster& cluster, SurvivingHistory& history, Seat seat, Reenactment& so_far);

}  // namespace keelhold
