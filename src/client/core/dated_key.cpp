#include "client/core/dated_key.hpp"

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

}  // namespace keelhold
