#include "os/clock.hpp"

#include <ctime>

#include "protocol/limits.hpp"

namespace keelhold {
namespace {

Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000);
}

// Returns the new value.
Duration raise(std::atomic<Duration>& highest, Duration value) {
  Duration known = highest.load(std::memory_order_relaxed);
  while (known < value && !highest.compare_exchange_weak(known, value)) {
  }
  return std::max(known, value);
}

}  // namespace

Time Clock::now() {
  // In this order, a pause between the two readings cannot push the time ahead.
  const Time wall{read_clock(CLOCK_REALTIME)};
  return advance(wall, read_clock(CLOCK_BOOTTIME));
}

Time Clock::advance(Time wall, Duration since_boot) {
  const Duration boot_time = wall.time_since_epoch() - since_boot;
  Duration latest = raise(latest_boot_time_, boot_time);
  const Duration wanted = latest - boot_time <= 2 * limits::clock_skew ? boot_time : latest;
  // A boot time that is remembered with this added falls slowly, until it meets the one that is wanted.
  const Duration slewed = since_boot / limits::clock_slew;
  const Duration own = raise(latest_slewed_boot_time_, wanted + slewed) - slewed;
  // What has worn off must not count towards the next step. If another thread has got in first, it is newer.
  if (own < latest) latest_boot_time_.compare_exchange_strong(latest, own);
  return Time{own + since_boot};
}

Expected<> check_not_set_back(Time own) {
  const Duration lead = own - Time{read_clock(CLOCK_REALTIME)};
  // A clock that keeps within the skew never steps further than this.
  if (lead <= 2 * limits::clock_skew) return {};
  return failure("the system's clock was set back by {:.0f} s", in_seconds(lead));
}

}  // namespace keelhold
