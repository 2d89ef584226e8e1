#pragma once

#include <chrono>

namespace keelhold {

using Duration = std::chrono::microseconds;

// Wall-clock time, as a process sees it: it never goes back.
using Time = std::chrono::sys_time<Duration>;

inline constexpr Time never = Time::max();

using namespace std::chrono_literals;

// Since 1970, and far enough from the end of the range that no sum or difference of two overflows.
constexpr bool is_date(Time time) {
  return time >= Time{} && time < Time{Duration::max() / 2};
}

inline double in_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace keelhold
