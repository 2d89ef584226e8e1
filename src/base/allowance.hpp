#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace keelhold {

// Holds work to a rate, each piece costing so much time. It is paid for after it is allowed, so no piece is
// ever too large to start. What is not spent is saved up, to a limit.
class Allowance {
 public:
  explicit Allowance(Duration most_saved) : most_saved_(most_saved) {}

  bool allows(Time now) const { return free_at_ <= now; }
  Time free_at() const { return free_at_; }
  void spend(Time now, Duration cost) { free_at_ = std::max(free_at_, now - most_saved_) + cost; }

 private:
  Duration most_saved_;
  Time free_at_;
};

}  // namespace keelhold
