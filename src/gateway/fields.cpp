#include "gateway/fields.hpp"

#include "client/text_forms.hpp"
#include "gateway/problems.hpp"
#include "protocol/limits.hpp"

namespace keelhold {

Fields::Fields(const JsonValue& value, std::initializer_list<std::string_view> known, std::string_view within,
               std::optional<std::size_t> index)
    : object_(value.if_object()), within_(within), index_(index) {
  const auto refuse_object = [&](std::string_view start) {
    problem_ = {problems::bad_field,
                fmt::format("{} an object with the fields `{}`.", start, fmt::join(known, "`, `")),
                pointer()};
  };
  if (object_ == nullptr) {
    refuse_object(within.empty() || index ? "Send" : fmt::format("Give `{}` as", within));
    return;
  }
  for (const auto& field : *object_) {
    if (std::ranges::find(known, std::string_view(field.key())) != known.end()) continue;
    refuse_object(fmt::format("Remove `{}`: send", shortened(field.key())));
    return;
  }
}

std::string Fields::pointer() const {
  if (within_.empty()) return "#";
  return index_ ? fmt::format("#/{}/{}", within_, *index_) : fmt::format("#/{}", within_);
}

const JsonValue* Fields::find(std::string_view name) const {
  const JsonValue* value = object_ != nullptr ? object_->if_contains(name) : nullptr;
  return value != nullptr && !value->is_null() ? value : nullptr;
}

void Fields::refuse(std::string_view name, std::string_view advice) {
  if (problem_) return;
  problem_ = {problems::bad_field,
              fmt::format("Give `{}{}` as {}.", within_.empty() || index_ ? "" : fmt::format("{}.", within_),
                          name, advice),
              fmt::format("{}/{}", pointer(), name)};
}

std::optional<u64> Fields::number(std::string_view name) const {
  const JsonValue* value = find(name);
  return value != nullptr && value->is_string() ? parse_canonical_number(value->get_string()) : std::nullopt;
}

AccountId Fields::account(std::string_view name) {
  const auto given = number(name);
  if (!given) refuse(name, "a string that holds an account's number, such as \"17\"");
  return given.value_or(0);
}

Amount Fields::amount(std::string_view name) {
  const Amount given = number(name).value_or(0);
  if (given != 0 && given <= limits::money) return given;
  refuse(name, fmt::format("a string of digits in minor units, from \"1\" to \"{}\": \"2500\" for 25.00. "
                           "A JSON number could lose digits",
                           limits::money));
  return 0;
}

u32 Fields::count(std::string_view name, u32 max, std::string_view unit) {
  const u64 given = number(name).value_or(0);
  if (given != 0 && given <= max) return static_cast<u32>(given);
  refuse(name, fmt::format("a string of digits, from \"1\" to \"{}\" {}", max, unit));
  return 0;
}

Position Fields::position(std::string_view name) {
  const auto given = number(name);
  if (!given) refuse(name, "a string that holds its event's `position`, such as \"17\"");
  return given.value_or(0);
}

RoutingNumber Fields::routing() {
  const JsonValue* value = find("routing");
  const auto routing =
      value != nullptr && value->is_string() ? parse_routing(value->get_string()) : std::nullopt;
  if (!routing)
    refuse("routing", "a string of nine digits whose check digit is right, such as \"231380104\"");
  return routing.value_or(0);
}

Party Fields::party() {
  return {text("account", is_customer_account,
               "a string of 1 to 34 printable ASCII characters, with no space at either end"),
          text("name", is_name, "a string of 1 to 70 bytes of UTF-8, on one line")};
}

ReturnCode Fields::return_code(std::string_view name) {
  const JsonValue* value = find(name);
  const auto code =
      value != nullptr && value->is_string() ? parse_return_code(value->get_string()) : std::nullopt;
  if (!code) refuse(name, "four capital letters or digits, such as \"AC04\"");
  return code.value_or(ReturnCode{});
}

AccountState Fields::account_state() {
  const JsonValue* value = find("state");
  const auto state =
      value != nullptr && value->is_string() ? parse_account_state(value->get_string()) : std::nullopt;
  if (!state) refuse("state", R"("active", "debits_blocked", "frozen" or "closed")");
  return state.value_or(AccountState::active);
}

bool Fields::flag(std::string_view name) {
  const JsonValue* value = find(name);
  if (value == nullptr) return false;
  if (!value->is_bool()) refuse(name, "true or false, without quotation marks");
  return value->is_bool() && value->get_bool();
}

std::optional<MemberId> Fields::member(std::string_view name) {
  const JsonValue* value = find(name);
  if (value == nullptr) return std::nullopt;
  if (value->is_int64() && std::in_range<MemberId>(value->get_int64()))
    return static_cast<MemberId>(value->get_int64());
  refuse(name, "a member's number, without quotation marks, such as 3");
  return std::nullopt;
}

Reference Fields::reference() {
  const JsonValue* value = find("reference");
  if (value == nullptr) return {};
  const auto given = value->is_string() ? parse_reference(value->get_string()) : std::nullopt;
  if (!given) refuse("reference", "a string of up to 16 ASCII characters, or of 32 hexadecimal digits");
  return given.value_or(Reference{});
}

std::string Fields::text(std::string_view name, bool (*is_valid)(std::string_view), std::string_view advice) {
  const JsonValue* value = find(name);
  if (value == nullptr) return {};
  const std::string_view given = value->is_string() ? value->get_string() : std::string_view();
  if (!given.empty() && is_valid(given)) return std::string(given);
  refuse(name, advice);
  return {};
}

std::string Fields::end_to_end_id() {
  return text("end_to_end_id", is_end_to_end_id, "a string of 1 to 35 printable ASCII characters");
}

std::string Fields::remittance() {
  return text("remittance", is_remittance, "a string of 1 to 140 characters");
}

}  // namespace keelhold
