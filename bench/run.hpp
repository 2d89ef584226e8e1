#pragma once

#include "bench/summary.hpp"
#include "client/local_gateways.hpp"

namespace keelhold::bench {

struct RunOptions {
  std::filesystem::path record;  // each is left out if empty
  std::filesystem::path timeline;
  std::size_t threads = 0;      // at least; zero: enough for the calls, within the cores
  double calls_per_second = 0;  // at most, if that is known
  // See Impatience, and `--impatient` in src/cli/bench.cpp for why it is off and when to turn it on.
  bool is_impatient = false;
  u64 hold_percent = 0;
  GatewayId followers = 0;  // the gateways below this number follow their feeds
  Part part;
  std::optional<Time> start;  // if none, as soon as the gateways are connected
};

// Offers the rows to the cluster, each when it is due, whatever became of earlier ones. A wrong answer ends
// the run with an error. Forks, so the calling process must have no other threads.
Expected<Summary> run(const LocalGateways& local, RowSource& source, const RunOptions& options);

}  // namespace keelhold::bench
