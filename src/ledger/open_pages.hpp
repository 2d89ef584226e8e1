#pragma once

#include "base/merkle.hpp"
#include "protocol/tree_shape.hpp"

namespace keelhold {

struct TreeNode {
  NodeId id;
  Digest root{};
};

// A whole page, which has left the live state.
struct ClosedPage {
  TreeNode node;
  std::vector<Digest> children;
};

// The top of the tree over the sealed segments: at each level, the roots of the nodes whose page is not full
// yet. It grows with the logarithm of the journal, and gives the same root as a list of all segments would.
class OpenPages {
 public:
  explicit OpenPages(TreeShape shape) : shape_(shape) {}
  // Both numbers are untrusted.
  static std::optional<OpenPages> restore(TreeShape shape, SegmentNumber sealed,
                                          std::span<const Digest> roots);
  static u64 root_count(TreeShape shape, SegmentNumber sealed);
  // Of nodes(), when so many segments are sealed.
  static std::vector<NodeId> ids(TreeShape shape, SegmentNumber sealed);

  // Takes the next segment's root. Returns the pages that this closes, the lowest first.
  std::vector<ClosedPage> add(const Digest& root);

  const TreeShape& shape() const { return shape_; }
  SegmentNumber sealed() const { return sealed_; }
  // They cover all sealed segments, the oldest first.
  std::vector<TreeNode> nodes() const;
  std::vector<Digest> roots() const;

  // The open page whose leaves are nodes of this level. Null above the highest.
  const MerkleTree* page(unsigned level) const { return level < levels_.size() ? &levels_[level] : nullptr; }
  // Whether the node is one of nodes().
  bool has(NodeId node) const;

  // Of the whole journal. `tail` is the root of the entries that are in no segment, if there are any.
  Digest root(const std::optional<Digest>& tail) const;
  // From one of nodes() to that root.
  MerklePath path(NodeId node, const std::optional<Digest>& tail) const;

 private:
  // The root of all that follows the nodes of this level.
  std::optional<Digest> rest_after(std::size_t level, std::optional<Digest> tail) const;

  TreeShape shape_;
  SegmentNumber sealed_ = 0;
  std::vector<MerkleTree> levels_;
};

}  // namespace keelhold
