#pragma once

#include "ledger/open_pages.hpp"
#include "ledger/paged_table.hpp"
#include "protocol/journal_entry.hpp"

namespace keelhold {

struct SealedSegment {
  SegmentNumber number = 0;
  Digest root{};        // of the Merkle tree over its entries
  SharedBytes entries;  // their encodings, back to back
  // That tree, from whoever sealed the segment, so that it need not be hashed again.
  std::shared_ptr<const MerkleTree> tree;
  std::vector<ClosedPage> closed;  // the pages that it has filled, if it comes from a Journal
};

// digest_of() the entry that has this encoding.
Digest leaf_of(ByteView encoded_entry);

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

  // Seals the tail as soon as it is full.
  Position append(const JournalEntry& entry);
  // The same in two steps. Hashing waits for every earlier write to reach the cache, so it is much quicker
  // for a run of entries than between them. Until then, root() and tail_tree() must not be asked for.
  Position append_unhashed(const JournalEntry& entry);
  void hash_appended();

  u64 size() const { return tail_start() + tail_.size(); }
  // Of the Merkle tree over all entries.
  Digest root() const;

  const OpenPages& pages() const { return pages_; }
  SegmentNumber sealed() const { return pages_.sealed(); }

  // The tail's first position, the tree whose leaf k is at tail_start() + k, and its encodings back to back.
  // The last two are valid until the next append().
  Position tail_start() const { return sealed() * segment_entries_; }
  const MerkleTree& tail_tree() const { return tail_tree_; }
  ByteView tail_entries() const { return tail_entries_; }

  // For positions in the tail.
  JournalEntry entry(Position position) const { return tail_[position - tail_start()]; }

  // The segments sealed since the last call. From here on they are the caller's to keep.
  std::vector<SealedSegment> take_sealed() { return std::exchange(sealed_, {}); }

  std::size_t page_count() const { return roots_.page_count() + tail_.page_count(); }
  void share_into(Snapshot& snapshot);

 private:
  using Entries = PagedTable<JournalEntry, JournalEntry::encoded_bytes>;

  void copy_roots();
  void start_tail();
  void seal();

  u64 segment_entries_;
  OpenPages pages_;
  PagedTable<Digest> roots_;  // of those, for snapshots
  // The tail is held twice, in pages and in one piece, so that neither a snapshot nor sealing copies it.
  Entries tail_;
  Bytes tail_entries_;
  MerkleTree tail_tree_;
  std::vector<SealedSegment> sealed_;
};

}  // namespace keelhold
