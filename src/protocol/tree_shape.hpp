#pragma once

// The journal's one Merkle tree, cut into layers. A chunk is a run of entries, a segment a run of chunks, and
// a page a run of segments or of lower pages. By default each is 256 of the layer below.

#include "protocol/genesis.hpp"

namespace keelhold {

// A segment (level 0) or a page. Each level is numbered from 0.
struct NodeId {
  u8 level = 0;
  u64 number = 0;

  auto operator<=>(const NodeId&) const = default;
};

// "segment 7", or "page 2-7".
inline std::string to_string(NodeId node) {
  if (node.level == 0) return fmt::format("segment {}", node.number);
  return fmt::format("page {}-{}", node.level, node.number);
}

// Follows from the genesis file, and is part of the format of checkpoints and stores.
class TreeShape {
 public:
  // Small segments have small chunks and pages, so that a short journal has every layer too.
  explicit constexpr TreeShape(unsigned segment_bits)
      : segment_bits_(segment_bits), fan_bits_(std::min(8U, segment_bits / 2)) {}
  explicit TreeShape(const Cluster& cluster) : TreeShape(cluster.genesis().segment_bits) {}

  unsigned segment_bits() const { return segment_bits_; }
  unsigned fan_bits() const { return fan_bits_; }
  u64 segment_entries() const { return u64{1} << segment_bits_; }
  // The entries of a chunk, and the children of a page.
  u64 fan_out() const { return u64{1} << fan_bits_; }
  u64 chunks() const { return segment_entries() >> fan_bits_; }
  u64 children(unsigned level) const { return level == 0 ? chunks() : fan_out(); }

  // A node of this level is over 2^height entries.
  unsigned height(unsigned level) const { return segment_bits_ + level * fan_bits_; }
  // Whether its positions fit 63 bits. The functions below take only such nodes.
  bool is_valid(NodeId node) const {
    return height(node.level) < 63 && (node.number >> (63 - height(node.level))) == 0;
  }

  SegmentNumber first_segment(NodeId node) const { return node.number << (node.level * fan_bits_); }
  SegmentNumber end_segment(NodeId node) const { return (node.number + 1) << (node.level * fan_bits_); }
  NodeId over(SegmentNumber segment, unsigned level) const {
    return {static_cast<u8>(level), segment >> (level * fan_bits_)};
  }
  bool contains(NodeId outer, NodeId inner) const {
    return inner.level <= outer.level && over(first_segment(inner), outer.level) == outer;
  }
  NodeId parent(NodeId node) const { return {static_cast<u8>(node.level + 1), node.number >> fan_bits_}; }
  NodeId child(NodeId page, u64 index) const {
    return {static_cast<u8>(page.level - 1), (page.number << fan_bits_) + index};
  }
  u64 index_in_parent(NodeId node) const { return node.number % fan_out(); }

 private:
  unsigned segment_bits_;
  unsigned fan_bits_;
};

}  // namespace keelhold
