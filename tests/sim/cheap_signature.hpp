#pragma once

#include "base/bytes.hpp"

namespace keelhold::sim {

// By all simulated processes together. It stands for the time that real signatures would have taken.
u64 signatures_checked();

}  // namespace keelhold::sim
