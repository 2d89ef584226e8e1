#pragma once

#include "protocol/entry_format.hpp"
#include "protocol/history_messages.hpp"
#include "protocol/limits.hpp"

namespace keelhold::attack {

// For the slice that begins with the reply's first entry. A segment is asked for by its root, which the path
// of any of its entries gives.
inline std::optional<FetchChunks> slice_request(TreeShape shape, const LookedUp& reply) {
  if (reply.entries.empty()) return std::nullopt;
  FoundEntry first = reply.entries.front();
  if (entry_length(first.entry) != first.entry.size()) return std::nullopt;
  first.path.resize(shape.segment_bits());
  const u64 offset = first.position % shape.segment_entries();
  const auto root = merkle_root_from(entry_leaf(first.entry), offset, shape.segment_entries(), first.path);
  const u64 entries = std::min<u64>(limits::entries_per_slice, shape.segment_entries());
  return FetchChunks{reply.query, first.position / shape.segment_entries(), root.value_or(Digest{}),
                     static_cast<u32>(offset / shape.fan_out()), static_cast<u32>(entries / shape.fan_out())};
}

}  // namespace keelhold::attack
