#include "client/core/dated_key.hpp"

#include <fmt/compile.h>

#include <array>

#include "base/bytes.hpp"

namespace keelhold {

std::optional<Time> date_of_key(std::string_view key) {
  if (key.size() != 36) return std::nullopt;
  std::array<u8, 16> uuid{};
  std::span<u8> rest = uuid;
  for (const std::size_t bytes : {4U, 2U, 2U, 2U, 6U}) {
    if (!from_hex(key.substr(0, 2 * bytes), rest.first(bytes))) return std::nullopt;
    rest = rest.subspan(bytes);
    if (rest.empty()) break;
    if (key[2 * bytes] != '-') return std::nullopt;
    key.remove_prefix(2 * bytes + 1);
  }
  const bool is_version_7 = uuid[6] >> 4 == 7 && uuid[8] >> 6 == 2;
  if (!is_version_7) return std::nullopt;
  std::int64_t milliseconds = 0;
  for (const u8 byte : std::span(uuid).first(6)) milliseconds = milliseconds << 8 | byte;
  return Time{std::chrono::milliseconds(milliseconds)};
}

std::string dated_key(Time date, const std::array<u64, 2>& random) {
  const auto milliseconds =
      static_cast<u64>(std::chrono::floor<std::chrono::milliseconds>(date.time_since_epoch()).count());
  constexpr u64 variant = 0x8000;
  return fmt::format(FMT_COMPILE("{:08x}-{:04x}-7{:03x}-{:04x}-{:012x}"), milliseconds >> 16 & 0xffff'ffff,
                     milliseconds & 0xffff, random[0] & 0xfff, variant | (random[1] >> 48 & 0x3fff),
                     random[1] & 0xffff'ffff'ffff);
}

std::string new_dated_key(Runtime& runtime) {
  return dated_key(runtime.now(), {runtime.random(), runtime.random()});
}

}  // namespace keelhold
