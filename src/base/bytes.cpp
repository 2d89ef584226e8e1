#include "base/bytes.hpp"

#include <sodium.h>

namespace keelhold {

std::string to_hex(ByteView bytes) {
  std::string text(bytes.size() * 2 + 1, '\0');
  sodium_bin2hex(text.data(), text.size(), bytes.data(), bytes.size());
  text.pop_back();
  return text;
}

bool from_hex(std::string_view text, std::span<u8> out) {
  if (out.empty()) return text.empty();  // its pointer may be null, which libsodium does not allow
  return text.size() == out.size() * 2 &&
         sodium_hex2bin(out.data(), out.size(), text.data(), text.size(), nullptr, nullptr, nullptr) == 0;
}

}  // namespace keelhold
