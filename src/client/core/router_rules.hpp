#pragma once

// What the source files of Router share.

#include "client/core/router.hpp"

namespace keelhold {

inline constexpr Duration time_per_operation = 40us;
// Every score may date from one bad spell long ago.
inline constexpr Duration hedge_timeout_max = 250ms;

// In an overload all doors have long queues, and a request that stood in two would be executed twice. A door
// that lies about its wait only keeps a copy from itself, which it could have dropped anyway.
inline bool is_much_quicker(Duration told_wait, Duration waited) {
  return told_wait <= waited / 2;
}

inline bool submits_payment(const ToDoor& submit) {
  const auto* request = std::get_if<GatewayRequest>(&std::get<Submit>(submit).request);
  return request != nullptr && may_write(request->command);
}

}  // namespace keelhold
