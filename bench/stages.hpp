#pragma once

// Where the sampled transfers' time went, from when each was due until its answer was verified.

#include "bench/histogram.hpp"
#include "protocol/trace.hpp"

namespace keelhold::bench {

struct StageSummary {
  std::string_view name;
  u64 p50_us = 0;
  u64 p99_us = 0;
  double mean_us = 0;
  // Among the slowest 1% of the sampled transfers. Unlike percentiles, these add up to those transfers' wait.
  double slowest_mean_us = 0;
};

// Of fixed size, and all zeros when empty, so that it can lie in shared memory. Only one thread writes it.
class StageTable {
 public:
  // The first stage is the load generator's own lag, and those of a Trace follow.
  static constexpr std::size_t stages = 1 + stage_count;

  void add(u64 lag_us, const Trace& trace, u64 transfers);
  StageTable& operator+=(const StageTable& other);

  u64 transfers() const { return transfers_; }
  // Empty if no transfer was sampled.
  std::vector<StageSummary> summarise() const;

 private:
  // The transfers whose whole wait falls in one bucket.
  struct Band {
    u64 transfers;
    std::array<u64, stages> total_us;
  };

  double mean_of_slowest(std::size_t stage, double share) const;

  u64 transfers_;
  std::array<Histogram::Counts, stages> counts_;
  std::array<Band, Histogram::buckets> bands_;
};

}  // namespace keelhold::bench
