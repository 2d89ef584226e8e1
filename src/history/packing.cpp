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

constexpr std::size_t tile_side = 16;
using TileRow [[gnu::vector_size(tile_side)]] = u8;

// Four perfect shuffles transpose a square of 16 bytes by 16.
void transpose_tile(auto source_row, auto target_row) {
  TileRow rows[tile_side];
  for (std::size_t row = 0; row < tile_side; ++row) std::memcpy(&rows[row], source_row(row), tile_side);
  for (int round = 0; round < 4; ++round) {
    TileRow mixed[tile_side];
    for (std::size_t row = 0; row < tile_side / 2; ++row) {
      const TileRow upper = rows[row];
      const TileRow lower = rows[row + tile_side / 2];
      mixed[2 * row] =
          __builtin_shufflevector(upper, lower, 0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
      mixed[2 * row + 1] =
          __builtin_shufflevector(upper, lower, 8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31);
    }
    std::memcpy(rows, mixed, sizeof rows);
  }
  for (std::size_t row = 0; row < tile_side; ++row) std::memcpy(target_row(row), &rows[row], tile_side);
}

// Copies every byte between the records and their columns, from whichever is const. The work follows the
// number of bytes.
template <class InRecord, class InColumn>
void transpose(std::vector<std::span<InRecord>> records, InColumn* columns) {
  for (std::size_t done = 0; !records.empty();) {
    const std::size_t shortest = std::ranges::min(records, {}, &std::span<InRecord>::size).size();
    const std::size_t count = records.size();
    const std::size_t width = shortest - done;
    // The last tile of each side overlaps the one before.
    const bool has_tiles = std::min(count, width) >= tile_side;
    const std::size_t side = has_tiles ? tile_side : 1;
    for (std::size_t across = 0; across < width; across += side) {
      for (std::size_t down = 0; down < count; down += side) {
        const std::size_t column = std::min(across, width - side);
        const std::size_t record = std::min(down, count - side);
        const auto in_record = [&](std::size_t row) { return records[record + row].data() + done + column; };
        const auto in_column = [&](std::size_t row) { return columns + (column + row) * count + record; };
        const auto copy = [&](auto from, auto to) {
          has_tiles ? transpose_tile(from, to) : void(*to(0) = *from(0));
        };
        if constexpr (std::is_const_v<InRecord>) {
          copy(in_record, in_column);
        } else {
          copy(in_column, in_record);
        }
      }
    }
    columns += width * count;
    done = shortest;
    std::erase_if(records, [&](std::span<InRecord> record) { return record.size() == shortest; });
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
  transpose(std::vector(records.begin(), records.end()), next);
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
  transpose(std::move(records), plain.data() + columns_at);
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
