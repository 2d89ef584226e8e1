#pragma once

#include <atomic>

#include "base/error.hpp"
#include "base/time.hpp"

namespace keelhold {

// Wall time that never goes back. It follows the system's clock forwards. When that is set back, this one
// goes on at its usual pace, so that no lease can be prolonged. But after a step of no more than twice the
// skew, it runs slow until they meet, or a small step forwards and back would leave it ahead for good. Any
// thread may use it.
class Clock {
 public:
  Time now();

  // now(), given what the wall clock and the clock that counts from boot show.
  Time advance(Time wall, Duration since_boot);

 private:
  std::atomic<Duration> latest_boot_time_{Duration::min()};
  std::atomic<Duration> latest_slewed_boot_time_{Duration::min()};
};

// Fails if the system's clock has been set back far behind `own`, which a Clock has just shown. The process
// must then end, or a clock that was ahead once would be so for ever.
Expected<> check_not_set_back(Time own);

}  // namespace keelhold
