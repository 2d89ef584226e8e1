#include "protocol/clearing.hpp"

#include <algorithm>
#include <boost/locale/utf.hpp>

namespace keelhold {

std::string_view to_string(AccountState state) {
  constexpr auto names = std::to_array<std::string_view>({"active", "debits_blocked", "frozen", "closed"});
  static_assert(names.size() == static_cast<std::size_t>(highest(AccountState{})) + 1);
  return names[static_cast<std::size_t>(state)];
}

bool is_end_to_end_id(std::string_view text) {
  return text.size() <= limits::end_to_end_id_characters &&
         std::ranges::all_of(text, [](char one) { return one >= ' ' && one <= '~'; });
}

bool is_remittance(std::string_view text) {
  namespace utf = boost::locale::utf;
  std::size_t characters = 0;
  for (auto next = text.begin(); next != text.end();) {
    if (++characters > limits::remittance_characters) return false;
    if (!utf::is_valid_codepoint(utf::utf_traits<char>::decode(next, text.end()))) return false;
  }
  return true;
}

bool is_return_code(const ReturnCode& code) {
  return std::ranges::all_of(code,
                             [](u8 one) { return (one >= 'A' && one <= 'Z') || (one >= '0' && one <= '9'); });
}

bool has_valid_texts(const PaymentDetails& details) {
  return is_end_to_end_id(details.end_to_end_id) && is_remittance(details.remittance);
}

bool has_valid_texts(const ReturnDetails& details) {
  return is_return_code(details.code) && is_remittance(details.remittance);
}

}  // namespace keelhold
