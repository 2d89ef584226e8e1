#pragma once

#include "sim/stage.hpp"

namespace keelhold::sim {

struct RunResult {
  std::optional<std::string> failure;
  u64 trace = 0;  // a hash of every message and its time
  Counts counts;
};

// One seed, from a new cluster through a storm of faults to the final audit.
RunResult run_seed(u64 seed, Verbosity verbosity);

}  // namespace keelhold::sim
