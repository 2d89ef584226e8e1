#include "protocol/joint_proof.hpp"

namespace keelhold {
namespace {

u64 middle_of(u64 begin, u64 end) {
  return begin + std::bit_floor(end - begin - 1);
}

void add_roots(std::span<const u64> indexes, u64 begin, u64 end, const SubtreeRoot& root_of,
               JointProof& proof) {
  if (indexes.empty()) {
    proof.push_back(root_of(begin, end));
  } else if (end - begin > 1) {
    const u64 middle = middle_of(begin, end);
    const auto right = std::ranges::lower_bound(indexes, middle);
    add_roots({indexes.begin(), right}, begin, middle, root_of, proof);
    add_roots({right, indexes.end()}, middle, end, root_of, proof);
  }
}

std::optional<Digest> root_over(std::span<const PlacedLeaf> leaves, u64 begin, u64 end,
                                std::span<const Digest>& unused) {
  if (leaves.empty()) {
    if (unused.empty()) return std::nullopt;
    return std::exchange(unused, unused.subspan(1)).front();
  }
  if (end - begin == 1) return leaves.front().leaf;
  const u64 middle = middle_of(begin, end);
  const auto split = std::ranges::lower_bound(leaves, middle, {}, &PlacedLeaf::index);
  const auto left = root_over({leaves.begin(), split}, begin, middle, unused);
  const auto right = left ? root_over({split, leaves.end()}, middle, end, unused) : std::nullopt;
  if (!right) return std::nullopt;
  return merkle_parent(*left, *right);
}

}  // namespace

JointProof joint_proof(std::span<const u64> indexes, u64 tree_size, const SubtreeRoot& root_of) {
  KEELHOLD_ASSERT(!indexes.empty() && indexes.back() < tree_size);
  JointProof proof;
  add_roots(indexes, 0, tree_size, root_of, proof);
  return proof;
}

std::optional<Digest> joint_root(std::span<const PlacedLeaf> leaves, u64 tree_size, const JointProof& proof) {
  if (leaves.empty() || leaves.back().index >= tree_size) return std::nullopt;
  if (std::ranges::adjacent_find(leaves, std::greater_equal{}, &PlacedLeaf::index) != leaves.end()) {
    return std::nullopt;
  }
  std::span<const Digest> unused = proof;
  const auto root = root_over(leaves, 0, tree_size, unused);
  return unused.empty() ? root : std::nullopt;
}

}  // namespace keelhold
