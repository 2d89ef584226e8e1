#pragma once

#include <map>

#include "ledger/open_pages.hpp"

namespace keelhold {

// What one process knows of the tree over the sealed segments: the open pages, and the few closed ones that
// it has a use for. All of it is true.
class JournalTree {
 public:
  explicit JournalTree(TreeShape shape) : open_(shape) {}

  const TreeShape& shape() const { return open_.shape(); }
  const OpenPages& open() const { return open_; }
  SegmentNumber sealed() const { return open_.sealed(); }

  void advance_to(OpenPages later) { open_ = std::move(later); }
  // Takes the next segment's root, and keeps the pages that it closes.
  void add(const Digest& root);
  // The children must add up to the page's true root.
  void learn(NodeId page, std::span<const Digest> children);
  // Null unless that closed page is known.
  const MerkleTree* page(NodeId id) const;
  template <class Predicate>
  void forget_pages_if(Predicate is_needless) {
    std::erase_if(closed_, [&](const auto& one) { return is_needless(one.first); });
  }

  // The root of the `index`th whole run of 2^height entries, if that is a segment or more, and is known.
  std::optional<Digest> subtree(unsigned height, u64 index) const;
  std::optional<Digest> root_of(NodeId node) const {
    return subtree(shape().height(node.level), node.number);
  }

  // Takes a path from an entry to its segment's root, or beyond, and adds whole siblings while it knows them.
  // Those never change. True if the path then has every whole sibling that is sealed.
  bool extend(Position position, MerklePath& path) const;
  // From a node to the journal's root. All pages above it must be known.
  MerklePath path(NodeId node, const std::optional<Digest>& tail) const;
  // What OpenPages::roots() gave when so many segments were sealed.
  std::optional<std::vector<Digest>> open_roots_at(SegmentNumber count) const;

 private:
  OpenPages open_;
  std::map<NodeId, MerkleTree> closed_;
};

}  // namespace keelhold
