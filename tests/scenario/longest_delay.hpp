#pragma once

#include "base/time.hpp"

namespace keelhold::sim {

// The longest that f seats can delay a payment, as docs/internals/protocol.md states it, with a delay of 2
// ms.
constexpr Duration longest_delay(int f) {
  return (2 + 3 * f) * (250ms + 6 * 2ms) + (2 + f) * 100ms;
}

}  // namespace keelhold::sim
