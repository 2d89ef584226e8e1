#pragma once

#include "sim/siege_watch.hpp"

namespace keelhold::sim {

// The longest that f seats can delay a payment, as docs/internals/protocol.md states it, with a delay of 2
// ms.
constexpr Duration longest_delay(int f) {
  return longest_delay(f, 2ms);
}

}  // namespace keelhold::sim
