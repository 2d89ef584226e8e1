#include "storage/checkpoint_file.hpp"

#include "base/record.hpp"
#include "protocol/limits.hpp"
#include "storage/numbered_files.hpp"

namespace keelhold {
namespace {

constexpr std::size_t largest_index_bytes = most_pieces * 64;
constexpr std::size_t largest_piece_bytes = piece_bytes + 2 * limits::page_bytes;

struct IndexTrailer {
  static constexpr std::size_t encoded_bytes = sizeof(Digest) + sizeof(u32);

  Digest checksum{};
  u32 length = 0;
};

// Encodes the piece that starts at page `next`, lets go of its pages, and moves `next` past them.
void encode_piece(Snapshot& pages, std::size_t& next, Bytes& piece) {
  Snapshot run;
  for (std::size_t size = 0; next < pages.size() && size < piece_bytes; ++next) {
    size += encoded_size(run.emplace_back(std::move(pages[next])));
  }
  piece.resize(encoded_size(run));
  encode_at(piece.data(), run);
}

}  // namespace

Manifest manifest_of(Height height, Snapshot pages) {
  Manifest manifest{height};
  Bytes piece;
  for (std::size_t next = 0; next < pages.size();) {
    encode_piece(pages, next, piece);
    manifest.pieces.push_back(sha256({piece}));
  }
  return manifest;
}

std::string CheckpointFile::Writer::name() const {
  return numbered_name(checkpoint_prefix, index_.manifest.height.value);
}

Expected<std::optional<CheckpointFile>> CheckpointFile::Writer::write_piece() {
  if (!file_) {
    auto created = files_.create(name() + std::string(partial_suffix));
    KEELHOLD_TRY(created);
    file_ = std::move(*created);
  }
  encode_piece(pages_, pages_written_, buffer_);
  KEELHOLD_TRY(file_->write(size_, buffer_));
  size_ += buffer_.size();
  index_.manifest.pieces.push_back(sha256({buffer_}));
  index_.piece_ends.push_back(size_);
  if (pages_written_ < pages_.size()) return std::nullopt;
  KEELHOLD_TRY(finish());
  return CheckpointFile(std::move(file_), std::move(index_));
}

Expected<> CheckpointFile::Writer::finish() {
  if (index_.piece_ends.size() > most_pieces) return failure("the live state has outgrown a checkpoint");
  Bytes bytes = encode(index_);
  const auto length = static_cast<u32>(bytes.size());
  append_encoded(bytes, IndexTrailer{sha256({bytes}), length});
  KEELHOLD_TRY(file_->write(size_, bytes));
  return publish(files_, *file_, name());
}

Expected<CheckpointFile> CheckpointFile::write(Files& files, Height height, Snapshot pages) {
  Writer writer(files, height, std::move(pages));
  while (true) {
    auto file = writer.write_piece();
    KEELHOLD_TRY(file);
    if (*file) return std::move(**file);
  }
}

Expected<CheckpointFile> CheckpointFile::open(Files& files, Height height) {
  auto file = files.open(numbered_name(checkpoint_prefix, height.value));
  KEELHOLD_TRY(file);
  const auto size = (*file)->size();
  KEELHOLD_TRY(size);
  if (*size < IndexTrailer::encoded_bytes) return failure("it is empty");
  const u64 index_end = *size - IndexTrailer::encoded_bytes;
  const auto trailer = (*file)->read(index_end, IndexTrailer::encoded_bytes).and_then(decode<IndexTrailer>);
  KEELHOLD_TRY(trailer);
  const u32 length = trailer->length;
  if (length > index_end || length > largest_index_bytes) return failure("its index is damaged");
  const auto bytes = (*file)->read(index_end - length, length);
  KEELHOLD_TRY(bytes);
  if (sha256({*bytes}) != trailer->checksum) return failure("its index is damaged");
  auto index = decode_stored<Index>(numbered_name(checkpoint_prefix, height.value), *bytes);
  KEELHOLD_TRY(index);
  if (index->manifest.height != height || index->manifest.pieces.size() != index->piece_ends.size())
    return failure("its index is damaged");
  return CheckpointFile(std::move(*file), std::move(*index));
}

Expected<Bytes> CheckpointFile::read_piece(std::size_t index) const {
  if (index >= index_.piece_ends.size()) return failure("there is no piece {}", index);
  const u64 begin = index == 0 ? 0 : index_.piece_ends[index - 1];
  const u64 size = index_.piece_ends[index] - begin;
  if (size > largest_piece_bytes) return failure("its index is damaged");
  auto piece = file_->read(begin, size);
  if (piece && sha256({*piece}) != manifest().pieces[index])
    return failure("piece {} does not match its hash", index);
  return piece;
}

Expected<Snapshot> CheckpointFile::read_pages() const {
  Snapshot pages;
  for (std::size_t index = 0; index < manifest().pieces.size(); ++index) {
    const auto piece = read_piece(index);
    KEELHOLD_TRY(piece);
    const auto run = decode_stored<Snapshot>(numbered_name(checkpoint_prefix, name_.height.value), *piece);
    KEELHOLD_TRY(run);
    pages.insert(pages.end(), run->begin(), run->end());
  }
  return pages;
}

std::vector<std::optional<Snapshot>> CheckpointFile::read_intact_pieces() const {
  std::vector<std::optional<Snapshot>> pieces(manifest().pieces.size());
  for (std::size_t index = 0; index < pieces.size(); ++index) {
    if (auto pages = read_piece(index).and_then(decode<Snapshot>)) pieces[index] = std::move(*pages);
  }
  return pieces;
}

Expected<Snapshot> open_piece(ByteView piece, const Digest& digest) {
  if (sha256({piece}) != digest) return failure("a piece does not match its hash");
  return decode<Snapshot>(piece);
}

}  // namespace keelhold
