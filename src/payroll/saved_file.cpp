#include "payroll/saved_file.hpp"

#include <iconv.h>

#include <algorithm>
#include <array>
#include <bit>
#include <boost/locale/utf.hpp>
#include <cerrno>

#include "base/text.hpp"

namespace keelhold {
namespace {

constexpr char dos_end_mark = '\x1a';

// iconv only reads its input.
Expected<std::string> to_utf8(std::string_view saved, const std::string& encoding) {
  const iconv_t converter = ::iconv_open("UTF-8", encoding.c_str());
  if (std::bit_cast<std::intptr_t>(converter) == -1)
    return failure("--encoding: {} is unknown; `iconv --list` has the names", encoding);
  std::string text;
  auto* from = std::bit_cast<char*>(saved.data());
  std::size_t left = saved.size();
  for (bool is_full = left > 0; is_full;) {
    std::array<char, 64 * kib> piece{};
    char* to = piece.data();
    std::size_t room = piece.size();
    is_full = ::iconv(converter, &from, &left, &to, &room) == static_cast<std::size_t>(-1) && errno == E2BIG;
    text.append(piece.data(), to);
  }
  ::iconv_close(converter);
  if (left > 0) return failure("the file is not {} text, from byte {} on", encoding, saved.size() - left);
  return text;
}

// What the bytes themselves show. Text in another encoding is hardly ever valid UTF-8, unless it is ASCII.
std::string evident_encoding(std::string_view saved) {
  if (saved.starts_with("\xEF\xBB\xBF")) return "UTF-8";
  if (saved.starts_with(std::string_view("\xFF\xFE\0\0", 4))) return "UTF-32";
  if (saved.starts_with("\xFF\xFE") || saved.starts_with("\xFE\xFF")) return "UTF-16";
  const bool is_ascii = std::ranges::all_of(saved, [](unsigned char byte) { return byte < 0x80; });
  return !is_ascii && saved.find('\0') == std::string_view::npos && is_utf8(saved) ? "UTF-8" : "";
}

Expected<std::string> decoded(std::string_view saved, const std::string& encoding) {
  auto converted = encoding.empty() || encoding == "UTF-8" ? std::string(saved) : to_utf8(saved, encoding);
  KEELHOLD_TRY(converted);
  const auto text = as_text(bytes_of(*converted));
  if (!text) return failure("the file is not UTF-8 text: save it as CSV, or give --encoding utf-16");
  converted->erase(0, converted->size() - text->size());
  converted->resize(converted->find_last_not_of(dos_end_mark) + 1);
  return converted;
}

}  // namespace

Expected<std::string> text_of_saved_file(ByteView bytes, const std::string& encoding) {
  const std::string_view saved(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  const std::string evident = evident_encoding(saved);
  if (encoding.empty() || evident.empty()) return decoded(saved, encoding.empty() ? evident : encoding);
  KEELHOLD_TRY(to_utf8("", encoding));
  auto text = decoded(saved, evident);
  KEELHOLD_TRY(text);
  if (const auto as_given = decoded(saved, encoding); as_given && *as_given == *text) return text;
  return failure("the file is {} text, which --encoding {} would garble: leave that option out", evident,
                 encoding);
}

bool is_utf8(std::string_view text) {
  namespace utf = boost::locale::utf;
  for (const auto* next = text.begin(); next != text.end();) {
    if (!utf::is_valid_codepoint(utf::utf_traits<char>::decode(next, text.end()))) return false;
  }
  return true;
}

}  // namespace keelhold
