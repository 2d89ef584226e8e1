#include "base/merkle.hpp"

#include <bit>

namespace keelhold {

Digest merkle_parent(const Digest& left, const Digest& right) {
  static constexpr std::array<u8, 1> node_tag{1};
  return sha256({node_tag, left, right});
}

void MerkleTree::append(const Digest& leaf) {
  Digest node = leaf;
  for (std::size_t level = 0;; ++level) {
    if (level == levels_.size()) levels_.emplace_back();
    auto& nodes = levels_[level];
    nodes.push_back(node);
    if (nodes.size() % 2 == 1) return;
    node = merkle_parent(nodes[nodes.size() - 2], nodes.back());
  }
}

void MerkleTree::reserve(u64 leaves) {
  levels_.resize(std::max<std::size_t>(levels_.size(), std::bit_width(leaves)));
  for (std::size_t level = 0; level < levels_.size(); ++level) levels_[level].reserve(leaves >> level);
}

Digest MerkleTree::subtree(u64 begin, u64 end, u64 count, const std::optional<Digest>& last) const {
  const u64 width = end - begin;
  if (last && begin == count) return *last;
  if (end <= count && std::has_single_bit(width)) {
    const auto level = static_cast<std::size_t>(std::countr_zero(width));
    return levels_[level][begin >> level];
  }
  const u64 middle = begin + std::bit_floor(width - 1);
  return merkle_parent(subtree(begin, middle, count, last), subtree(middle, end, count, last));
}

Digest MerkleTree::root(u64 count, const std::optional<Digest>& last) const {
  KEELHOLD_ASSERT(count <= size());
  const u64 total = count + (last ? 1 : 0);
  return total == 0 ? Digest{} : subtree(0, total, count, last);
}

MerklePath MerkleTree::path(u64 index, u64 count, const std::optional<Digest>& last) const {
  u64 begin = 0;
  u64 end = count + (last ? 1 : 0);
  KEELHOLD_ASSERT(count <= size() && index < end);
  MerklePath siblings;
  siblings.reserve(std::bit_width(end));
  while (end - begin > 1) {
    const u64 middle = begin + std::bit_floor(end - begin - 1);
    if (index < middle) {
      siblings.push_back(subtree(middle, end, count, last));
      end = middle;
    } else {
      siblings.push_back(subtree(begin, middle, count, last));
      begin = middle;
    }
  }
  std::reverse(siblings.begin(), siblings.end());
  return siblings;
}

MerklePaths::MerklePaths(const MerkleTree& tree) : tree_(tree) {
  std::optional<Digest> rest;
  for (std::size_t level = 0; (tree.size() >> level) > 0; ++level) {
    edge_.push_back(rest);
    const std::vector<Digest>& nodes = tree.level(level);
    if (nodes.size() % 2 == 1) rest = rest ? merkle_parent(nodes.back(), *rest) : nodes.back();
  }
}

MerklePath MerklePaths::of(u64 index) const {
  KEELHOLD_ASSERT(index < tree_.size());
  MerklePath siblings;
  siblings.reserve(edge_.size());
  for (std::size_t level = 0; level < edge_.size(); ++level) {
    const std::vector<Digest>& nodes = tree_.level(level);
    const u64 sibling = (index >> level) ^ 1U;
    if (sibling < nodes.size()) siblings.push_back(nodes[sibling]);
    if (sibling == nodes.size() && edge_[level]) siblings.push_back(*edge_[level]);
  }
  return siblings;
}

std::optional<Digest> merkle_root_from(const Digest& leaf, u64 index, u64 count, const MerklePath& path) {
  if (index >= count) return std::nullopt;
  Digest node = leaf;
  std::size_t used = 0;
  for (u64 last = count - 1; last > 0; index /= 2, last /= 2) {
    if (index == last && index % 2 == 0) continue;  // no sibling on this level
    if (used == path.size()) return std::nullopt;
    const Digest& sibling = path[used++];
    node = index % 2 == 1 ? merkle_parent(sibling, node) : merkle_parent(node, sibling);
  }
  if (used != path.size()) return std::nullopt;
  return node;
}

}  // namespace keelhold
