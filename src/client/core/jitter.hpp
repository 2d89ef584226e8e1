#pragma once

#include "base/runtime.hpp"

namespace keelhold {

// Anywhere from `least` to `most`, so that gateways that saw the same event do not act on it together.
inline Duration between(Runtime& runtime, Duration least, Duration most) {
  return least + Duration(runtime.random() % (static_cast<u64>((most - least).count()) + 1));
}

inline Duration jittered(Runtime& runtime, Duration most) {
  return between(runtime, most / 2, most);
}

inline Duration doubled(Duration first, u32 times, Duration most) {
  return std::min(first * (1 << std::min(times, 20U)), std::max(first, most));
}

// Keeps the earliest of the times offered that is still to come.
class WakeTime {
 public:
  explicit WakeTime(Time now) : now_(now) {}

  void offer(Time time) {
    if (time > now_) earliest_ = std::min(earliest_, time);
  }
  Time earliest() const { return earliest_; }

 private:
  Time now_;
  Time earliest_ = never;
};

}  // namespace keelhold
