#include "base/signature.hpp"

#include <sodium.h>

#include <map>

#include "base/error.hpp"

namespace keelhold {
namespace {

using Point = std::array<u8, crypto_scalarmult_BYTES>;

// This checks the point's order, which takes longer than the agreement itself. After a handover, all of a
// thread's gateways agree with the same new key at once, so the results are kept.
std::optional<Point> montgomery_form(const PublicKey& key) {
  constexpr std::size_t max_kept = 64;
  thread_local std::map<PublicKey, Point> kept;
  if (const auto found = kept.find(key); found != kept.end()) return found->second;
  Point point{};
  if (crypto_sign_ed25519_pk_to_curve25519(point.data(), key.data()) != 0) return std::nullopt;
  if (kept.size() == max_kept) kept.clear();
  return kept[key] = point;
}

}  // namespace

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
  const std::optional<Point> point = montgomery_form(other);
  SharedSecret secret{};
  const bool agreed = point && crypto_sign_ed25519_sk_to_curve25519(scalar.data(), expanded_.data()) == 0 &&
                      crypto_scalarmult(secret.data(), scalar.data(), point->data()) == 0;
  return agreed ? std::optional(secret) : std::nullopt;
}

bool verify_signature(const PublicKey& key, ByteView message, const Signature& signature) {
  return crypto_sign_verify_detached(signature.data(), message.data(), message.size(), key.data()) == 0;
}

}  // namespace keelhold
