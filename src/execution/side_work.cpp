#include "execution/side_work.hpp"

#include "base/time.hpp"

namespace keelhold {
namespace {

// The two threads are woken together. But the simulator runs one job after another, so a helper that comes
// first must not stay.
constexpr Duration wait_for_job = 1ms;

}  // namespace

void SideWork::open() {
  const std::lock_guard lock(mutex_);
  phase_ = Phase::open;
}

void SideWork::post(std::function<void()> task) {
  {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
  }
  changed_.notify_all();
}

void SideWork::finish() {
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [this] { return !is_task_running_; });
    if (tasks_.empty()) return;
    run_next(lock);
  }
}

void SideWork::close() {
  {
    const std::lock_guard lock(mutex_);
    phase_ = Phase::closed;
  }
  changed_.notify_all();
}

void SideWork::help() {
  std::unique_lock lock(mutex_);
  if (!changed_.wait_for(lock, wait_for_job, [this] { return phase_ != Phase::awaited; })) return;
  while (true) {
    changed_.wait(lock, [this] { return phase_ == Phase::closed || (!tasks_.empty() && !is_task_running_); });
    if (phase_ == Phase::closed) return;
    run_next(lock);
    if (tasks_.empty()) changed_.notify_all();
  }
}

void SideWork::run_next(std::unique_lock<std::mutex>& lock) {
  std::function<void()> task = std::move(tasks_.front());
  tasks_.pop_front();
  is_task_running_ = true;
  lock.unlock();
  task();
  task = nullptr;
  lock.lock();
  is_task_running_ = false;
}

}  // namespace keelhold
