#pragma once

#include <deque>
#include <latch>
#include <mutex>
#include <optional>

#include "os/event_loop.hpp"

namespace keelhold::bench {

// Runs drivers on as few threads as their load needs. Waking a thread costs more than signing a request, so
// quiet drivers share one. A busy driver is left one to itself, and so delays no other.
class DriverPool {
 public:
  struct Job {
    EventLoop* loop = nullptr;
    // As for EventLoop::run(). Nothing once the job is over.
    std::function<std::optional<Time>()> poll;
    // Until then its load says nothing of what is to come.
    std::function<bool()> is_under_way;
  };

  // Until all jobs are over.
  static void run(std::vector<Job> jobs, std::size_t max_threads);

 private:
  using Instant = std::chrono::steady_clock::time_point;

  // Only its present thread uses it.
  struct Guest {
    Job job;
    std::size_t thread = 0;
    std::optional<Watch> watch;
    std::optional<Timer> timer;
    double load = 0;  // the part of a thread's time that it has lately taken
    Instant reviewed;
    Instant::duration busy{};  // since then
  };

  DriverPool(std::size_t jobs, std::size_t max_threads);

  void move(Guest& guest, std::size_t thread);
  void take_turn(Guest& guest, bool has_events);
  void review(Guest& guest, Instant now);

  std::latch unfinished_;
  std::deque<Guest> guests_;
  std::mutex mutex_;  // for the next two
  std::vector<double> loads_;
  std::vector<std::unique_ptr<LoopThread>> threads_;  // each starts when it is first needed
};

// For a driver whose `load` is part of that of thread `own`.
std::size_t best_thread(const std::vector<double>& loads, std::size_t own, double load);

}  // namespace keelhold::bench
