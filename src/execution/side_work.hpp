#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>

namespace keelhold {

// Tasks that a job puts aside. They run one at a time and in order: on a second thread if one comes to help,
// and otherwise in finish(). So the job never waits for a helper to arrive, and ends alike without one.
class SideWork {
 public:
  // For the job's thread.
  void open();
  void post(std::function<void()> task);
  // Returns when every task has run.
  void finish();
  void close();

  // For the second thread. Returns at close(), or if the job is not about to open this.
  void help();

 private:
  enum class Phase : unsigned char { awaited, open, closed };

  void run_next(std::unique_lock<std::mutex>& lock);

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::function<void()>> tasks_;
  bool is_task_running_ = false;
  Phase phase_ = Phase::awaited;
};

}  // namespace keelhold
