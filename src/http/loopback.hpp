#pragma once

#include <string_view>

#include "base/bytes.hpp"

namespace keelhold {

inline bool is_loopback(u32 ip) {
  return ip >> 24 == 127;
}

// Whether a Host header does. A web page can have its own name resolve to 127.0.0.1, but it cannot change
// what the browser sends there.
bool names_loopback(std::string_view host);

}  // namespace keelhold
