#pragma once

#include "bench/rows.hpp"
#include "client/core/router.hpp"
#include "client/local_gateways.hpp"

namespace keelhold::bench {

struct RunOptions {
  std::filesystem::path record;  // each is left out if empty
  std::filesystem::path timeline;
  std::size_t threads = 0;      // zero: enough for the calls, within the cores
  double calls_per_second = 0;  // at most, if that is known
  bool is_impatient = false;    // see Impatience
  Part part;
  std::optional<Time> start;  // if none, as soon as the gateways are connected
};

struct Summary {
  u64 offered = 0;
  u64 answered = 0;
  u64 unknown = 0;
  u64 duration_us = 0;
  u64 p50_us = 0;
  u64 p99_us = 0;
  u64 p999_us = 0;
  u64 max_us = 0;
  u64 worst_gateway_p99_us = 0;
  u64 longest_gap_us = 0;
  u64 longest_lag_us = 0;
  RouterCounts counts;
};

// Offers the rows to the cluster, each when it is due, whatever became of earlier ones. A wrong answer ends
// the run with an error. Forks, so the calling process must have no other threads.
Expected<Summary> run(const LocalGateways& local, RowSource& source, const RunOptions& options);

}  // namespace keelhold::bench
