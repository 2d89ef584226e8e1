#pragma once

#include "base/signature.hpp"

namespace keelhold {

// From the kernel: fit for keys and nonces. Any thread may call these.
void fill_random(std::span<u8> out);

template <class ByteArray>
ByteArray random_bytes() {
  ByteArray bytes{};
  fill_random(bytes);
  return bytes;
}

u64 random_u64();

inline SigningKey fresh_key() {
  return SigningKey(random_bytes<KeySeed>());
}

}  // namespace keelhold
