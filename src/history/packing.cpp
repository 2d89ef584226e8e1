#include "history/packing.hpp"

#include <algorithm>
#include <array>
#include <cstring>

#include "storage/compression.hpp"

// Before compression: the number of records (4 bytes), the low byte of each one's length, the high bytes, and
// then the columns. A record that is too short for a column is skipped there.

namespace keelhold {
namespace {

constexpr std::size_t count_bytes = sizeof(u32);
constexpr std::size_t length_bytes = 2;

// Calls `visit` with every byte of the records, column by column. The work follows the number of bytes.
template <class Byte, class Visit>
void for_each_in_columns(std::vector<std::span<Byte>> records, Visit visit) {
  for (std::size_t column = 0; !records.empty();) {
    const std::size_t shortest = std::ranges::min(records, {}, &std::span<Byte>::size).size();
    for (; column < shortest; ++column) {
      for (const std::span<Byte> record : records) visit(record.data()[column]);
    }
    std::erase_if(records, [&](std::span<Byte> record) { return record.size() == shortest; });
  }
}

}  // namespace

void pack_records(std::span<const ByteView> records, Bytes& out) {
  const auto count = static_cast<u32>(records.size());
  std::size_t size = count_bytes;
  for (const ByteView record : records) size += length_bytes + record.size();
  Bytes plain(size);
  std::memcpy(plain.data(), &count, count_bytes);
  u8* next = plain.data() + count_bytes;
  for (const ByteView record : records) *next++ = static_cast<u8>(record.size());
  for (const ByteView record : records) *next++ = static_cast<u8>(record.size() >> 8);
  for_each_in_columns<const u8>({records.begin(), records.end()}, [&](u8 byte) { *next++ = byte; });
  compress(plain, out, FrameChecksum::add);
}

std::optional<Bytes> unpack_records(ByteView packed, std::size_t max_bytes) {
  const auto unpacked = decompress(packed, count_bytes + (1 + length_bytes) * max_bytes);
  if (!unpacked || unpacked->size() < count_bytes) return std::nullopt;
  const Bytes& plain = *unpacked;
  const u64 size = plain.size();
  u32 count = 0;
  std::memcpy(&count, plain.data(), count_bytes);
  const u64 columns_at = count_bytes + u64{count} * length_bytes;
  if (columns_at > size || size - columns_at > max_bytes) return std::nullopt;

  Bytes whole(size - columns_at);
  std::vector<std::span<u8>> records;
  std::span<u8> rest = whole;
  for (std::size_t index = 0; index < count; ++index) {
    const std::size_t length =
        plain[count_bytes + index] + (std::size_t{plain[count_bytes + count + index]} << 8);
    if (length == 0 || length > rest.size()) return std::nullopt;
    records.push_back(rest.first(length));
    rest = rest.subspan(length);
  }
  if (!rest.empty()) return std::nullopt;
  const u8* next = plain.data() + columns_at;
  for_each_in_columns(std::move(records), [&](u8& byte) { byte = *next++; });
  return whole;
}

std::optional<u64> size_of_first_packing(ByteView bytes, std::size_t max_bytes) {
  const auto size = size_of_first_frame(bytes);
  if (!size || *size == bytes.size() || !unpack_records(bytes.first(*size), max_bytes)) return std::nullopt;
  return size;
}

std::vector<u64> likely_starts_of_packings(ByteView bytes) {
  constexpr std::array<u8, 4> magic{0x28, 0xb5, 0x2f, 0xfd};  // of a zstd frame
  std::vector<u64> starts;
  for (u64 at = 0; at + magic.size() <= bytes.size(); ++at) {
    if (std::ranges::equal(bytes.subspan(at, magic.size()), magic)) starts.push_back(at);
  }
  return starts;
}

}  // namespace keelhold
