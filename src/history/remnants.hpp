#pragma once

// Makes one true thing out of copies that are each damaged: a packed chunk, or a node's list of roots.
// Vaults, replicas and a recovery all do it here.
//
// The copies vote on each byte. Where they differ, the other versions are tried too, and then all of that
// again without some seats, since those may lie. Only the attested root decides, so a copy may hold anything.
// The number of tries is bounded.

#include <optional>
#include <span>
#include <vector>

#include "ledger/open_pages.hpp"

namespace keelhold {

struct Remnant {
  Seat seat = 0;
  Bytes bytes;  // zeros stand for what is missing
};

// Each remnant has the roots back to back. Each copy of a segment gives two: those in its header, and then
// those of its intact chunks, which are lined up if the vote fails. See lining_up.hpp.
std::optional<std::vector<Digest>> mend_roots(TreeShape shape, const TreeNode& node,
                                              std::span<const Remnant> remnants);

// A file that has lost its offsets may give an intact chunk a wrong number, so its root says where it
// belongs. Fills those of `chunks` that are empty. False if the segment has no such chunk.
bool place_chunk(std::span<const Digest> roots, const std::optional<Digest>& root, const Bytes& chunk,
                 std::span<Bytes> chunks);

// Each remnant is packed, as it is stored. Returns the entries.
std::optional<Bytes> mend_chunk(TreeShape shape, const Digest& root, std::span<const Remnant> remnants);

}  // namespace keelhold
