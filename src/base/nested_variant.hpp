#pragma once

#include <type_traits>
#include <variant>

namespace keelhold {

template <class T, class Value>
inline constexpr bool may_hold = std::is_same_v<T, Value>;
template <class T, class... Kinds>
inline constexpr bool may_hold<T, std::variant<Kinds...>> =
    std::is_same_v<T, std::variant<Kinds...>> || (may_hold<T, Kinds> || ...);

// The T inside `value`, however deeply its variants nest. Null if it holds something else. It looks only
// where a T can be: std::visit would instantiate every alternative for every T, which is slow to compile.
template <class T, std::size_t index = 0, class Value>
const T* as(const Value& value) {
  if constexpr (std::is_same_v<T, Value>) {
    return &value;
  } else if constexpr (may_hold<T, Value>) {
    if constexpr (may_hold<T, std::variant_alternative_t<index, Value>>) {
      if (const auto* inner = std::get_if<index>(&value)) return as<T>(*inner);
    }
    if constexpr (index + 1 < std::variant_size_v<Value>) return as<T, index + 1>(value);
  }
  return nullptr;
}

}  // namespace keelhold
