#include "client/text_forms.hpp"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <charconv>
#include <ctime>
#include <ranges>

#include "base/calendar.hpp"
#include "base/text.hpp"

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

std::optional<RoutingNumber> parse_routing(std::string_view text) {
  const auto number = static_cast<RoutingNumber>(parse_whole_number(text).value_or(0));
  return text.size() == 9 && is_routing_number(number) ? std::optional(number) : std::nullopt;
}

std::string format_routing(RoutingNumber routing) {
  return fmt::format("{:09}", routing);
}

constexpr std::array<std::pair<std::string_view, Right>, 3> right_names{
    {{"pay", &Rights::pay}, {"answer", &Rights::answer}, {"accounts", &Rights::accounts}}};

std::optional<NamedRights> parse_rights(std::string_view text) {
  NamedRights rights{false, {false, false, false}};
  for (const auto part : std::views::split(text, ',')) {
    const std::string_view name = trimmed({part.begin(), part.end()});
    const auto* found = std::ranges::find(right_names, name, [](const auto& one) { return one.first; });
    if (name != "read" && found == right_names.end()) return std::nullopt;
    (name == "read" ? rights.read : rights.writes.*found->second) = true;
  }
  return text.empty() ? std::nullopt : std::optional(rights);
}

std::vector<std::string_view> names_of(const NamedRights& rights) {
  std::vector<std::string_view> names;
  if (rights.read) names.emplace_back("read");
  for (const auto& [name, right] : right_names) {
    if (rights.writes.*right) names.push_back(name);
  }
  return names;
}

std::string format_rights(const Rights& rights, std::string_view separator) {
  return fmt::to_string(fmt::join(names_of({true, rights}), separator));
}

std::string_view right_needed_for(const CallOperation& operation) {
  const auto* found = std::ranges::find(right_names, right_for(operation), [](const auto& one) { return one.second; });
  return found != right_names.end() ? found->first : "pay, answer or accounts";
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
