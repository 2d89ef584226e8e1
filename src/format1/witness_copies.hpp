#pragma once

// What the witnesses of format 2 kept of their seat's votes. A vote left its replica only once two of them
// had synced it, so they know what a disk that was rolled back lacks.

#include "base/files.hpp"
#include "format1/records.hpp"

namespace keelhold::format1 {

// One witness's copy of one replica's votes. It is that replica's word, and no more trusted than its log.
struct WitnessCopy {
  Incarnation incarnation;
  PublicKey first_key{};
  Height executed;  // never ahead of the replica's disk, as the locks may be
  std::vector<Lock> locks;
  bool is_whole = true;  // it has all that the witness said it had stored

  // The copy shows that every block up to this one was executed somewhere.
  Height reach() const;
};

// Whether the folder has any file of a copy.
Expected<bool> has_witness_copies(Files& folder);

// The seat's, from a host's `witness` folder, as far as they are intact. Changes nothing.
Expected<std::vector<WitnessCopy>> read_witness_copies(const Digest& cluster, Seat seat, Files& folder);

}  // namespace keelhold::format1
