#pragma once

#include <string>

#include "base/ip_address.hpp"

namespace keelhold {

// In a report, the source of a flood in which no address stands out. No connection comes from this one.
inline constexpr IpAddress many_addresses{};

inline std::string describe_flood_source(const IpAddress& source) {
  return source == many_addresses ? "a crowd of addresses" : ip_to_string(source);
}

}  // namespace keelhold
