#pragma once

#include "ledger/open_pages.hpp"
#include "ledger/paged_table.hpp"
#include "protocol/entry_format.hpp"
#include "protocol/journal_entry.hpp"

namespace keelhold {

struct SealedSegment {
  SegmentNumber number = 0;
  Digest root{};        // of the Merkle tree over its entries
  SharedBytes entries;  // their encodings, back to back
  // That tree, from whoever sealed the segment, so that it need not be hashed again.
  std::shared_ptr<const MerkleTree> tree;
  std::vector<ClosedPage> closed;  // the pages that it has filled, if it comes from a Journal
  std::vector<u32> offsets;        // likewise: where each entry starts, and where the last ends
};

// What a journal once was.
struct EarlierJournal {
  u64 size = 0;
  Digest root{};
  std::vector<TreeNode> sealed;  // any of the nodes over its sealed segments
};

// The tree over whole entries' encodings, back to back.
MerkleTree tree_of(ByteView encoded_entries);

// The live part of the journal: the open pages of roots, and the unsealed end, or tail.
class Journal {
 public:
  explicit Journal(u64 segment_entries);
  // A journal that ends with the last of these pages' segments.
  explicit Journal(OpenPages pages);
  // Of `size` entries. Takes its pages from the front of `unread`. Both are untrusted.
  static Expected<Journal> restore(u64 segment_entries, u64 size, UnreadPages& unread);

  // Whole entries of either format, back to back. Seals the tail whenever it is full.
  void append(ByteView entries);

  u64 size() const { return tail_start() + tail_tree_.size(); }
  // Of the Merkle tree over all entries.
  Digest root() const;
  // It cannot have grown from `earlier`. False proves nothing, since only the tail and the open pages are
  // here to compare.
  bool contradicts(const EarlierJournal& earlier) const;

  const OpenPages& pages() const { return pages_; }
  SegmentNumber sealed() const { return pages_.sealed(); }

  // The tail's first position, the tree whose leaf k is at tail_start() + k, and its encodings back to back.
  // The last two are valid until the next append().
  Position tail_start() const { return sealed() * segment_entries_; }
  const MerkleTree& tail_tree() const { return tail_tree_; }
  ByteView tail_entries() const { return tail_entries_; }

  // For positions in the tail. Valid until the next append().
  ByteView entry(Position position) const;

  // The segments sealed since the last call. From here on they are the caller's to keep.
  std::vector<SealedSegment> take_sealed() { return std::exchange(sealed_, {}); }

  void share_into(Snapshot& snapshot);

 private:
  void copy_roots();
  void start_tail();
  void fill_pages();
  void seal();

  u64 segment_entries_;
  OpenPages pages_;
  PagedTable<Digest> roots_;  // of those, for snapshots
  // Copies of the tail, as far as a snapshot has needed them. Under load most tails meet none.
  std::vector<SharedBytes> full_pages_;
  Bytes tail_entries_;
  std::vector<u32> offsets_;  // where each entry of the tail starts, and where the last ends
  MerkleTree tail_tree_;
  std::vector<SealedSegment> sealed_;
};

}  // namespace keelhold
