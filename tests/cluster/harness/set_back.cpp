// Preloaded into a program, this sets its wall clock back an hour once the file $SET_BACK_FILE exists. If
// $SET_BACK_ONLY is given, that must be among its arguments. A test must not set the machine's own clock.

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <ctime>

namespace {

bool is_chosen = true;

// The C library passes a program's arguments to the constructors of its libraries.
__attribute__((constructor)) void choose(int count, char** arguments) {
  const char* only = std::getenv("SET_BACK_ONLY");
  is_chosen = only == nullptr || std::any_of(arguments, arguments + count, [&](const char* argument) {
                return std::strstr(argument, only) != nullptr;
              });
}

}  // namespace

extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  if (syscall(SYS_clock_gettime, clock, time) != 0) return -1;
  const char* file = std::getenv("SET_BACK_FILE");
  if (is_chosen && clock == CLOCK_REALTIME && file != nullptr && access(file, F_OK) == 0)
    time->tv_sec -= 3600;
  return 0;
}
