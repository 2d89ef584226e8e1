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

bool verify_signature(const PublicKey& key, ByteView message, const Signature& signature) {
  return crypto_sign_verify_detached(signature.data(), message.data(), message.size(), key.data()) == 0;
}

}  // namespace keelhold
