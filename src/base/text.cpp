#include "base/text.hpp"

#include <algorithm>
#include <array>

namespace keelhold {
namespace {

constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";
constexpr std::string_view spacing = " \t\r\n";

std::string_view without_mark(std::string_view text) {
  return text.substr(text.starts_with(byte_order_mark) ? byte_order_mark.size() : 0);
}

// In UTF-16 every other byte of ASCII is zero. A key has a zero only by chance, and must never be saved as
// text.
bool looks_like_utf16(ByteView bytes) {
  std::array<std::size_t, 2> zeros{};
  for (std::size_t index = 0; index < bytes.size(); ++index) zeros.at(index % 2) += bytes[index] == 0 ? 1 : 0;
  const auto [fewer, more] = std::ranges::minmax(zeros);
  return more * 4 > bytes.size() && fewer * 16 < more;
}

}  // namespace

Expected<std::string_view> as_text(ByteView bytes) {
  if (std::ranges::count(bytes, 0) > 0) {
    if (looks_like_utf16(bytes)) return failure("is not UTF-8 text: if it is UTF-16, save it as UTF-8");
    return failure(
        "is not UTF-8 text, and may be a key or another binary file: check that it is the right one");
  }
  return without_mark({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

std::string_view trimmed(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(spacing), text.size()));
  return text.substr(0, text.find_last_not_of(spacing) + 1);
}

std::optional<std::string> digits_after(std::string_view prefix, std::string_view text) {
  std::string joined(without_mark(text));
  std::erase_if(joined, [](char letter) { return spacing.find(letter) != std::string_view::npos; });
  if (!joined.starts_with(prefix)) return std::nullopt;
  return joined.substr(prefix.size());
}

}  // namespace keelhold
