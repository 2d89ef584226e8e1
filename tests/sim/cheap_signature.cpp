// Stands in for base/signature.cpp, in the simulator and the scenario tests alone. Anyone could forge these
// signatures. They do tell a changed message or another key, which is all that a simulated attacker tests.

#include "sim/cheap_signature.hpp"

#include <functional>
#include <numeric>

#include "base/hash.hpp"
#include "base/signature.hpp"

namespace keelhold {
namespace {

thread_local u64 checks = 0;

Signature mark(const PublicKey& key, ByteView message) {
  constexpr u64 odd = 0x9e3779b97f4a7c15;
  u64 sum = message.size();
  for (const ByteView part : {ByteView(key), message}) {
    for (std::size_t at = 0; at < part.size(); at += sizeof sum) {
      u64 word = 0;
      std::memcpy(&word, part.data() + at, std::min(sizeof word, part.size() - at));
      sum = std::rotl((sum ^ word) * odd, 29) * odd;
    }
  }
  Signature signature{};
  std::memcpy(signature.data(), &sum, sizeof sum);
  return signature;
}

}  // namespace

SigningKey::SigningKey(const KeySeed& seed) : seed_(seed), public_key_(sha256({seed})) {}

Signature SigningKey::sign(ByteView message) const {
  static_cast<void>(expanded_);
  return mark(public_key_, message);
}

std::optional<SharedSecret> SigningKey::agree(const PublicKey& other) const {
  const auto [lower, higher] = std::minmax(public_key_, other);
  return sha256({lower, higher});
}

u64 sim::signatures_checked() {
  return checks;
}

// libFuzzer learns what a comparison expects, and would soon forge any signature that it saw compared.
bool verify_signature(const PublicKey& key, ByteView message, const Signature& signature) {
  ++checks;
  const Signature expected = mark(key, message);
  return std::inner_product(expected.begin(), expected.end(), signature.begin(), u8{0}, std::bit_or<u8>(),
                            std::bit_xor<u8>()) == 0;
}

}  // namespace keelhold
