#pragma once

#include "base/allowance.hpp"
#include "base/bytes.hpp"

namespace keelhold {

// An allowance of so many bytes, or look-ups, a second.
class Pace : public Allowance {
 public:
  // Zero means no limit.
  explicit Pace(u64 per_second) : Allowance(100ms), per_second_(per_second) {}

  void spend(Time now, u64 amount) {
    if (per_second_ != 0) Allowance::spend(now, Duration(amount * 1'000'000 / per_second_));
  }

 private:
  u64 per_second_;
};

}  // namespace keelhold
