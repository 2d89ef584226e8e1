#pragma once

// A sealed segment on disk. The file starts with the entries, exactly as they were hashed. All the rest is
// derived from them, so it needs no version: a check derives it again.
//
//   entries   2^segment_bits encodings, back to back
//   checksums the first bytes of each entry's hash, which show a repair what is intact in a damaged file
//   tiers     the root of every 32 entries, then of every 32 of those roots, and so on
//   order     the entries' offsets, sorted by (gateway, id)
//   fences    the (gateway, id) of every 128th in that order

#include "base/files.hpp"
#include "ledger/journal.hpp"
#include "protocol/history_messages.hpp"

namespace keelhold {

inline constexpr u64 entry_checksum_bytes = 4;

std::string segment_name(SegmentNumber number);
std::optional<SegmentNumber> segment_number(std::string_view name);

// Where everything is in a segment's file.
struct SegmentLayout {
  explicit SegmentLayout(const Cluster& cluster);

  struct Tier {
    u64 at = 0;
    u64 nodes = 0;
  };

  u64 slices() const { return entries / slice_entries; }
  u64 entry_bytes() const { return entries * JournalEntry::encoded_bytes; }
  u64 slice_bytes() const { return slice_entries * JournalEntry::encoded_bytes; }

  u64 entries = 0;
  u64 slice_entries = 0;
  std::vector<Tier> tiers;
  u64 offset_bytes = 0;
  u64 order_at = 0;
  u64 fences_at = 0;
  u64 file_bytes = 0;
};

// The lowest and highest id of one gateway that a segment decides.
struct IdSpan {
  GatewayId gateway = 0;
  TransferId lowest = 0;
  TransferId highest = 0;
};

// A segment's file, before it is written.
struct SegmentImage {
  SharedBytes entries;
  Bytes derived;
  Digest root{};
  std::vector<IdSpan> spans;  // by gateway
};

// `entries` has the layout's size, and is otherwise untrusted: compare the root.
SegmentImage derive_segment(const SegmentLayout& layout, SharedBytes entries);
// Hashes nothing if the segment comes with its tree.
SegmentImage derive_segment(const SegmentLayout& layout, const SealedSegment& segment);

// What derive_segment() would find, for a small part of its cost.
std::vector<IdSpan> id_spans_of(ByteView entries);

// After a power cut the file is whole, or as it was before.
Expected<> write_segment(Files& files, SegmentNumber number, const SegmentImage& image);

// Derives and writes a segment, and fails if its root is wrong. Several threads may call it at once, for
// different segments. To write one segment to many directories, derive it once and use the form above.
Expected<> write_segment(const Cluster& cluster, Files& files, const SealedSegment& segment);

std::vector<Digest> leaves_of(ByteView entries);
// The root of the tree over a power-of-two run of encoded entries.
Digest root_of_entries(ByteView entries);

// Answers from one segment with a few small reads. The bytes are untrusted, so an answer is right only if
// its path leads to the agreed root.
class SegmentReader {
 public:
  SegmentReader(const SegmentLayout& layout, SegmentNumber number, std::shared_ptr<File> file);
  SegmentReader(const SegmentLayout& layout, SegmentNumber number, std::shared_ptr<const SegmentImage> image);

  // The path ends at the segment's root.
  Expected<ProvenEntry> prove(u64 offset) const;
  // The offset of the entry that decides the id, if this segment has it.
  Expected<std::optional<u64>> find(const VerdictOn& wanted) const;
  Expected<Slice> slice(u32 index) const;
  // With its checksums, and with zeros for whatever cannot be read.
  Slice slice_as_is(u32 index) const;

 private:
  Expected<Bytes> read(u64 at, u64 size) const;
  Bytes read_what_is_left(u64 at, u64 size) const;
  Expected<JournalEntry> entry(u64 offset) const;

  const SegmentLayout& layout_;
  SegmentNumber number_;
  std::shared_ptr<File> file_;
  std::shared_ptr<const SegmentImage> image_;
};

}  // namespace keelhold
