#include "os/units.hpp"

#include <charconv>
#include <cmath>
#include <optional>

namespace keelhold {
namespace {

struct Unit {
  std::string_view name;
  double scale = 1;
};

std::optional<u64> parse_scaled(std::string_view text, std::initializer_list<Unit> units) {
  constexpr double largest = 1e17;
  double number = 0;
  const char* const end = text.data() + text.size();
  const auto [rest, error] = std::from_chars(text.data(), end, number, std::chars_format::fixed);
  if (error != std::errc{}) return {};
  for (const auto& [name, scale] : units) {
    if (name == std::string_view(rest, end) && number >= 0 && number * scale <= largest) {
      return std::llround(number * scale);
    }
  }
  return {};
}

}  // namespace

Expected<Duration> parse_duration(std::string_view text) {
  const auto micros = parse_scaled(text, {{"ms", 1e3}, {"s", 1e6}, {"m", 60e6}, {"h", 3600e6}});
  if (!micros) return failure("'{}' is not a length of time, such as 20s or 16m", text);
  return Duration(*micros);
}

Expected<u64> parse_size(std::string_view text) {
  const auto bytes = parse_scaled(text, {{"", 1},
                                         {"B", 1},
                                         {"KB", 1e3},
                                         {"MB", 1e6},
                                         {"GB", 1e9},
                                         {"TB", 1e12},
                                         {"KiB", 0x1p10},
                                         {"MiB", 0x1p20},
                                         {"GiB", 0x1p30},
                                         {"TiB", 0x1p40}});
  if (!bytes) return failure("'{}' is not a size, such as 500MB or 2GB", text);
  return *bytes;
}

std::string format_duration(Duration duration) {
  if (duration > 0s && duration % 1min == 0s) return fmt::format("{}m", duration / 1min);
  if (duration % 1s == 0s) return fmt::format("{}s", duration / 1s);
  return fmt::format("{}ms", duration / 1ms);
}

std::string format_size(u64 bytes) {
  const auto size = static_cast<double>(bytes);
  if (size >= 1e9) return fmt::format("{:.1f} GB", size / 1e9);
  if (size >= 1e6) return fmt::format("{:.0f} MB", size / 1e6);
  return fmt::format("{:.0f} KB", size / 1e3);
}

}  // namespace keelhold
