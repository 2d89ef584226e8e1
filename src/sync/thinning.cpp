#include "sync/thinning.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/codec.hpp"

namespace keelhold {
namespace {

using Mask = u64;
constexpr std::size_t block_bytes = 8 * sizeof(Mask);
// Each row of up to this many bytes has a multiple from here to twice as far. A nearer block would have been
// written so lately that reading it stalls the processor.
constexpr std::size_t min_distance = 256;
constexpr std::size_t sampled_bytes = 8 * block_bytes;

struct Header {
  static constexpr std::size_t encoded_bytes = sizeof(u32) + sizeof(u16);

  u32 plain_bytes = 0;
  u16 distance = 0;  // a block that begins before it is compared with zeros
};

u64 word_at(const u8* bytes) {
  static_assert(std::endian::native == std::endian::little);
  u64 word = 0;
  std::memcpy(&word, bytes, sizeof word);
  return word;
}

// A bit for each byte in which two blocks differ.
Mask differences(const u8* block, const u8* earlier) {
  constexpr u64 low_bits = 0x7f7f'7f7f'7f7f'7f7f;
  constexpr u64 high_bits_to_top_byte = 0x0002'0408'1020'4081;
  Mask mask = 0;
  for (std::size_t at = 0; at < block_bytes; at += sizeof(u64)) {
    const u64 changed = word_at(block + at) ^ word_at(earlier + at);
    const u64 high_bits = (((changed & low_bits) + low_bits) | changed) & ~low_bits;
    mask |= (high_bits * high_bits_to_top_byte >> 56) << at;
  }
  return mask;
}

// A piece nearly always lies within one table, so a sample tells the length of its rows.
std::size_t best_distance(ByteView plain) {
  if (plain.size() < 2 * min_distance + sampled_bytes) return min_distance;
  const u8* const sample = plain.last(sampled_bytes).data();
  std::array<int, min_distance> differing{};
  for (std::size_t extra = 0; extra < differing.size(); ++extra) {
    for (const u8* block = sample; block < sample + sampled_bytes; block += block_bytes)
      differing[extra] += std::popcount(differences(block, block - min_distance - extra));
  }
  return min_distance + static_cast<std::size_t>(std::ranges::min_element(differing) - differing.begin());
}

}  // namespace

std::optional<Bytes> thin(ByteView plain) {
  static constexpr std::array<u8, block_bytes> zeros{};
  const std::size_t distance = best_distance(plain);
  Bytes thinned(Header::encoded_bytes + plain.size() + sizeof(Mask) + block_bytes);
  encode_at(thinned.data(), Header{static_cast<u32>(plain.size()), static_cast<u16>(distance)});
  u8* next = thinned.data() + Header::encoded_bytes;
  const u8* const too_long = thinned.data() + plain.size();
  std::array<u8, block_bytes> last{};
  for (std::size_t at = 0; at < plain.size() && next < too_long; at += block_bytes) {
    const u8* block = &plain[at];
    if (plain.size() - at < block_bytes) {
      std::ranges::copy(plain.subspan(at), last.begin());
      block = last.data();
    }
    Mask mask = differences(block, at < distance ? zeros.data() : &plain[at - distance]);
    std::memcpy(next, &mask, sizeof mask);
    for (next += sizeof mask; mask != 0; mask &= mask - 1) *next++ = block[std::countr_zero(mask)];
  }
  if (next >= too_long) return std::nullopt;
  thinned.resize(static_cast<std::size_t>(next - thinned.data()));
  return thinned;
}

std::optional<Bytes> unthin(ByteView thinned, std::size_t max_bytes) {
  codec::Reader reader(thinned);
  Header header;
  if (!reader.read(header) || header.plain_bytes > max_bytes || header.distance < min_distance)
    return std::nullopt;
  ByteView rest = reader.rest();
  Bytes plain((header.plain_bytes + block_bytes - 1) / block_bytes * block_bytes);
  for (std::size_t at = 0; at < plain.size(); at += block_bytes) {
    if (rest.size() < sizeof(Mask)) return std::nullopt;
    Mask mask = word_at(rest.data());
    const std::size_t length = sizeof mask + static_cast<std::size_t>(std::popcount(mask));
    if (rest.size() < length) return std::nullopt;
    u8* const block = &plain[at];
    if (at >= header.distance) std::memcpy(block, block - header.distance, block_bytes);
    for (const u8* next = rest.data() + sizeof mask; mask != 0; mask &= mask - 1)
      block[std::countr_zero(mask)] = *next++;
    rest = rest.subspan(length);
  }
  if (!rest.empty()) return std::nullopt;
  plain.resize(header.plain_bytes);
  return plain;
}

}  // namespace keelhold
