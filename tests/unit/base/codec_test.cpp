#include <gtest/gtest.h>

#include "base/hash.hpp"

namespace keelhold {
namespace {

struct Sample {
  static constexpr std::string_view domain = "sample";

  u16 number = 0;
  std::optional<bool> flag;
  std::variant<u8, std::string> choice;
  std::vector<u32> list;
};

struct Lookalike {
  static constexpr std::string_view domain = "lookalike";

  Sample sample;
};

TEST(Encodings, HaveTheStatedLayout) {
  EXPECT_EQ(to_hex(encode(Sample{0x0102, true, std::string("ab"), {7}})),
            "020101010102000000616201000000"
            "07000000");
}

TEST(Encodings, WhateverDecodesIsTheOnlyEncodingOfItsValue) {
  const Bytes original = encode(Sample{1, false, std::string("a"), {2, 3}});
  std::size_t refused = 0;
  for (std::size_t place = 0; place < original.size(); ++place) {
    for (int byte = 0; byte < 256; ++byte) {
      Bytes changed = original;
      changed[place] = static_cast<u8>(byte);
      const auto decoded = decode<Sample>(changed);
      EXPECT_TRUE(!decoded || encode(*decoded) == changed) << to_hex(changed);
      if (!decoded) ++refused;
    }
  }
  EXPECT_GT(refused, 0U);
}

TEST(Encodings, AFewBytesCannotClaimMuchMemory) {
  using Sparse = std::vector<std::optional<std::array<u8, 4 * kib>>>;
  EXPECT_TRUE(decode<Sparse>(encode(Sparse(1))));
  EXPECT_FALSE(decode<Sparse>(encode(Sparse(1000))));
}

TEST(Digests, AreSha256OfTheDomainAndTheEncodingAtAnySize) {
  EXPECT_EQ(to_hex(sha256({bytes_of("a"), bytes_of("bc")})),
            "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
  for (const std::size_t count : {0UL, 126UL, 127UL, 1000UL}) {
    const Sample sample{.list = std::vector<u32>(count, 5)};
    EXPECT_EQ(digest_of(sample), sha256({bytes_of("sample"), Bytes{0}, encode(sample)}));
    EXPECT_NE(digest_of(sample), digest_of(Lookalike{sample}));
  }
}

TEST(Hexadecimal, RefusesOtherLengthsAndLetters) {
  std::array<u8, 2> bytes{};
  ASSERT_TRUE(from_hex("0af1", bytes));
  EXPECT_EQ(to_hex(bytes), "0af1");
  for (const char* text : {"", "0af", "0af1ff", "0afg"}) EXPECT_FALSE(from_hex(text, bytes)) << text;
}

}  // namespace
}  // namespace keelhold
