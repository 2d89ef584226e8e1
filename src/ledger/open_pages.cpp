#include "ledger/open_pages.hpp"

namespace keelhold {

// Each level holds one digit of the number of segments.
u64 OpenPages::root_count(TreeShape shape, SegmentNumber sealed) {
  u64 count = 0;
  for (; sealed > 0; sealed >>= shape.fan_bits()) count += sealed % shape.fan_out();
  return count;
}

std::optional<OpenPages> OpenPages::restore(TreeShape shape, SegmentNumber sealed,
                                            std::span<const Digest> roots) {
  if (!shape.is_valid({0, sealed}) || roots.size() != root_count(shape, sealed)) return std::nullopt;
  OpenPages pages(shape);
  pages.sealed_ = sealed;
  for (u64 digits = sealed; digits > 0; digits >>= shape.fan_bits()) {
    const std::size_t count = digits % shape.fan_out();
    MerkleTree& page = pages.levels_.emplace_back();
    for (const Digest& root : roots.last(count)) page.append(root);
    roots = roots.first(roots.size() - count);
  }
  return pages;
}

std::vector<ClosedPage> OpenPages::add(const Digest& root) {
  std::vector<ClosedPage> closed;
  for (unsigned level = 0;; ++level) {
    if (level == levels_.size()) levels_.emplace_back();
    MerkleTree& page = levels_[level];
    page.append(closed.empty() ? root : closed.back().node.root);
    if (page.size() < shape_.fan_out()) break;
    closed.push_back({{shape_.over(sealed_, level + 1), page.root()}, page.level(0)});
    page = {};
  }
  ++sealed_;
  return closed;
}

std::vector<NodeId> OpenPages::ids(TreeShape shape, SegmentNumber sealed) {
  std::vector<NodeId> all;
  for (NodeId end{0, sealed}; end.number > 0; end = shape.parent(end)) {
    for (u64 back = 1; back <= shape.index_in_parent(end); ++back)
      all.push_back({end.level, end.number - back});
  }
  std::ranges::reverse(all);
  return all;
}

std::vector<TreeNode> OpenPages::nodes() const {
  std::vector<TreeNode> all;
  for (const NodeId id : ids(shape_, sealed_))
    all.push_back({id, levels_[id.level].leaf(shape_.index_in_parent(id))});
  return all;
}

std::vector<Digest> OpenPages::roots() const {
  std::vector<Digest> all;
  for (const TreeNode& node : nodes()) all.push_back(node.root);
  return all;
}

bool OpenPages::has(NodeId node) const {
  return node.level < levels_.size() && shape_.parent(node) == shape_.over(sealed_, node.level + 1U) &&
         shape_.index_in_parent(node) < levels_[node.level].size();
}

std::optional<Digest> OpenPages::rest_after(std::size_t level, std::optional<Digest> tail) const {
  for (const MerkleTree& page : std::span(levels_).first(level)) {
    if (page.size() > 0) tail = page.root(page.size(), tail);
  }
  return tail;
}

Digest OpenPages::root(const std::optional<Digest>& tail) const {
  return rest_after(levels_.size(), tail).value_or(Digest{});
}

MerklePath OpenPages::path(NodeId node, const std::optional<Digest>& tail) const {
  KEELHOLD_ASSERT(has(node));
  const MerkleTree& own = levels_[node.level];
  MerklePath path = own.path(shape_.index_in_parent(node), own.size(), rest_after(node.level, tail));
  // In each higher page the node lies under the last leaf, whose own value is no part of its path.
  for (const MerkleTree& page : std::span(levels_).subspan(node.level + 1U)) {
    const MerklePath above = page.path(page.size(), page.size(), Digest{});
    path.insert(path.end(), above.begin(), above.end());
  }
  return path;
}

}  // namespace keelhold
