#include "sync/thinning.hpp"

#include <gtest/gtest.h>

#include "base/codec.hpp"
#include "fakes/random.hpp"

namespace keelhold {
namespace {

// Three bytes of each row are its own.
Bytes table(std::size_t row_bytes, std::size_t size) {
  fakes::Random random(row_bytes);
  Bytes bytes(size);
  for (std::size_t at = 0; at < size; ++at)
    bytes[at] = static_cast<u8>(at % row_bytes < 3 ? random.next() : 37 * (at % row_bytes));
  return bytes;
}

TEST(Thinning, LeavesOfATableLittleMoreThanWhatDiffersBetweenItsRows) {
  for (const std::size_t row_bytes : {8, 29, 64, 113, 256}) {
    const Bytes plain = table(row_bytes, 64 * kib);
    const Bytes thinned = thin(plain).value();
    EXPECT_LT(thinned.size(), plain.size() / 8 + plain.size() * 3 / row_bytes + 600) << row_bytes;
    EXPECT_EQ(unthin(thinned, plain.size()), plain) << row_bytes;
  }
}

TEST(Thinning, KeepsEveryByteWhateverTheLength) {
  std::size_t shortened = 0;
  for (std::size_t size = 0; size < 1500; ++size) {
    const Bytes plain = table(32, size);
    const std::optional<Bytes> thinned = thin(plain);
    if (!thinned) continue;
    ++shortened;
    EXPECT_LT(thinned->size(), size);
    EXPECT_EQ(unthin(*thinned, size), plain) << size;
  }
  EXPECT_GT(shortened, 1000U);
}

TEST(Thinning, NoticesEachBitThatDiffers) {
  for (std::size_t bit = 0; bit < 8 * 64; ++bit) {
    Bytes plain(2 * kib);
    plain[kib + bit / 8] = static_cast<u8>(1U << (bit % 8));
    EXPECT_EQ(unthin(thin(plain).value(), plain.size()), plain) << bit;
  }
}

TEST(Thinning, GivesUpOnBytesWithoutAPattern) {
  EXPECT_FALSE(thin(table(3, 64 * kib)));
}

TEST(Thinning, RefusesWhatIsCutShortTooLongOrTooLarge) {
  const Bytes plain = table(29, 2000);
  Bytes thinned = thin(plain).value();
  EXPECT_FALSE(unthin(thinned, plain.size() - 1));
  for (std::size_t size = 0; size < thinned.size(); ++size)
    EXPECT_FALSE(unthin(Bytes(thinned.data(), thinned.data() + size), mib)) << size;
  thinned.push_back(0);
  EXPECT_FALSE(unthin(thinned, mib));
}

TEST(Thinning, RefusesADistanceAtWhichABlockWouldOverlapItself) {
  Bytes thinned = thin(Bytes(2 * kib)).value();
  encode_at(&thinned[sizeof(u32)], u16{63});
  EXPECT_FALSE(unthin(thinned, mib));
}

// The address sanitizer judges this one too.
TEST(Thinning, StaysWithinItsLimitWhicheverBitIsFlipped) {
  const Bytes thinned = thin(table(29, 1500)).value();
  for (std::size_t bit = 0; bit < 8 * thinned.size(); ++bit) {
    Bytes changed = thinned;
    changed[bit / 8] ^= static_cast<u8>(1U << (bit % 8));
    EXPECT_LE(unthin(changed, 2 * kib).value_or(Bytes{}).size(), 2 * kib);
  }
}

}  // namespace
}  // namespace keelhold
