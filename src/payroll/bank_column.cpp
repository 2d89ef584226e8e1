#include "payroll/bank_column.hpp"

#include <algorithm>
#include <cctype>
#include <set>
#include <string>
#include <vector>

#include "client/text_forms.hpp"
#include "payroll/row_marks.hpp"
#include "protocol/members.hpp"

namespace keelhold {
namespace {

constexpr std::size_t routing_digits = 9;
constexpr std::size_t min_iban_size = 15;
constexpr std::size_t max_cell_bytes = 48;

// In capitals. `within` has the signs that a word may have beside letters and digits.
std::vector<std::string> words_of(std::string_view text, std::string_view within = {}) {
  std::vector<std::string> words(1);
  for (const unsigned char sign : text) {
    if (std::isalnum(sign) != 0 || within.find(static_cast<char>(sign)) != within.npos)
      words.back() += static_cast<char>(std::toupper(sign));
    else if (!words.back().empty())
      words.emplace_back();
  }
  return words;
}

// Eight digits, with the year first or last. No routing number begins with 020.
bool may_be_date(std::string_view digits) {
  if (digits.starts_with("20")) return true;
  const std::string_view first = digits.substr(0, 2);
  const std::string_view second = digits.substr(2, 2);
  const std::string_view century = digits.substr(4, 2);
  return (century == "19" || century == "20") && std::min(first, second) >= "01" &&
         std::min(first, second) <= "12" && std::max(first, second) <= "31";
}

// A spreadsheet drops a leading zero.
bool is_routing_text(const std::string& text) {
  const bool lacks_zero = text.size() == routing_digits - 1 && !text.starts_with('0') && !may_be_date(text);
  const auto number = text.size() == routing_digits || lacks_zero ? parse_whole_number(text) : std::nullopt;
  if (!number) return false;
  const u64 district = *number / 10'000'000;
  const bool is_assigned = district <= 12 || (district >= 21 && district <= 32) ||
                           (district >= 61 && district <= 72) || district == 80;
  return is_assigned && is_routing_number(static_cast<RoutingNumber>(*number));
}

// ISO 13616: with its first four characters last, and letters as 10 to 35, it leaves 1 when divided by 97.
// So does a creditor's reference, which begins with RF.
bool is_iban(std::string text) {
  if (text.starts_with("RF")) return false;
  if (text.size() < min_iban_size || capitals_of(text.substr(0, 4)) != text.substr(0, 2)) return false;
  std::ranges::rotate(text, text.begin() + 4);
  int remainder = 0;
  for (const char sign : text)
    remainder = (sign <= '9' ? remainder * 10 + sign - '0' : remainder * 100 + sign - 'A' + 10) % 97;
  return remainder == 1;
}

}  // namespace

bool is_heading_of_banks(std::string_view heading) {
  using Words = std::set<std::string_view>;
  static const Words codes{"ABA", "RTN",   "RDFI", "DFI",  "BSB",  "BLZ",
                           "BIC", "SWIFT", "IFSC", "IBAN", "CLABE"};
  static const Words whole_names{"RT", "RECEIVINGDFI", "TRANSIT", "SORT", "SWIFTBIC", "BICSWIFT"};
  static const Words other_topics{"HOLIDAY", "HOLIDAYS", "HOURS",  "TIME",    "DAYS", "DATE",
                                  "FEE",     "FEES",     "CHARGE", "CHARGES", "REF",  "REFERENCE"};
  const std::string capitals = capitals_of(heading);
  const std::vector<std::string> words = words_of(heading);
  const auto has_part = [&](std::string_view part) { return capitals.find(part) != std::string::npos; };
  const auto has_word = [&](const Words& some) {
    return std::ranges::any_of(words, [&](const std::string& word) { return some.contains(word); });
  };
  if (has_part("ROUTING") || has_part("SORTCODE") || has_part("FINANCIALINSTITUTION")) return true;
  if (has_part("BANK") || has_word(codes)) return !has_word(other_topics);
  std::string_view name = capitals;
  for (const std::string_view ending : {"NUMBER", "NUM", "NO", "CODE", "ID"}) {
    if (name.ends_with(ending)) name.remove_suffix(ending.size());
  }
  return codes.contains(name) || whole_names.contains(name);
}

bool names_a_bank(std::string_view cell) {
  if (cell.size() < routing_digits - 1 || cell.size() > max_cell_bytes) return false;
  if (cell.ends_with(".00")) cell.remove_suffix(1);
  if (cell.ends_with(".0")) cell.remove_suffix(2);
  const auto is_routing_word = [](const std::string& word) {
    return word.size() == routing_digits && is_routing_text(word);
  };
  if (std::ranges::any_of(words_of(cell, "."), is_routing_word)) return true;
  std::string text;
  for (const unsigned char sign : cell) {
    if (std::isalnum(sign) != 0) text += static_cast<char>(std::toupper(sign));
    if (sign == '.' || sign == '/') return false;  // an amount, or a date
  }
  // A spreadsheet drops no zero from a cell with hyphens or spaces, such as a date.
  if (text.size() < routing_digits && cell.find_first_of("- ") != cell.npos) return false;
  return is_routing_text(text) || is_iban(text);
}

}  // namespace keelhold
