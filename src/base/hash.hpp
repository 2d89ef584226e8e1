#pragma once

#include <cstring>
#include <initializer_list>

#include "base/codec.hpp"

namespace keelhold {

using Digest = std::array<u8, 32>;

// SHA-256 of the parts, one after another.
Digest sha256(std::initializer_list<ByteView> parts);

inline Digest digest_of_encoding(std::string_view domain, ByteView encoding) {
  static constexpr std::array<u8, 1> separator{0};
  return sha256({bytes_of(domain), separator, encoding});
}

// The hash of a value's canonical encoding under its type's own `domain`, so that a value of one type can
// never pass for a value of another.
template <class T>
Digest digest_of(const T& value) {
  constexpr std::size_t small = 512;
  const std::size_t size = encoded_size(value);
  if (size > small) return digest_of_encoding(T::domain, encode(value));
  std::array<u8, small> buffer;
  encode_at(buffer.data(), value);
  return digest_of_encoding(T::domain, {buffer.data(), size});
}

// For unordered containers of bounded size.
struct DigestHash {
  std::size_t operator()(const Digest& digest) const {
    std::size_t word = 0;
    std::memcpy(&word, digest.data(), sizeof word);
    return word;
  }
};

}  // namespace keelhold
