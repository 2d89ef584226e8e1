#pragma once

#include <algorithm>
#include <utility>

#include "base/time.hpp"

namespace keelhold {

// How many operations a gateway keeps in flight. More would only queue at a door, where they go stale, and
// would be sent again at each change of door.
class OperationWindow {
 public:
  void on_answer(std::size_t operations, bool has_queued, Time now) {
    recent_ = recent_ * span / (span + (now - std::exchange(answered_at_, now))) + operations;
    is_queueing_ = has_queued;
  }

  std::size_t size(Duration quickest_answer) const {
    const std::size_t most = min_size + operations_per_ms * static_cast<std::size_t>(quickest_answer / 1ms);
    return is_queueing_ ? std::clamp(recent_, min_size_in_queue, most) : most;
  }

 private:
  // What one gateway can use in a round trip.
  static constexpr std::size_t min_size = 16'000;
  static constexpr std::size_t operations_per_ms = 250;
  static constexpr std::size_t min_size_in_queue = 1000;
  // While answers are quicker than this, as on slow disks, the window grows.
  static constexpr Duration span = 1500ms;

  std::size_t recent_ = 0;  // operations that were answered, fading over the span
  Time answered_at_;
  bool is_queueing_ = false;
};

}  // namespace keelhold
