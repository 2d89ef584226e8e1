#pragma once

// One Merkle proof for any number of leaves: the roots of the largest subtrees that hold none of them, from
// left to right. Leaves that are near each other share most of it.

#include <functional>

#include "base/merkle.hpp"

namespace keelhold {

using JointProof = std::vector<Digest>;

struct PlacedLeaf {
  u64 index = 0;
  Digest leaf{};
};

// The root of the subtree over the leaves [begin, end).
using SubtreeRoot = std::function<Digest(u64 begin, u64 end)>;

// There is at least one index. They rise, and are below `tree_size`.
JointProof joint_proof(std::span<const u64> indexes, u64 tree_size, const SubtreeRoot& root_of);

// The root that the proof leads to, or nothing if it cannot be one for these leaves, of which there must be
// at least one, with rising indexes. All of it is untrusted.
std::optional<Digest> joint_root(std::span<const PlacedLeaf> leaves, u64 tree_size, const JointProof& proof);

}  // namespace keelhold
