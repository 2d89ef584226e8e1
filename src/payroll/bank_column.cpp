#include "payroll/bank_column.hpp"

#include <algorithm>
#include <cctype>
#include <set>
#include <string>

#include "client/text_forms.hpp"
#include "payroll/row_marks.hpp"
#include "protocol/members.hpp"

namespace keelhold {
namespace {

constexpr std::size_t routing_digits = 9;
constexpr std::size_t min_iban_size = 15;
constexpr std::size_t max_cell_bytes = 48;

// A spreadsheet drops a leading zero. No routing number begins with 020, as a date then would.
bool is_routing_text(const std::string& text) {
  const bool lacks_zero =
      text.size() == routing_digits - 1 && !text.starts_with('0') && !text.starts_with("20");
  const auto number = text.size() == routing_digits || lacks_zero ? parse_whole_number(text) : std::nullopt;
  if (!number) return false;
  const u64 district = *number / 10'000'000;
  const bool is_assigned = district <= 12 || (district >= 21 && district <= 32) ||
                           (district >= 61 && district <= 72) || district == 80;
  return is_assigned && is_routing_number(static_cast<RoutingNumber>(*number));
}

// ISO 13616: with its first four characters last, and letters as 10 to 35, it leaves 1 when divided by 97.
bool is_iban(std::string text) {
  if (text.size() < min_iban_size || capitals_of(text.substr(0, 4)) != text.substr(0, 2)) return false;
  std::ranges::rotate(text, text.begin() + 4);
  int remainder = 0;
  for (const char sign : text)
    remainder = (sign <= '9' ? remainder * 10 + sign - '0' : remainder * 100 + sign - 'A' + 10) % 97;
  return remainder == 1;
}

}  // namespace

bool is_heading_of_banks(std::string_view heading) {
  static const std::set<std::string_view> names{
      "ABA",  "RTN",      "RT",    "RDFI",         "RECEIVINGDFI",  "TRANSIT",   "SORT",           "BSB",
      "BLZ",  "BIC",      "SWIFT", "IFSC",         "SWIFTBIC",      "BICSWIFT",  "IBAN",           "CLABE",
      "BANK", "BANKNAME", "DFI",   "BANKLEITZAHL", "RECEIVINGBANK", "PAYEEBANK", "BENEFICIARYBANK"};
  const std::string capitals = capitals_of(heading);
  if (capitals.find("ROUTING") != std::string::npos) return true;
  std::string_view name = capitals;
  for (const std::string_view ending : {"NUMBER", "NUM", "NO", "CODE", "ID"}) {
    if (name.ends_with(ending)) name.remove_suffix(ending.size());
  }
  return names.contains(name) || (name.starts_with("BANK") && names.contains(name.substr(4)));
}

bool names_a_bank(std::string_view cell) {
  if (cell.size() < routing_digits - 1 || cell.size() > max_cell_bytes) return false;
  if (cell.ends_with(".00")) cell.remove_suffix(1);
  if (cell.ends_with(".0")) cell.remove_suffix(2);
  std::string text;
  for (const unsigned char sign : cell) {
    if (std::isalnum(sign) != 0) text += static_cast<char>(std::toupper(sign));
    if (sign == '.' || sign == '/') return false;  // an amount, or a date
  }
  return is_routing_text(text) || is_iban(text);
}

}  // namespace keelhold
