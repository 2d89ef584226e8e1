#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace keelhold {

// Waits, counted in a few fixed buckets, so that it is small enough to travel in every report. One that was
// decoded may hold anything, and no function here minds.
struct WaitHistogram {
  static constexpr std::array<Duration, 20> bounds{1ms,   2ms,   3ms,  5ms,  7ms,  10ms,  15ms,
                                                   20ms,  25ms,  35ms, 50ms, 70ms, 100ms, 150ms,
                                                   250ms, 500ms, 1s,   2s,   5s,   10s};
  static constexpr std::size_t buckets = bounds.size() + 1;

  // Of the waits up to each bound and above the one before; then of all longer ones. Empty if none yet.
  std::vector<u64> counts;
  u64 total_us = 0;

  void add(Duration wait);
  u64 count_in(std::size_t bucket) const { return bucket < counts.size() ? counts[bucket] : 0; }

  // What has been added since this was `earlier`.
  WaitHistogram since(const WaitHistogram& earlier) const;
  // Interpolated as Prometheus does it, so never above the last bound. Nothing if there are no waits.
  std::optional<Duration> percentile(double share) const;
};

}  // namespace keelhold
