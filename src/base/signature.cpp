#include "base/signature.hpp"

#include <sodium.h>

#include "base/error.hpp"

namespace keelhold {

SigningKey::SigningKey(const KeySeed& seed) : seed_(seed) {
  KEELHOLD_ASSERT(sodium_init() >= 0);
  crypto_sign_seed_keypair(public_key_.data(), expanded_.data(), seed.data());
}

Signature SigningKey::sign(ByteView message) const {
  Signature signature;
  crypto_sign_detached(signature.data(), nullptr, message.data(), message.size(), expanded_.data());
  return signature;
}

std::optional<SharedSecret> SigningKey::agree(const PublicKey& other) const {
  std::array<u8, 32> scalar{};
  std::array<u8, 32> point{};
  SharedSecret secret{};
  const bool agreed = crypto_sign_ed25519_sk_to_curve25519(scalar.data(), expanded_.data()) == 0 &&
                      crypto_sign_ed25519_pk_to_curve25519(point.data(), other.data()) == 0 &&
                      crypto_scalarmult(secret.data(), scalar.data(), point.data()) == 0;
  return agreed ? std::optional(secret) : std::nullopt;
}

bool verify_signature(const PublicKey& key, ByteView message, const Signature& signature) {
  return crypto_sign_verify_detached(signature.data(), message.data(), message.size(), key.data()) == 0;
}

}  // namespace keelhold
