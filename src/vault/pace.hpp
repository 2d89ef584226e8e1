#pragma once

#include <algorithm>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace keelhold {

// Holds work to a rate. Work is paid for after it is allowed, so no piece is ever too large to start.
class Pace {
 public:
  // Zero means no limit.
  explicit Pace(u64 per_second) : per_second_(per_second) {}

  bool allows(Time now) const { return free_at_ <= now; }
  Time free_at() const { return free_at_; }

  void spend(Time now, u64 amount) {
    if (per_second_ == 0) return;
    free_at_ = std::max(free_at_, now - burst) + Duration(amount * 1'000'000 / per_second_);
  }

 private:
  static constexpr Duration burst = 100ms;

  u64 per_second_;
  Time free_at_;
};

}  // namespace keelhold
