#pragma once

#include "client/core/jitter.hpp"

namespace keelhold {

// The pause that a gateway's query retries share. When history is overloaded or away, each new query would
// otherwise begin with quick retries again, and the retries of all gateways would keep it overloaded.
class RetryPause {
 public:
  RetryPause(Runtime& runtime, Duration max) : runtime_(runtime), max_(max) {}

  // When a query may be tried again whose last try was `sent` then. It is stuck once every open door has
  // failed it, so an honest one has. `own_pause` follows from its own failures.
  Time on_failure(Time sent, Duration own_pause, bool is_stuck) {
    const Time now = runtime_.now();
    if (now > doubled_at_ + memory) pause_ = {};
    // Once a round trip, as in TCP.
    if (is_stuck && sent >= doubled_at_) {
      pause_ = std::clamp(2 * pause_, first, max_);
      doubled_at_ = now;
    }
    const Time due = std::max(now + jittered(runtime_, own_pause), sent + jittered(runtime_, pause_));
    if (!is_stuck) return due;
    const Time turn = std::clamp(next_turn_, now, now + max_wait_for_turn);
    next_turn_ = turn + std::min(std::max(own_pause, pause_), max_turn);
    return std::max(due, turn);
  }

  void on_answer(Duration took) {
    pause_ = std::min(pause_, std::max(pause_ / 2, 2 * took));
    if (pause_ < first) pause_ = {};
    next_turn_ = std::min(next_turn_, runtime_.now() + pause_);
  }

 private:
  static constexpr Duration first = 100ms;
  static constexpr Duration memory = 30s;
  // Stuck queries take turns, so that many cost no more than a few.
  static constexpr Duration max_turn = 1s;
  static constexpr Duration max_wait_for_turn = 16s;

  Runtime& runtime_;
  Duration max_;
  Duration pause_{};
  Time doubled_at_;
  Time next_turn_;
};

}  // namespace keelhold
