#pragma once

// A checkpoint on disk: its pieces back to back, then an Index, its checksum, and its length as a u32. A
// piece is the encoding of a run of pages, so it is served to peers exactly as it is stored.

#include "base/files.hpp"
#include "protocol/recovery_messages.hpp"
#include "protocol/snapshot.hpp"

namespace keelhold {

inline constexpr std::string_view checkpoint_prefix = "checkpoint-";
inline constexpr std::size_t piece_bytes = 512 * kib;
// Enough for the most accounts and gateways that the ledger admits, with a manifest that fits one message.
inline constexpr std::size_t most_pieces = 64 * 1024;

// Immutable. Its methods block, and any thread may call them.
class CheckpointFile {
 public:
  class Writer;

  static Expected<CheckpointFile> write(Files& files, Height height, Snapshot pages);
  static Expected<CheckpointFile> open(Files& files, Height height);

  const CheckpointName& name() const { return name_; }
  const Manifest& manifest() const { return index_.manifest; }

  // Both are checked against the manifest.
  Expected<Bytes> read_piece(std::size_t index) const;
  Expected<Snapshot> read_pages() const;
  // The pages of each piece that is intact.
  std::vector<std::optional<Snapshot>> read_intact_pieces() const;

 private:
  struct Index {
    Manifest manifest;
    std::vector<u64> piece_ends;
  };

  CheckpointFile(std::shared_ptr<File> file, Index index)
      : file_(std::move(file)), index_(std::move(index)), name_{manifest().height, digest_of(manifest())} {}

  std::shared_ptr<File> file_;
  Index index_;
  CheckpointName name_;
};

// Writes a checkpoint a piece at a time, and lets go of each page as soon as it is written.
class CheckpointFile::Writer {
 public:
  Writer(Files& files, Height height, Snapshot pages)
      : files_(files), pages_(std::move(pages)), index_{{height}} {}

  // The finished file, after the last piece.
  Expected<std::optional<CheckpointFile>> write_piece();

 private:
  std::string name() const;
  Expected<> finish();

  Files& files_;
  Snapshot pages_;
  std::size_t pages_written_ = 0;
  std::shared_ptr<File> file_;
  Index index_;
  u64 size_ = 0;
  Bytes buffer_;
};

// What a checkpoint of these pages would have, without writing one.
Manifest manifest_of(Height height, Snapshot pages);

// The pages of a piece, if it has this digest.
Expected<Snapshot> open_piece(ByteView piece, const Digest& digest);

}  // namespace keelhold
