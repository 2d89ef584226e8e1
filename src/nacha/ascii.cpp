#include "nacha/ascii.hpp"

#include <algorithm>
#include <boost/locale/utf.hpp>
#include <vector>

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
bool is_whole_records(std::string_view line) {
  if (line.size() % record_size != 0) return false;
  for (std::size_t start = record_size; start < line.size(); start += record_size) {
    if (line[start] < '5' || line[start] > '9') return false;
  }
  return true;
}

// Editors add and drop trailing spaces, and an entry with no trace number ends in those.
bool is_counted_in_bytes(std::string_view line) {
  const std::string_view trimmed = line.substr(0, line.find_last_not_of(' ') + 1);
  const std::size_t before_trace = detail::has_addenda.column;
  const bool is_entry = trimmed.starts_with('6');
  // Such an entry of characters may have either size in bytes by chance, but then no digits where they are
  // due.
  if (is_entry && trimmed.size() == record_size && to_ascii(trimmed).size() <= before_trace)
    return trimmed.find_first_not_of("0123456789", before_trace) == trimmed.npos;
  return is_whole_records(line) || is_whole_records(trimmed) ||
         (is_entry && trimmed.size() == before_trace && (trimmed.ends_with('0') || trimmed.ends_with('1')));
}

// The fields that may hold more than ASCII, in order.
std::vector<Field> texts_of(Record record) {
  if (record.starts_with('1'))
    return {file_header::destination_name, file_header::origin_name, file_header::reference};
  if (record.starts_with('5')) {
    return {batch_header::company_name, batch_header::discretionary, batch_header::company,
            batch_header::description, batch_header::descriptive_date};
  }
  if (record.starts_with('6'))
    return {detail::account, detail::identification, detail::name, detail::discretionary};
  if (record.starts_with("799")) return {addenda::explanation};
  if (record.starts_with('7')) return {addenda::information};
  if (record.starts_with('8')) return {batch_control::company};
  return {};
}

// No field moves, whatever those before it lose.
void append_record(Record record, std::string& ascii) {
  std::size_t done = 0;
  const auto append_to = [&](std::size_t end) {
    end = std::min(end, record.size());
    const std::size_t size = ascii.size() + end - done;
    for (std::string_view field = record.substr(done, end - done); !field.empty();) move_letter(field, ascii);
    ascii.resize(size, ' ');
    done = end;
  };
  for (const Field& text : texts_of(record)) {
    append_to(text.column - 1);
    append_to(text.column - 1 + text.width);
  }
  append_to(record_size);
}

}  // namespace

std::string to_ascii(std::string_view text) {
  std::string ascii;
  ascii.reserve(text.size());
  while (!text.empty()) move_letter(text, ascii);
  return ascii;
}

std::string line_to_ascii(std::string_view line) {
  const auto is_ascii = [](char letter) { return static_cast<unsigned char>(letter) < 0x80; };
  if (std::ranges::all_of(line, is_ascii) || !is_counted_in_bytes(line)) return to_ascii(line);
  std::string ascii;
  ascii.reserve(line.size());
  for (std::size_t start = 0; start < line.size(); start += record_size)
    append_record(line.substr(start, record_size), ascii);
  return ascii;
}

}  // namespace keelhold::nacha
