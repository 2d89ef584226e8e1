#pragma once

// The journal travels in aligned slices. Each is a whole subtree of its Merkle tree, so one path proves it.

#include "client/core/queries.hpp"

namespace keelhold {

u64 slice_entries(const Cluster& cluster);

// A slice, or as much of the last one as there is.
struct HashedSlice {
  Bytes entries;  // their encodings, back to back
  Digest root{};  // root_of_run(entries), worked out by this process
};

// Of the Merkle tree over whole entries' encodings.
Digest root_of_run(ByteView entries);

// Asks for the slice that starts at `start`, in the journal as it was at `header`. Calls `done` only with
// entries that hash up to the header's journal root.
Query slice_query(const Cluster& cluster, const BlockHeader& header, Position start,
                  std::function<void(HashedSlice)> done);

}  // namespace keelhold
