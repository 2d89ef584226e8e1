#pragma once

#include <algorithm>
#include <utility>

#include "base/time.hpp"

namespace keelhold {

// What needless hedges have shown: that the whole cluster is slow. Each further copy would add to the cause,
// so for a while a request is late only after twice as long as the last of those hedges' took.
class SlowSpell {
 public:
  void on_needless_hedge(Duration waited, Time now) {
    if (!std::exchange(has_had_one_, true)) return;  // which may have met a stall that is over
    timeout_ = std::min(2 * waited, max_timeout);
    until_ = now + timeouts_believed * timeout_;
  }

  // At a timely answer, or a hedge that helped.
  void end() { *this = {}; }

  // Zero unless there is such a spell.
  Duration timeout(Time now) const { return now < until_ ? timeout_ : Duration{}; }

  // No request that has waited `since` then is late before this.
  Time excuses_until(Time since) const { return std::min(since + timeout_, until_); }

 private:
  static constexpr Duration max_timeout = 5s;
  // Then one hedge tries again, or a door could stay that slow after the cluster has recovered.
  static constexpr int timeouts_believed = 4;

  bool has_had_one_ = false;
  Duration timeout_{};
  Time until_;
};

}  // namespace keelhold
