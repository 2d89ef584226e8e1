#pragma once

#include "protocol/addresses.hpp"

namespace keelhold {

// As parse_address(), or a host's name and a port, which gives all its addresses. It blocks.
Expected<std::vector<Address>> resolve_address(const std::string& text);

}  // namespace keelhold
