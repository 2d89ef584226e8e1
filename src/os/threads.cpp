#include "os/threads.hpp"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <tuple>

namespace keelhold {
namespace {

constexpr std::size_t max_thread_name = 15;
// About as long as such a thread works before it sleeps again. Linux's default is 3 ms.
constexpr u64 short_turn_ns = 300'000;

// The kernel's sched_attr, which Debian 12's C library does not declare.
struct SchedulingAttributes {
  static constexpr u64 reset_on_fork = 1;

  u32 size = sizeof(SchedulingAttributes);
  u32 policy = SCHED_OTHER;
  u64 flags = reset_on_fork;
  int niceness = 0;
  u32 priority = 0;
  u64 runtime_ns = 0;
  u64 deadline_ns = 0;
  u64 period_ns = 0;
};

int niceness_of(Priority priority) {
  if (priority == Priority::background) return 10;
  return priority == Priority::lowered ? 5 : 0;
}

}  // namespace

void take_short_turns() {
  const SchedulingAttributes wanted{.niceness = getpriority(PRIO_PROCESS, 0), .runtime_ns = short_turn_ns};
  syscall(SYS_sched_setattr, 0, &wanted, 0);
}

std::size_t available_cores() {
  cpu_set_t allowed;
  if (sched_getaffinity(0, sizeof allowed, &allowed) == 0)
    return static_cast<std::size_t>(CPU_COUNT(&allowed));
  return std::max(1U, std::thread::hardware_concurrency());
}

SignalsBlocked::SignalsBlocked() {
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before_);
}

SignalsBlocked::~SignalsBlocked() {
  pthread_sigmask(SIG_SETMASK, &before_, nullptr);
}

std::thread start_thread(std::string name, Priority priority, std::function<void()> body) {
  const SignalsBlocked blocked;
  return std::thread([name = std::move(name), priority, body = std::move(body)] {
    pthread_setname_np(pthread_self(), name.substr(0, max_thread_name).c_str());
    // On Linux each thread has a niceness of its own.
    std::ignore = nice(niceness_of(priority));
    if (priority == Priority::prompt) take_short_turns();
    body();
  });
}

WorkerPool::WorkerPool(std::string name, Priority priority, std::size_t max_threads)
    : name_(std::move(name)), priority_(priority), max_threads_(std::max<std::size_t>(max_threads, 1)) {}

WorkerPool::~WorkerPool() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  wake_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

// Waking a thread costs as much as a small job, so the caller wakes one at most, and that one wakes the next.
void WorkerPool::submit(std::function<void()> job) {
  bool is_first = false;
  {
    const std::lock_guard lock(mutex_);
    is_first = jobs_.empty();
    jobs_.push_back(std::move(job));
    if (jobs_.size() > idle_ && threads_.size() < max_threads_) {
      threads_.push_back(start_thread(name_, priority_, [this] { work(); }));
    }
  }
  if (is_first) wake_.notify_one();
}

void WorkerPool::work() {
  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_;
    wake_.wait(lock, [this] { return stopping_ || !jobs_.empty(); });
    --idle_;
    if (stopping_) return;
    std::function<void()> job = std::move(jobs_.front());
    jobs_.pop_front();
    const bool has_more = !jobs_.empty();
    lock.unlock();
    if (has_more) wake_.notify_one();
    job();
    job = nullptr;
    lock.lock();
  }
}

}  // namespace keelhold
