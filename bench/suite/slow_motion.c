// Preloaded into every process, it makes their clocks and sleeps SLOWDOWN times slower between two moments.
// The kernel's own timers, such as TCP's, keep their pace.

#include <dlfcn.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>

#define CALL_REAL(name, ...) \
  ({ static __typeof__(name)* real; (real ? real : (real = dlsym(RTLD_NEXT, #name)))(__VA_ARGS__); })

static const long second = 1000000000;

// In nanoseconds of the real CLOCK_MONOTONIC.
struct Plan {
  long slow_from;
  long slow_until;
  long wall_offset;
};

static volatile struct Plan* plan;

__attribute__((constructor)) static void start(void) {
  if (plan) return;
  const int file = open(SHIFT, O_RDONLY);
  plan = mmap(0, sizeof *plan, PROT_READ, MAP_PRIVATE, file, 0);
  close(file);
}

static long to_ns(struct timespec time) {
  return time.tv_sec * second + time.tv_nsec;
}

static struct timespec from_ns(long time) {
  return (struct timespec){time / second, time % second};
}

static long real_now(void) {
  struct timespec time;
  start();
  CALL_REAL(clock_gettime, CLOCK_MONOTONIC, &time);
  return to_ns(time);
}

static long slow_now(clockid_t clock) {
  const long now = real_now();
  const long slow = (now < plan->slow_until ? now : plan->slow_until) - plan->slow_from;
  const long lag = slow > 0 ? slow - slow / SLOWDOWN : 0;
  return now - lag + (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE ? plan->wall_offset : 0);
}

static long stretched(long duration) {
  const long now = real_now();
  return duration > 0 && plan->slow_from <= now && now < plan->slow_until ? duration * SLOWDOWN : duration;
}

static struct timespec real_deadline(clockid_t clock, struct timespec deadline) {
  return from_ns(real_now() + stretched(to_ns(deadline) - slow_now(clock)));
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  if (clock < 0 || clock == CLOCK_PROCESS_CPUTIME_ID || clock == CLOCK_THREAD_CPUTIME_ID)
    return CALL_REAL(clock_gettime, clock, time);
  *time = from_ns(slow_now(clock));
  return 0;
}

int nanosleep(const struct timespec* duration, struct timespec* left) {
  const struct timespec longer = from_ns(stretched(to_ns(*duration)));
  return CALL_REAL(nanosleep, &longer, left);
}

int poll(struct pollfd* files, nfds_t count, int timeout_ms) {
  return CALL_REAL(poll, files, count, (int)stretched(timeout_ms));
}

int epoll_wait(int epoll, struct epoll_event* events, int count, int timeout_ms) {
  return CALL_REAL(epoll_wait, epoll, events, count, (int)stretched(timeout_ms));
}

int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                           const struct timespec* deadline) {
  const struct timespec later = real_deadline(clock, *deadline);
  return CALL_REAL(pthread_cond_clockwait, condition, mutex, CLOCK_MONOTONIC, &later);
}

// Keelhold sets only relative timers, which do not repeat.
int timerfd_settime(int timer, int flags, const struct itimerspec* setting, struct itimerspec* old) {
  const struct itimerspec longer = {.it_value = from_ns(stretched(to_ns(setting->it_value)))};
  return CALL_REAL(timerfd_settime, timer, flags, &longer, old);
}
