#include "history/journal_tree.hpp"

namespace keelhold {

void JournalTree::add(const Digest& root) {
  for (const ClosedPage& closed : open_.add(root)) learn(closed.node.id, closed.children);
}

void JournalTree::learn(NodeId page, std::span<const Digest> children) {
  MerkleTree tree;
  for (const Digest& child : children) tree.append(child);
  closed_[page] = std::move(tree);
}

const MerkleTree* JournalTree::page(NodeId id) const {
  const auto found = closed_.find(id);
  return found == closed_.end() ? nullptr : &found->second;
}

std::optional<Digest> JournalTree::subtree(unsigned height, u64 index) const {
  if (height < shape().segment_bits() || height >= 63) return std::nullopt;
  const unsigned above_segments = height - shape().segment_bits();
  if (index >= sealed() >> above_segments) return std::nullopt;
  const unsigned level = above_segments / shape().fan_bits();
  const unsigned inside = above_segments % shape().fan_bits();
  const NodeId id = shape().over(index << above_segments, level + 1);
  const MerkleTree* tree = id == shape().over(sealed(), level + 1) ? open_.page(level) : page(id);
  if (tree == nullptr) return std::nullopt;
  return tree->level(inside)[index % (shape().fan_out() >> inside)];
}

bool JournalTree::extend(Position position, MerklePath& path) const {
  const u64 size = sealed() << shape().segment_bits();
  if (position >= size) return false;
  // Of the highest whole subtree that has the entry.
  const auto peak = static_cast<unsigned>(std::bit_width(position ^ size) - 1);
  for (auto height = static_cast<unsigned>(path.size()); height < peak; ++height) {
    const auto sibling = subtree(height, (position >> height) ^ 1U);
    if (!sibling) return false;
    path.push_back(*sibling);
  }
  return true;
}

MerklePath JournalTree::path(NodeId node, const std::optional<Digest>& tail) const {
  MerklePath whole;
  const auto append = [&](const MerklePath& part) { whole.insert(whole.end(), part.begin(), part.end()); };
  for (; !open_.has(node); node = shape().parent(node))
    append(closed_.at(shape().parent(node)).path(shape().index_in_parent(node)));
  append(open_.path(node, tail));
  return whole;
}

std::optional<std::vector<Digest>> JournalTree::open_roots_at(SegmentNumber count) const {
  std::vector<Digest> roots;
  for (const NodeId node : OpenPages::ids(shape(), count)) {
    const auto root = root_of(node);
    if (!root) return std::nullopt;
    roots.push_back(*root);
  }
  return roots;
}

}  // namespace keelhold
