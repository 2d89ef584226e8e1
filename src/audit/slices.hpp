#pragma once

// The journal travels in aligned slices. Each is a whole subtree of its Merkle tree, so one path proves it.

#include "client/core/queries.hpp"

namespace keelhold {

u64 slice_entries(const Cluster& cluster);

// A slice, or as much of the last one as there is.
struct HashedSlice {
  Bytes entries;  // their encodings, back to back
  Digest root{};  // root_of_run() of those, worked out by this process
};

// Of the Merkle tree over these whole entries.
Digest root_of_run(std::span<const ByteView> entries);

// As much of the tree over whole slices as it takes to append more. Plain data, so that it can be stored.
struct SliceRoots {
  u64 count = 0;
  std::vector<Digest> subtrees;  // the roots of the largest whole ones, from left to right

  void append(const Digest& root);
  // Of those slices, followed by `last` if given. All zeros for none.
  Digest root(std::optional<Digest> last = {}) const;
};

// Asks for the slice that starts at `start`, in the journal as it was at `header`. Calls `done` only with
// entries that hash up to the header's journal root.
Query slice_query(const Cluster& cluster, const BlockHeader& header, Position start,
                  std::function<void(HashedSlice)> done);

}  // namespace keelhold
