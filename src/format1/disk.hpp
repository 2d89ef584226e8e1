#pragma once

// Reads the files on a disk of format 1 or 2, and changes none. All of them are untrusted.

#include <functional>

#include "base/files.hpp"
#include "format1/state.hpp"

namespace keelhold::format1 {

// The numbers of the files on one disk, in increasing order.
struct DiskListing {
  std::vector<u64> logs;
  std::vector<u64> checkpoints;
  std::vector<SegmentNumber> segments;
};

Expected<DiskListing> list_disk(Files& disk);

// The incarnation that has signed for the disk, or else the first: of the founding, or of an upgrade to
// format 2.
Expected<Incarnation> read_claim(const Cluster& cluster, Seat seat, Files& disk);

// Hands `visit` the records of each good frame with their sizes, until that returns false or a frame is bad.
// Fails unless the file is whole.
Expected<> read_log(Files& disk, u64 number, const std::function<bool(LogRecord&&, std::size_t)>& visit,
                    Format format = 1);

struct Manifest {
  Height height;
  std::vector<Digest> pieces;

  auto operator<=>(const Manifest&) const = default;
};

struct CheckpointFile {
  std::shared_ptr<File> file;
  Manifest manifest;
  std::vector<u64> piece_ends;

  static Expected<CheckpointFile> open(Files& disk, Height height);
  // Its pages, back to back, if it matches the manifest.
  Expected<Bytes> read_piece(std::size_t index) const;
};

// A segment's entries, back to back, if they have this root. The rest of its file is derived from them.
Expected<Bytes> read_segment(const Cluster& cluster, Files& disk, SegmentNumber number, const Digest& root);
std::string segment_name(SegmentNumber number);

}  // namespace keelhold::format1
