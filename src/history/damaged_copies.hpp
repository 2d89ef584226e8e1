#pragma once

#include "history/segment_file.hpp"

namespace keelhold {

// One disk's entries of a segment and their checksums, as they are stored. Both have the layout's sizes, with
// zeros for whatever could not be read.
struct DamagedCopy {
  Seat seat = 0;
  Bytes entries;
  Bytes checksums;

  void append(const Slice& slice);
};

DamagedCopy read_as_is(const SegmentLayout& layout, const SegmentReader& reader, Seat seat);

// Every entry has its checksum. That rules out damage, but not forgery.
bool is_intact(const DamagedCopy& copy);

// The entries that have `root`, pieced together from copies that may all be damaged. It succeeds if each
// entry is intact, with its checksum, in some honest seat's copy, and at most `liars` seats have forged
// checksums.
std::optional<Bytes> piece_together(const SegmentLayout& layout, const Digest& root,
                                    std::span<const DamagedCopy> copies, std::size_t liars);

}  // namespace keelhold
