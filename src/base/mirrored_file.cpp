#include "base/mirrored_file.hpp"

#include "base/codec.hpp"
#include "base/hash.hpp"

namespace keelhold {
namespace {

constexpr std::size_t sector_bytes = 4 * kib;

// The contents follow it, and then zeros.
struct CopyHeader {
  static constexpr std::size_t encoded_bytes = sizeof(Digest) + sizeof(u32);

  Digest checksum{};
  u32 length = 0;
};

Expected<Bytes> read_copy(File& file, u64 offset, std::size_t size) {
  const auto bytes = file.read(offset, size);
  KEELHOLD_TRY(bytes);
  if (size < CopyHeader::encoded_bytes) return failure("it is cut short");
  const CopyHeader header = *decode<CopyHeader>(ByteView(*bytes).first(CopyHeader::encoded_bytes));
  const ByteView rest = ByteView(*bytes).subspan(CopyHeader::encoded_bytes);
  if (header.length > rest.size() || sha256({rest.first(header.length)}) != header.checksum)
    return failure("neither copy matches its checksum");
  return Bytes(rest.begin(), rest.begin() + header.length);
}

Bytes copy_of(ByteView contents) {
  Bytes copy = encode(CopyHeader{sha256({contents}), static_cast<u32>(contents.size())});
  copy.insert(copy.end(), contents.begin(), contents.end());
  copy.resize((copy.size() + sector_bytes - 1) / sector_bytes * sector_bytes);
  return copy;
}

}  // namespace

Expected<> write_mirrored(Files& files, const std::string& name, ByteView contents) {
  const Bytes copy = copy_of(contents);
  Bytes both = copy;
  both.insert(both.end(), copy.begin(), copy.end());
  return write_atomically(files, name, both);
}

Expected<> overwrite_mirrored(Files& files, const std::string& name, ByteView contents) {
  const auto file = files.open(name);
  KEELHOLD_TRY(file);
  const Bytes copy = copy_of(contents);
  // One at a time, so that a power cut tears at most one.
  for (const u64 offset : {u64{0}, u64{copy.size()}}) {
    KEELHOLD_TRY((*file)->write(offset, copy));
    KEELHOLD_TRY((*file)->sync());
  }
  return {};
}

Expected<Mirrored> read_mirrored(Files& files, const std::string& name, std::size_t max_bytes) {
  const auto file = files.open(name);
  KEELHOLD_TRY(file);
  return read_mirrored(**file, max_bytes);
}

Expected<Mirrored> read_mirrored(File& file, std::size_t max_bytes) {
  const auto size = file.size();
  KEELHOLD_TRY(size);
  const u64 half = *size / 2;
  if (half > max_bytes + 2 * sector_bytes) return failure("it is larger than it can be");
  auto first = read_copy(file, 0, half);
  auto second = read_copy(file, half, half);
  if (first || second) {
    const bool needs_repair = !first || !second;
    return Mirrored{std::move(first ? *first : *second), needs_repair};
  }
  return tl::unexpected(is_unreadable(first) ? first.error() : second.error());
}

}  // namespace keelhold
