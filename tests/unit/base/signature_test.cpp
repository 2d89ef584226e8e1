#include "base/signature.hpp"

#include <gtest/gtest.h>

namespace keelhold {
namespace {

template <class ByteArray>
ByteArray parse(std::string_view hex) {
  ByteArray bytes{};
  EXPECT_TRUE(from_hex(hex, bytes));
  return bytes;
}

TEST(Signatures, MatchTheFirstVectorOfRfc8032) {
  const SigningKey key(parse<KeySeed>("9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60"));
  EXPECT_EQ(to_hex(key.public_key()), "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a");
  EXPECT_EQ(to_hex(key.sign({})),
            "e5564300c360ac729086e2cc806e828a84877f1eb8e5d974d873e06522490155"
            "5fb8821590a33bacc61e39701cf9b46bd25bf5f0595bbe24655141438e7a100b");
}

TEST(Signatures, FailIfAnyByteChanges) {
  const SigningKey key(KeySeed{1});
  PublicKey public_key = key.public_key();
  Bytes message{1, 2, 3};
  Signature signature = key.sign(message);
  for (const std::span<u8> part : std::initializer_list<std::span<u8>>{public_key, message, signature}) {
    for (u8& byte : part) {
      byte ^= 1;
      EXPECT_FALSE(verify_signature(public_key, message, signature));
      byte ^= 1;
    }
  }
  EXPECT_TRUE(verify_signature(public_key, message, signature));
}

struct EdgeCase {
  std::string_view name;
  bool valid;
  std::string_view key, r, s;
};

// Signatures of "keelhold" on which implementations of Ed25519 are known to differ. Replicas that disagreed
// on one would disagree on a request, so any change of library must keep these verdicts.
constexpr EdgeCase edge_cases[] = {
    {"an ordinary signature", true, "ef4f62f8479733ad879cfaced3c89a9c39dd4fc795ef2efa1c3eafe4d729a081",
     "1d84c09c915b1e355f4130b3950f6754270b37696f36f1b6ca5d4a9b4cf48860",
     "cf45ed85948128510404bab5192529305755a3bcb7c64e12eaec7f654546250b"},
    {"S plus the group order", false, "ef4f62f8479733ad879cfaced3c89a9c39dd4fc795ef2efa1c3eafe4d729a081",
     "1d84c09c915b1e355f4130b3950f6754270b37696f36f1b6ca5d4a9b4cf48860",
     "bc19e3e2aee43aa9daa0b158f81e08455755a3bcb7c64e12eaec7f654546251b"},
    {"the identity as the key", false, "0100000000000000000000000000000000000000000000000000000000000000",
     "1d84c09c915b1e355f4130b3950f6754270b37696f36f1b6ca5d4a9b4cf48860",
     "0903000000000000000000000000000000000000000000000000000000000000"},
    {"the identity, encoded out of range, as the key", false,
     "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
     "1d84c09c915b1e355f4130b3950f6754270b37696f36f1b6ca5d4a9b4cf48860",
     "0903000000000000000000000000000000000000000000000000000000000000"},
    {"the identity as R", false, "ef4f62f8479733ad879cfaced3c89a9c39dd4fc795ef2efa1c3eafe4d729a081",
     "0100000000000000000000000000000000000000000000000000000000000000",
     "c793e8953d827b2cde18c41ba2d069aae460a170fc54b403cb3d802cd0e0fc0c"},
    {"good only if multiplied by the cofactor", false,
     "ef4f62f8479733ad879cfaced3c89a9c39dd4fc795ef2efa1c3eafe4d729a081",
     "d07b3f636ea4e1caa0becf4c6af098abd8f4c89690c90e4935a2b564b30b779f",
     "acad21e728ab4f813628328a46e930010f74fed9a42ee87d33e1ac98d9c10f04"},
    {"a key of mixed order, good without the cofactor", true,
     "feaf9d07b868cc52786305312c376563c622b0386a10d105e3c1501b28d65f7e",
     "49a952edb48c7da2f21d414b599effb38939769dbbe12d83a9a1496f81d85677",
     "fa7b61df2290a024590f4dd3d38d6eb120158c2c5a3af238d8e7f566113c9006"},
};

TEST(Signatures, EdgeCasesKeepTheirVerdicts) {
  for (const auto& [name, valid, key, r, s] : edge_cases) {
    const auto signature = parse<Signature>(std::string(r).append(s));
    EXPECT_EQ(verify_signature(parse<PublicKey>(key), bytes_of("keelhold"), signature), valid) << name;
  }
}

}  // namespace
}  // namespace keelhold
