#pragma once

#include "client/core/envelope.hpp"
#include "gateway/json.hpp"
#include "protocol/call.hpp"

namespace keelhold {

// Reads the fields of one object in a request's body. It is strict: a misspelt or ambiguous field must not
// become a payment. `null` counts as absent. After a wrong field each reader gives its type's default, and
// checked() gives the first problem.
class Fields {
 public:
  // The object is the body; or its field `within`; or with `index` too, that element of the field.
  Fields(const JsonValue& value, std::initializer_list<std::string_view> known, std::string_view within = {},
         std::optional<std::size_t> index = std::nullopt);

  // Null if it is absent.
  const JsonValue* find(std::string_view name) const;
  // `advice` completes "Give `name` as".
  void refuse(std::string_view name, std::string_view advice);

  // These must be present.
  AccountId account(std::string_view name);
  Amount amount(std::string_view name);
  u32 count(std::string_view name, u32 max, std::string_view unit);  // from 1
  Position position(std::string_view name);
  RoutingNumber routing();
  ReturnCode return_code(std::string_view name = "code");
  AccountState account_state();

  // These may be absent.
  bool flag(std::string_view name);
  std::optional<MemberId> member(std::string_view name);
  Reference reference();
  std::string end_to_end_id();
  std::string remittance();
  Party party();

  template <class T>
  OrProblem<T> checked(T value) const {
    if (problem_) return tl::unexpected(*problem_);
    return value;
  }

 private:
  std::string pointer() const;
  std::optional<u64> number(std::string_view name) const;
  std::string text(std::string_view name, bool (*is_valid)(std::string_view), std::string_view advice);

  const JsonObject* object_;
  std::string_view within_;
  std::optional<std::size_t> index_;
  std::optional<Problem> problem_;
};

}  // namespace keelhold
