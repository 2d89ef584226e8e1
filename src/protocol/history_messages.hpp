#pragma once

// Between replicas and vaults, and among vaults. All that is served is checked against hashes. Entries travel
// in their own encoding, whatever their format, so each store may compress them as it likes.

#include "protocol/checkpoint_messages.hpp"
#include "protocol/journal_entry.hpp"
#include "protocol/stream.hpp"
#include "protocol/tree_shape.hpp"

namespace keelhold {

// The segments [first, end).
struct SegmentRange {
  SegmentNumber first = 0;
  SegmentNumber end = 0;

  bool operator==(const SegmentRange&) const = default;
  bool contains(SegmentNumber number) const { return first <= number && number < end; }
};

struct VaultHoldings {
  // The sender has read these segments back from its store, with the pages that they close, and the store's
  // writer has confirmed a later sync. One range begins where a quorum of replicas call the journal safe,
  // and the other where f + 1 do.
  SegmentRange confirmed;
  SegmentRange also_confirmed;
  SegmentRange offered;  // worth asking for; it may have gaps and damage

  bool operator==(const VaultHoldings&) const = default;
};

// From a replica that has live state.
struct ArchiveHoldings {
  SegmentNumber sealed = 0;
  SegmentRange offered;
  SegmentNumber safe_below = 0;

  bool operator==(const ArchiveHoldings&) const = default;
};

// A vault asks a replica for a JournalTop.
struct FetchTop {};

// The top of the journal's tree. It proves itself: the roots must add up to the header's.
struct JournalTop {
  AttestedHeader attested;
  std::vector<Digest> open_roots;   // see OpenPages::roots()
  std::optional<Digest> tail_root;  // of the entries that are in no segment yet
};

// Why a source sends less than it was asked for.
enum class Shortfall : u8 {
  not_now,  // it is busy, or a read failed
  lacking,  // it has looked, and has no intact copy
};
constexpr Shortfall highest(Shortfall /*shortfall*/) {
  return Shortfall::lacking;
}

// Asks for the roots of a segment's chunks, or of a page's children.
struct FetchRoots {
  u64 query = 0;
  NodeId node;
  Digest root{};
};

struct Roots {
  static constexpr std::size_t max_remnants = 8;

  u64 query = 0;
  std::vector<Digest> roots;  // all or none
  Shortfall shortfall = Shortfall::not_now;
  // With none: the lists that the sender has, which do not add up. See history/remnants.hpp.
  std::vector<Bytes> remnants;
};

struct FetchChunks {
  u64 query = 0;
  SegmentNumber segment = 0;
  Digest root{};
  u32 first = 0;
  u32 count = 0;
};

// A damaged chunk, packed as it is stored.
struct ChunkRemnant {
  u32 chunk = 0;
  Bytes packed;
};

// From `first` on. It stops at limits::entries_per_chunks_reply, or at limits::chunks_reply_bytes.
struct Chunks {
  u64 query = 0;
  u32 first = 0;
  std::vector<Bytes> chunks;  // each has its entries back to back, or is empty
  Shortfall shortfall = Shortfall::not_now;
  std::vector<ChunkRemnant> remnants;  // of the empty ones
};

// The entry at `start`, then up to `count` - 1 older ones of the account's statement.
struct ChainFrom {
  AccountId account = 0;
  Position start = 0;
  u32 count = 0;
};

// The entry that decides an id of a book, or that has a number in a member's feed. Then up to `count` - 1 of
// the stream's next.
struct NumberIn {
  Stream stream;
  u64 number = 0;
  u32 count = 1;
};

// Up to `count` consecutive entries.
struct EntriesAt {
  Position start = 0;
  u32 count = 0;
};

using Sought = std::variant<ChainFrom, NumberIn, EntriesAt>;

struct LookUp {
  u64 query = 0;
  Sought sought;
  InstitutionId payer = 0;  // who asked. The sender's share of a vault is divided equally among those.
};

// The path ends at the root of the entry's segment, or of any page above it.
struct FoundEntry {
  Position position = 0;
  Bytes entry;
  MerklePath path;
};

// It may stop short, or be empty.
struct LookedUp {
  u64 query = 0;
  std::vector<FoundEntry> entries;
};

using HistoryMessage = std::variant<VaultHoldings, ArchiveHoldings, FetchTop, JournalTop, FetchRoots, Roots,
                                    FetchChunks, Chunks, LookUp, LookedUp, AboutCheckpoint>;

}  // namespace keelhold
