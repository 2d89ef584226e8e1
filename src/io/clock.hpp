#pragma once

#include <atomic>

#include "base/time.hpp"

namespace keelhold {

// Wall time that never goes back. It follows the system's clock forwards. When that is set back, this one
// goes on at its usual pace, so that no lease can be prolonged. Any thread may use it.
class Clock {
 public:
  Time now();

  // now(), given what the wall clock and the clock that counts from boot show.
  Time advance(Time wall, Duration since_boot);

 private:
  std::atomic<Duration> latest_boot_time_{Duration::min()};
};

}  // namespace keelhold
