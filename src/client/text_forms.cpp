#include "client/text_forms.hpp"

#include <fmt/chrono.h>

#include <charconv>
#include <ctime>

#include "base/calendar.hpp"

namespace keelhold {
namespace {

bool is_printable(u8 character) {
  return character >= ' ' && character <= '~';
}

}  // namespace

std::optional<Reference> parse_reference(std::string_view text) {
  Reference reference{};
  if (text.size() > reference.size()) {
    return from_hex(text, reference) ? std::optional(reference) : std::nullopt;
  }
  if (!std::ranges::all_of(bytes_of(text), is_printable)) return std::nullopt;
  std::ranges::copy(text, reference.begin());
  return reference;
}

std::string format_reference(const Reference& reference) {
  const std::string text(reference.begin(), std::ranges::find(reference, 0));
  return parse_reference(text) == reference ? text : to_hex(reference);
}

std::optional<ReturnCode> parse_return_code(std::string_view text) {
  ReturnCode code{};
  if (text.size() == code.size()) std::ranges::copy(text, code.begin());
  return is_return_code(code) ? std::optional(code) : std::nullopt;
}

std::optional<AccountState> parse_account_state(std::string_view text) {
  for (u8 number = 0; number <= static_cast<u8>(highest(AccountState{})); ++number) {
    if (to_string(AccountState{number}) == text) return AccountState{number};
  }
  return std::nullopt;
}

std::optional<Time> parse_time(std::string_view text) {
  const std::string whole =
      std::string(text) + (text.find('T') == std::string_view::npos ? "T00:00:00Z" : "");
  std::tm parts{};
  if (strptime(whole.c_str(), "%Y-%m-%dT%H:%M:%SZ", &parts) == nullptr) return std::nullopt;
  const Time time{from_utc_parts(parts)};
  // strptime lets 31 February and trailing text pass.
  return format_time(time) == whole ? std::optional(time) : std::nullopt;
}

std::string format_time(Time time) {
  return fmt::format("{:%Y-%m-%dT%H:%M:%SZ}", utc_parts(std::chrono::floor<std::chrono::seconds>(time)));
}

std::optional<u64> parse_whole_number(std::string_view text) {
  u64 value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  return error == std::errc() && end == text.data() + text.size() ? std::optional(value) : std::nullopt;
}

std::optional<u64> parse_canonical_number(std::string_view text) {
  return text.size() > 1 && text.starts_with('0') ? std::nullopt : parse_whole_number(text);
}

}  // namespace keelhold
