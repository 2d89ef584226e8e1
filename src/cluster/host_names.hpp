#pragma once

#include "protocol/genesis.hpp"

namespace keelhold {

// As parse_address(), but it also takes "db1.example.org:7000", and looks the name up now. The name must have
// exactly one IPv4 address, or else none and exactly one of IPv6.
Expected<Address> resolve_address(std::string_view text);

}  // namespace keelhold
