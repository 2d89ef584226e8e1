#pragma once

#include <utility>

#include "protocol/limits.hpp"

namespace keelhold {

// How many bytes a writer keeps unexecuted in its lane: the lane's recent rate, times the time that a batch
// may take. More would only queue at the replicas, where it makes an honest leader look late. At the door it
// is queued fairly, and dropped if its caller has gone.
class LaneWindow {
 public:
  void on_executed(std::size_t bytes, Duration quorum_delay, Time now) {
    const Duration elapsed = now - std::exchange(executed_at_, now);
    const Duration span = min_span + delays_in_span * quorum_delay;
    recent_bytes_ = recent_bytes_ * span / (span + elapsed) + bytes;
  }

  std::size_t bytes(Duration quorum_delay) const {
    return std::clamp(recent_bytes_, min_bytes, limits::lane_credit(quorum_delay));
  }

 private:
  // A little less than the backstop's patience, and about twice the longest that a batch needs.
  static constexpr Duration min_span = 200ms;
  static constexpr int delays_in_span = 6;
  static constexpr std::size_t min_bytes = 2 * limits::batch_bytes;

  std::size_t recent_bytes_ = 0;  // executed, and fading over the span
  Time executed_at_;
};

}  // namespace keelhold
