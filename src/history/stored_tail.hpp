#pragma once

// The journal's tail is the entries that are in no segment yet. A store gets it in parts, each of which
// begins where an earlier one ends, or with the segment. A part is a `piece` of level 1, since the agents of
// earlier releases write no new kind, and its number is its end. See journal/storing-the-journals-tail.md.

#include "history/store.hpp"

namespace keelhold {

inline constexpr u8 tail_level = 1;

// Entries are counted from the journal's start, without leaps.
struct TailPart {
  Digest cluster{};
  u64 first = 0;
  u64 end = 0;
  Digest journal_root{};  // at `end`
  Bytes entries;

  bool operator==(const TailPart&) const = default;
};

WriteResult store_tail_part(const TailPart& part, StoreWriter& writer, StoreReader& reader);

// The store is untrusted. These block, and fail if it cannot be read.

// Of those that end in (after, through], the furthest that is intact and wanted.
Expected<std::optional<TailPart>> last_tail_part(StoreReader& store, u64 after, u64 through,
                                                 const std::function<bool(const TailPart&)>& is_wanted);

// How many entries the parts show that cluster to have had, in any segment, and at least `after`. A damaged
// part counts by its name: it appeared whole, and nothing shows it to be another cluster's.
Expected<u64> tail_reach(const Cluster& cluster, std::span<StoreReader* const> stores, u64 after);

struct StoredTail {
  TailPart joined;
  u64 furthest = 0;  // tail_reach(), which is beyond joined.end if a part or a segment is missing or damaged
};

// What that cluster has stored from entry `first` on, in the same segment. It also fails if two parts differ
// on an entry, since nothing in a store shows which is true.
Expected<StoredTail> stored_tail(const Cluster& cluster, std::span<StoreReader* const> stores, u64 first);

}  // namespace keelhold
