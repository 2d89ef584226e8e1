#pragma once

#include <chrono>

namespace keelhold {

using Duration = std::chrono::microseconds;

// Wall-clock time, as a process sees it: it never goes back.
using Time = std::chrono::sys_time<Duration>;

inline constexpr Time never = Time::max();

using namespace std::chrono_literals;

inline double in_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace keelhold
