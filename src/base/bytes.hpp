#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace keelhold {

using u8 = std::uint8_t;
using u16 = std::uint16_t;
using u32 = std::uint32_t;
using u64 = std::uint64_t;

using Bytes = std::vector<u8>;
using ByteView = std::span<const u8>;
using SharedBytes = std::shared_ptr<const Bytes>;

inline constexpr std::size_t kib = 1024;
inline constexpr std::size_t mib = 1024 * kib;

inline ByteView bytes_of(std::string_view text) {
  return {reinterpret_cast<const u8*>(text.data()), text.size()};
}

std::string to_hex(ByteView bytes);

// Fills `out` exactly. False if `text` has another length or is not hexadecimal.
bool from_hex(std::string_view text, std::span<u8> out);

}  // namespace keelhold
