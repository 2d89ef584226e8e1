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

// Whether a record begins at each multiple of its size. One that was filled by characters shifts the next.
bool is_counted_in_bytes(std::string_view line) {
  if (line.size() % record_size != 0) return false;
  for (std::size_t start = record_size; start < line.size(); start += record_size) {
    if (line[start] < '5' || line[start] > '9') return false;
  }
  return true;
}

}  // namespace

std::string to_ascii(std::string_view text) {
  std::string ascii;
  ascii.reserve(text.size());
  while (!text.empty()) move_letter(text, ascii);
  return ascii;
}

std::string line_to_ascii(std::string_view line) {
  if (!is_counted_in_bytes(line)) return to_ascii(line);
  std::string ascii;
  ascii.reserve(line.size());
  for (std::size_t end = record_size; end <= line.size(); end += record_size) {
    for (std::string_view record = line.substr(end - record_size, record_size); !record.empty();) {
      if (record.starts_with("  ")) ascii.resize(end - record.size(), ' ');
      move_letter(record, ascii);
    }
    ascii.resize(end, ' ');
  }
  return ascii;
}

}  // namespace keelhold::nacha
