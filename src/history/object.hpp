#pragma once

// The format of a stored object. With n children (a segment's are its chunks):
//
//   header   a magic word with the format's version; kind, level and number; the bytes of all entries below;
//            the n children's roots. A page's object ends here
//            where each part ends (4 bytes each); the first row of each block (13 bytes each)
//   chunks   n parts, in a segment only
//   rows     n blocks of sorted rows, all of about one size
//   summary  the same rows without their children, which makes them few. Unless all entries are of
//            format 1, a last row without numbers says how many more bytes they have
//
// Each part is packed by itself, with a checksum. The header needs none: its roots must add up to the root
// in the object's name, its size must be the summary's, and all else in it can be derived again.

#include "base/merkle.hpp"
#include "history/rows.hpp"
#include "history/store.hpp"

namespace keelhold {

// All that a node's parent needs to know of it.
struct RowSummary {
  std::vector<IndexRow> rows;
  u64 entry_bytes = 0;

  bool operator==(const RowSummary&) const = default;
};

// An object before it is packed.
struct ObjectContents {
  ObjectId id;
  std::vector<Digest> roots;
  std::vector<ByteView> entries;  // a segment's
  std::vector<IndexRow> rows;
  u64 entry_bytes = 0;

  RowSummary summary() const { return {summarize(rows), entry_bytes}; }
};

// Has the root and the children's, but no rows yet: only the entries' lengths have been parsed. Nothing
// unless those are a segment's. `entries` is untrusted, and outlives the result. With their tree, nothing is
// hashed.
std::optional<ObjectContents> segment_contents(TreeShape shape, SegmentNumber number, ByteView entries,
                                               const MerkleTree* tree = nullptr);
void derive_rows(TreeShape shape, ObjectContents& segment);

ObjectContents page_contents(NodeId node, std::vector<Digest> children);
// Makes an index of it.
void derive_rows(ObjectContents& page, std::span<const RowSummary> children);

Bytes encode_object(TreeShape shape, const ObjectContents& contents);

u64 max_packed_chunk_bytes(TreeShape shape);
// The entries, back to back. Nothing if it is damaged.
std::optional<Bytes> unpack_chunk(TreeShape shape, ByteView packed);

// What a damaged copy has. Nothing is checked, and zeros stand for what could not be read.
struct ObjectRemains {
  std::vector<Digest> roots;
  std::vector<Bytes> packed_chunks;  // of a segment; each is empty if it was not found
};

// Reads one copy. All of it is untrusted. A failure is damage, unless it is_unreadable().
class ObjectReader {
 public:
  // One read. The store outlives the reader.
  static Expected<ObjectReader> open(StoreReader& store, TreeShape shape, const StoredCopy& copy);
  // Reads around bad sectors, and finds chunks whose place the header has lost. It reads all of a segment.
  static ObjectRemains salvage(StoreReader& store, TreeShape shape, const StoredCopy& copy);

  const StoredCopy& copy() const { return copy_; }
  // Over the children's roots. Null unless they add up to the object's. Its chunks may be intact all the
  // same.
  const MerkleTree* tree() const { return has_right_roots_ ? &tree_ : nullptr; }

  // One read, unless that fails. Each has its entries back to back, and is not compared with its root.
  std::vector<Expected<Bytes>> chunks(u64 first, u64 count) const;
  // One read each.
  Expected<RowSummary> summary() const;
  Expected<u64> child_with(Stream stream, u64 number) const;

  // Fails unless the header, the rows and the summary are those of `contents`.
  Expected<> compare(const ObjectContents& contents) const;

 private:
  ObjectReader(StoreReader& store, TreeShape shape, StoredCopy copy)
      : store_(&store), shape_(shape), copy_(std::move(copy)) {}

  static ObjectReader with_header(StoreReader& store, TreeShape shape, const StoredCopy& copy,
                                  ByteView header);
  Expected<std::vector<Bytes>> read_parts(u64 first, u64 count) const;
  Expected<std::vector<IndexRow>> rows_in(ByteView part) const;
  u64 first_block() const { return ends_.size() - 2 - fences_.size(); }

  StoreReader* store_;
  TreeShape shape_;
  StoredCopy copy_;
  bool has_right_label_ = false;
  bool has_right_roots_ = false;
  u64 entry_bytes_ = 0;
  MerkleTree tree_;
  std::vector<u32> ends_;  // the header's, then each part's
  std::vector<std::pair<Stream, u64>> fences_;
};

}  // namespace keelhold
