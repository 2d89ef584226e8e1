#pragma once

#include "sim/plan.hpp"
#include "sim/stage.hpp"

namespace keelhold::sim {

struct RunResult {
  std::optional<std::string> failure;
  u64 trace = 0;  // a hash of every message and its time
  Counts counts;
};

// One seed, from a new cluster through a storm of faults to the final audit.
RunResult run_seed(u64 seed, Verbosity verbosity, Sizes sizes = Sizes::usual);
// The same in seats whose hosts are replaced after use.
RunResult run_fresh_hosts(u64 seed, Verbosity verbosity, Sizes sizes);
// The same with Restores. If more than f seats were old at once, it may end in `recover` instead.
RunResult run_restores(u64 seed, Verbosity verbosity, Sizes sizes = Sizes::usual);
// The same for day_plan(). It also fails unless the attacker did hold its seat.
RunResult run_day(u64 seed);

}  // namespace keelhold::sim
