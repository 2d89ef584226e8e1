#pragma once

// Between replicas and vaults, and among vaults. All that a vault serves is checked against hashes.

#include "protocol/journal_entry.hpp"
#include "protocol/stream.hpp"

namespace keelhold {

// The segments [first, end) that one shard keeps.
struct SegmentRange {
  SegmentNumber first = 0;
  SegmentNumber end = 0;

  bool operator==(const SegmentRange&) const = default;
  bool contains(SegmentNumber number) const { return first <= number && number < end; }
};

// Every segment of the range below `held_below` is verified and synced on the sender's disk.
struct VaultStanding {
  SegmentRange range;
  SegmentNumber held_below = 0;
  SegmentRange offered;  // worth asking for; it may have gaps, and files that are unchecked or damaged
  // Verified and synced too. With this, a gap in what is already safe does not keep later segments unsafe.
  SegmentRange also_held;

  bool operator==(const VaultStanding&) const = default;
};

// From a replica that has live state.
struct ArchiveStanding {
  SegmentNumber sealed = 0;
  SegmentRange offered;
  SegmentNumber safe_below = 0;

  bool operator==(const ArchiveStanding&) const = default;
};

// Asks a replica for part of the agreed list of segment roots.
struct FetchRoots {
  SegmentRange range;
};

// It may stop short. A vault believes a root once f + 1 seats have sent it.
struct Roots {
  SegmentNumber first = 0;
  std::vector<Digest> roots;
};

// A segment travels as slices of limits::entries_per_slice entries, or as one if it is smaller.
struct FetchSlice {
  u64 query = 0;
  SegmentNumber segment = 0;
  u32 index = 0;
  bool as_is = false;  // even from a damaged file, for a repair
};

struct Slice {
  u64 query = 0;
  u32 index = 0;
  SharedBytes entries;  // empty means "not from here, not now"
  MerklePath path;      // from the root of these entries to the segment's
  Bytes checksums;      // instead of the path, if asked for as it is: those stored for these entries
};

// The entry at `start`, then up to `count` - 1 older ones of the account's statement.
struct ChainFrom {
  AccountId account = 0;
  Position start = 0;
  u32 count = 0;
};

struct VerdictOn {
  GatewayId gateway = 0;
  TransferId id = 0;
};

// The entry that decides an id of a book, or that has a number in a member's feed.
struct NumberIn {
  Stream stream;
  u64 number = 0;
};

// The path ends at the root of the entry's segment, or of any page above it.
struct FoundEntry {
  Position position = 0;
  Bytes entry;
  MerklePath path;
};

using Sought = std::variant<ChainFrom, VerdictOn>;

struct LookUp {
  u64 query = 0;
  Sought sought;
  InstitutionId payer = 0;  // who asked. The sender's share of a vault is divided equally among those.
};

// Each path ends at the root of the entry's own segment. It may stop short, or be empty.
struct LookedUp {
  u64 query = 0;
  std::vector<ProvenEntry> entries;
};

using HistoryMessage =
    std::variant<VaultStanding, ArchiveStanding, FetchRoots, Roots, FetchSlice, Slice, LookUp, LookedUp>;

}  // namespace keelhold
