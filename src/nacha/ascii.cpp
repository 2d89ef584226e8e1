#include "nacha/ascii.hpp"

#include <boost/locale/utf.hpp>

#include "nacha/records.hpp"

namespace keelhold::nacha {
namespace {

namespace utf = boost::locale::utf;

constexpr utf::code_point no_break_space = 0xA0;
constexpr utf::code_point first_accented = 0xC0;
constexpr utf::code_point first_combining = 0x300;
constexpr utf::code_point last_combining = 0x36F;
constexpr std::string_view without_accents =
    "AAAAAAACEEEEIIIIDNOOOOOxOUUUUYTsaaaaaaaceeeeiiiidnooooo/ouuuuyty";

// Takes one character off the front.
void move_letter(std::string_view& text, std::string& ascii) {
  const auto* next = text.begin();
  utf::code_point letter = utf::utf_traits<char>::decode(next, text.end());
  if (!utf::is_valid_codepoint(letter)) {
    letter = static_cast<unsigned char>(text.front());
    next = text.begin() + 1;
  }
  text = {next, text.end()};
  if (letter >= ' ' && letter <= '~') return ascii.push_back(static_cast<char>(letter));
  if (letter == no_break_space) return ascii.push_back(' ');
  if (letter >= first_combining && letter <= last_combining) return;
  const std::size_t index = letter - first_accented;
  ascii.push_back(index < without_accents.size() ? without_accents[index] : '?');
}

}  // namespace

std::string to_ascii(std::string_view text) {
  std::string ascii;
  ascii.reserve(text.size());
  while (!text.empty()) move_letter(text, ascii);
  return ascii;
}

std::string line_to_ascii(std::string_view line) {
  if (line.size() != record_size) return to_ascii(line);
  std::string ascii;
  ascii.reserve(record_size);
  while (!line.empty()) {
    if (line.starts_with("  ")) ascii.resize(record_size - line.size(), ' ');
    move_letter(line, ascii);
  }
  return ascii;
}

}  // namespace keelhold::nacha
