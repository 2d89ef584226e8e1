#pragma once

#include <algorithm>
#include <optional>

#include "base/ids.hpp"
#include "base/time.hpp"

namespace keelhold {

// Tells a successor whether it reaches a checkpoint sooner by fetching it than by replaying the blocks before
// it. Both speeds depend on the ledger, the load and the host, so it measures them.
class ReplayPace {
 public:
  void on_fetch_ended(Height height, Duration fetch_time, Time now) {
    fetch_time_ = std::max(fetch_time, min_fetch_time);
    sample_from_ = height;
    sample_began_ = now;
    blocks_per_fetch_.reset();
  }

  // In every poll.
  void on_height(Height executed, Time now) {
    if (!fetch_time_ || now < sample_began_ + *fetch_time_) return;
    const auto blocks = static_cast<double>(executed.value - sample_from_.value);
    blocks_per_fetch_ = static_cast<u64>(blocks * in_seconds(*fetch_time_) / in_seconds(now - sample_began_));
    sample_from_ = executed;
    sample_began_ = now;
  }

  // Any checkpoint above this is worth fetching. Nothing until both speeds are known.
  std::optional<Height> reach_during_a_fetch(Height executed) const {
    return blocks_per_fetch_ ? std::optional(executed + *blocks_per_fetch_) : std::nullopt;
  }

 private:
  // A shorter sample would measure the wait for the first blocks, and a jump would save too little.
  static constexpr Duration min_fetch_time = 1s;

  std::optional<Duration> fetch_time_;
  Height sample_from_;
  Time sample_began_;
  std::optional<u64> blocks_per_fetch_;
};

}  // namespace keelhold
