// Preloaded into a program, this sets its wall clock back an hour once the file $SET_BACK_FILE exists. A test
// must not set the machine's own. With $STOPPED_AT, the clock stands still at that second.

#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <ctime>

extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  if (syscall(SYS_clock_gettime, clock, time) != 0) return -1;
  const char* file = std::getenv("SET_BACK_FILE");
  if (clock == CLOCK_REALTIME && file != nullptr && access(file, F_OK) == 0) time->tv_sec -= 3600;
  const char* stopped = std::getenv("STOPPED_AT");
  if (clock == CLOCK_REALTIME && stopped != nullptr) *time = {std::strtol(stopped, nullptr, 10), 0};
  return 0;
}
