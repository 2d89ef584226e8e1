#pragma once

#include <optional>

#include "base/bytes.hpp"

namespace keelhold {

using PublicKey = std::array<u8, 32>;
using Signature = std::array<u8, 64>;
using SharedSecret = std::array<u8, 32>;
using KeySeed = std::array<u8, 32>;

// Ed25519. Every variant links the same libsodium, so all agree on which signatures are valid.
class SigningKey {
 public:
  explicit SigningKey(const KeySeed& seed);

  const PublicKey& public_key() const { return public_key_; }
  const KeySeed& seed() const { return seed_; }
  Signature sign(ByteView message) const;
  // X25519 between the two keys' Montgomery forms. Nothing if `other` is not a point of full order.
  std::optional<SharedSecret> agree(const PublicKey& other) const;

 private:
  KeySeed seed_;
  PublicKey public_key_{};
  std::array<u8, 64> expanded_{};
};

bool verify_signature(const PublicKey& key, ByteView message, const Signature& signature);

}  // namespace keelhold
