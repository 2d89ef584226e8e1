#include "bench/driver_pool.hpp"

#include <algorithm>
#include <ctime>
#include <numeric>
#include <utility>

namespace keelhold::bench {
namespace {

// A thread is filled up to the first load, and relieved above the second. Both leave room for a burst at
// twice the rate, since a busier thread sleeps less often.
constexpr double full_load = 0.4;
constexpr double crowded_load = 0.5;
// A move costs the driver its place in the cache.
constexpr double min_gain = 0.05;
// With more load than this for each thread that it may have, the pool is filling the machine. Its threads
// then sleep between turns, which saves more time in the queue for a core than it adds.
constexpr double gathering_load = 0.17;
constexpr Duration turn_per_load = 8ms;
constexpr Duration max_turn = 1500us;
constexpr Duration review_interval = 20ms;
constexpr std::chrono::duration<double> smoothing_time = 200ms;

// What this thread has used since it last asked. By the clock, a busy machine would seem to need more
// threads.
std::chrono::nanoseconds take_cpu_time() {
  thread_local std::chrono::nanoseconds taken{};
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  const auto used = std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  return used - std::exchange(taken, used);
}

}  // namespace

DriverPool::DriverPool(std::size_t jobs, std::size_t max_threads)
    : unfinished_(static_cast<std::ptrdiff_t>(jobs)),
      guests_(jobs),
      loads_(max_threads),
      threads_(max_threads) {}

void DriverPool::run(std::vector<Job> jobs, std::size_t max_threads) {
  DriverPool pool(jobs.size(), max_threads);
  for (std::size_t index = 0; index < jobs.size(); ++index) {
    Guest& guest = pool.guests_[index];
    guest.job = std::move(jobs[index]);
    guest.reviewed = Instant::clock::now();
    // It starts on all threads, since too few would delay the first rows.
    guest.load =
        full_load * std::min(static_cast<double>(max_threads) / static_cast<double>(jobs.size()), 1.0);
    const std::scoped_lock lock(pool.mutex_);
    pool.move(guest, index % max_threads);
  }
  pool.unfinished_.wait();
}

void DriverPool::move(Guest& guest, std::size_t thread) {
  guest.watch.reset();
  guest.timer.reset();
  guest.thread = thread;
  loads_[thread] += guest.load;
  if (!threads_[thread]) threads_[thread] = std::make_unique<LoopThread>("driver", Priority::normal);
  EventLoop& loop = threads_[thread]->loop();
  loop.post([this, &guest, &loop] {
    guest.watch.emplace(loop, guest.job.loop->descriptor(), [this, &guest] { take_turn(guest, true); });
    guest.timer.emplace(loop, [this, &guest] { take_turn(guest, false); }).set({});
  });
}

void DriverPool::take_turn(Guest& guest, bool has_events) {
  std::optional<Time> wanted;
  const Time wake =
      guest.job.loop->turn([&] { return (wanted = guest.job.poll()).value_or(never); }, has_events);
  if (!wanted) {
    guest.watch.reset();
    guest.timer.reset();
    return unfinished_.count_down();
  }
  guest.timer->set(wake);
  const Instant now = Instant::clock::now();
  guest.busy += take_cpu_time();
  if (now - guest.reviewed >= review_interval) review(guest, now);
}

void DriverPool::review(Guest& guest, Instant now) {
  const std::chrono::duration<double> passed = now - std::exchange(guest.reviewed, now);
  const double sample = std::exchange(guest.busy, {}) / passed;
  if (!guest.job.is_under_way()) return;
  // A flood counts at once.
  const double weight = sample > 2 * crowded_load ? 1 : std::min(passed / smoothing_time, 1.0);
  const double change = (sample - guest.load) * weight;
  const std::scoped_lock lock(mutex_);
  guest.load += change;
  loads_[guest.thread] += change;
  const double mean_load = std::reduce(loads_.begin(), loads_.end()) / static_cast<double>(loads_.size());
  const auto turn = std::chrono::duration_cast<Duration>(turn_per_load * (mean_load - gathering_load));
  threads_[guest.thread]->loop().set_least_turn(std::clamp<Duration>(turn, 0us, max_turn));
  const std::size_t best = best_thread(loads_, guest.thread, guest.load);
  if (best == guest.thread) return;
  loads_[guest.thread] -= guest.load;
  move(guest, best);
}

// The first thread that has room, so that the last ones fall idle.
std::size_t best_thread(const std::vector<double>& loads, std::size_t own, double load) {
  for (std::size_t thread = 0; thread < loads.size(); ++thread) {
    if (thread == own ? loads[own] <= crowded_load : loads[thread] + load <= full_load) return thread;
  }
  const auto idlest = std::ranges::min_element(loads);
  return *idlest + load + min_gain < loads[own] ? static_cast<std::size_t>(idlest - loads.begin()) : own;
}

}  // namespace keelhold::bench
