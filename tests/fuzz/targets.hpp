#pragma once

#include "base/codec.hpp"

namespace keelhold::fuzz {

struct Target {
  std::string_view name;
  // Aborts if the input shows a bug. The sanitizers look for the rest.
  void (*run)(ByteView input);
  // Good inputs, made by the code itself, from which the fuzzer sets out.
  std::vector<Bytes> (*examples)();
};

std::vector<Target> wire_targets();
std::vector<Target> file_targets();
std::vector<Target> text_targets();
std::vector<Target> cluster_targets();
std::vector<Target> ledger_targets();
Target nacha_target();

// Takes a value off the front, or gives zero once the input has run out.
template <codec::Raw T>
T take(ByteView& input) {
  T value{};
  const std::size_t size = std::min(sizeof value, input.size());
  std::copy_n(input.begin(), size, reinterpret_cast<u8*>(&value));
  input = input.subspan(size);
  return value;
}

inline Bytes with_prefix(u8 first, ByteView rest) {
  Bytes bytes{first};
  bytes.insert(bytes.end(), rest.begin(), rest.end());
  return bytes;
}

}  // namespace keelhold::fuzz
