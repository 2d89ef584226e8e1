#pragma once

// What the source files of Router share.

#include "client/core/router.hpp"

namespace keelhold {

inline constexpr Duration time_per_operation = 40us;

inline bool submits_payment(const ToDoor& submit) {
  const auto* request = std::get_if<GatewayRequest>(&std::get<Submit>(submit).request);
  return request != nullptr && may_write(request->command);
}

}  // namespace keelhold
