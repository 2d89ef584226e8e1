#include "base/hash.hpp"

// The EVP interface costs more for each call than hashing a journal entry does.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/sha.h>

namespace keelhold {
namespace {

constexpr std::size_t short_bytes = 3 * SHA256_CBLOCK;
constexpr std::size_t least_padding = 1 + sizeof(u64);

// Nearly every message is a leaf or a node of a tree. Given one in pieces, OpenSSL spends a third of its time
// on buffering, so this pads it (FIPS 180-4, 5.1.1) and hands over whole blocks.
Digest hash_short(SHA256_CTX& context, std::initializer_list<ByteView> parts, std::size_t size) {
  std::array<u8, short_bytes + SHA256_CBLOCK> blocks;
  u8* next = blocks.data();
  for (const ByteView part : parts) next = std::ranges::copy(part, next).out;
  static constexpr std::array<u8, SHA256_CBLOCK> padding{0x80};
  std::memcpy(next, padding.data(), padding.size());
  const std::size_t padded = (size + least_padding + SHA256_CBLOCK - 1) / SHA256_CBLOCK * SHA256_CBLOCK;
  const u64 bits = __builtin_bswap64(8 * size);
  std::memcpy(&blocks[padded - sizeof bits], &bits, sizeof bits);
  SHA256_Update(&context, blocks.data(), padded);
  std::array<u32, 8> words{};
  std::ranges::transform(context.h, words.begin(), [](u32 word) { return __builtin_bswap32(word); });
  return std::bit_cast<Digest>(words);
}

}  // namespace

Digest sha256(std::initializer_list<ByteView> parts) {
  SHA256_CTX context;
  SHA256_Init(&context);
  std::size_t size = 0;
  for (const ByteView part : parts) size += part.size();
  if (size + least_padding <= short_bytes) return hash_short(context, parts, size);
  for (const ByteView part : parts) SHA256_Update(&context, part.data(), part.size());
  Digest digest;
  SHA256_Final(digest.data(), &context);
  return digest;
}

}  // namespace keelhold
