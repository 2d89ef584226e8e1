#include "base/hash.hpp"

#include <gtest/gtest.h>
#include <sodium.h>

#include <numeric>

namespace keelhold {
namespace {

TEST(Hash, AgreesWithAnotherLibraryAtEveryLengthAndCut) {
  Bytes all(300);
  std::iota(all.begin(), all.end(), u8{1});
  for (std::size_t size = 0; size <= all.size(); ++size) {
    const ByteView message = ByteView(all).first(size);
    Digest expected;
    crypto_hash_sha256(expected.data(), message.data(), size);
    for (std::size_t cut = 0; cut <= size; ++cut) {
      ASSERT_EQ(sha256({message.first(cut), message.subspan(cut)}), expected) << size << " cut at " << cut;
    }
  }
}

}  // namespace
}  // namespace keelhold
