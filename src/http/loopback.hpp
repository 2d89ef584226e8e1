#pragma once

#include <string_view>

namespace keelhold {

// Whether a Host header names this machine. A web page can have its own name resolve to 127.0.0.1, but it
// cannot change what the browser sends there.
bool names_loopback(std::string_view host);

}  // namespace keelhold
