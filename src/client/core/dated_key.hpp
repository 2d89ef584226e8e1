#pragma once

#include <optional>
#include <string_view>

#include "base/runtime.hpp"

namespace keelhold {

// A key that is a UUIDv7 is never paid more than this long before its date. So a gateway needs its book only
// from then on. All gateways must agree on this, in every release.
inline constexpr Duration max_key_lead = 1min;

// The date of a UUIDv7 (RFC 9562) in its usual form of 36 characters, in either case. Nothing for other keys.
std::optional<Time> date_of_key(std::string_view key);

// The UUIDv7 of that date, to the millisecond, with the low 12 and 62 bits of `random`.
std::string dated_key(Time date, const std::array<u64, 2>& random);
std::string new_dated_key(Runtime& runtime);

}  // namespace keelhold
