#pragma once

#include "protocol/journal_entry.hpp"

namespace keelhold {

struct SealedSegment {
  SegmentNumber number = 0;
  Digest root{};        // of the Merkle tree over its entries
  SharedBytes entries;  // their encodings, back to back
};

// The live part of the journal: the roots of the sealed segments, and the unsealed end.
class Journal {
 public:
  u64 size() const;
  Digest root() const;

  // Leaf k is the root of sealed segment k.
  const MerkleTree& segment_roots() const;

  // For positions in the unsealed end.
  JournalEntry entry(Position position) const;

  // The segments sealed since the last call. From here on they are the caller's to keep.
  std::vector<SealedSegment> take_sealed();
};

}  // namespace keelhold
