#pragma once

// What a seat's witnesses say of its replicas' votes. A log that was rolled back looks like that of a seat
// which lagged, and only these copies show the difference.

#include "base/files.hpp"
#include "protocol/ordering_messages.hpp"
#include "protocol/verifier.hpp"

namespace keelhold {

struct WitnessedVotes {
  Incarnation incarnation;  // by a genuine lease, or else the first
  Height decided;           // the replica knew every block up to this one to be decided
  std::vector<Lock> locks;
};

// One for each of the seat's copies in `files` that can be read whole. Changes nothing.
Expected<std::vector<WitnessedVotes>> read_witnessed_votes(const Cluster& cluster, Seat seat, Files& files);

// How many of a replica's witnesses must be read for one of them to have each vote that it sent.
std::size_t copies_needed(std::size_t witnesses);

}  // namespace keelhold
