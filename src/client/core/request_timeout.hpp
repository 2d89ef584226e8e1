#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace keelhold {

// When a request is late. Answers only ever shorten this timeout, so no door can stretch it by slowing down.
// It at least doubles when a race shows that all doors are slow, and takes `memory` answers to lose two
// thirds of that. So needless races are rare at any latency, which is what a retry budget would ensure.
class RequestTimeout {
 public:
  static constexpr Duration min = 30ms;

  explicit RequestTimeout(std::size_t doors) : memory_(answers_per_door * static_cast<int>(doors)) {}

  Duration get() const { return timeout_; }
  // When the other doors are asked. That is cheap, since they hold the question while they are no quicker. So
  // it does not wait for a timeout that is only a guess, nor for one that stalls may have left behind.
  Duration ask_after() const { return std::min(timeout_, answers_ == 0 ? first_ask_ : latest_ask); }
  // An answer that takes no longer is as quick as usual.
  Duration in_time() const {
    return answers_ == 0 ? timeout_ : std::clamp(2 * usual_, timeout_ / 4, timeout_);
  }

  // The shortest wait that any door tells of counts. So a liar can cause one early race, and no delay.
  void on_told(Duration usual_wait) {
    if (usual_wait > 0us)
      first_ask_ = std::min(first_ask_, std::max(std::min(usual_wait, max) * 5 / 2, min_first_ask));
  }

  void on_answer(Duration took) {
    answers_ = std::min(answers_ + 1, memory_);
    usual_ += (took - usual_) / std::min(answers_, took < usual_ / 4 ? 2 : 8);
    const Duration fitting = std::max(min, usual_ * 5 / 2 + slack);
    if (timeout_ > fitting) timeout_ -= (timeout_ - fitting) / answers_;
    // The slow spell is over, and hostile doors must not inherit its timeout.
    if (timeout_ > prompt && took < timeout_ / 8) timeout_ = std::max(prompt, timeout_ / 2);
  }

  // No door has answered a late request within `waited`. The first time, that may have been a mere stall.
  void back_off(Duration waited) {
    timeout_ = std::min(2 * std::max(timeout_, timeout_ > 2 * prompt ? waited : 0us), max);
    if (answers_ > 0) answers_ = memory_;
  }

  // The doors that were all slow may all have been hostile.
  void on_exchange() { timeout_ = std::min(timeout_, 2 * prompt); }

 private:
  static constexpr Duration slack = 20ms;
  // Doubled once, it still lets a request get past f hostile doors in 500 ms.
  static constexpr Duration prompt = 200ms;
  static constexpr Duration max = 16s;
  static constexpr Duration min_first_ask = 40ms;
  // An overload that is deeper than this costs each spare door one question in twice this time, at most.
  static constexpr Duration latest_ask = 2s;
  // A race costs a message to each door.
  static constexpr int answers_per_door = 16;

  int memory_;
  Duration first_ask_ = latest_ask;
  int answers_ = 0;  // the first few count for more
  Duration usual_{};
  Duration timeout_ = 2 * prompt;
};

}  // namespace keelhold
