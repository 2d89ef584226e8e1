#pragma once

#include <condition_variable>
#include <csignal>
#include <deque>
#include <functional>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "base/bytes.hpp"

namespace keelhold {

// The value is the niceness. On a busy core, `lowered` gets a third of a normal thread's time, and
// `background` a tenth.
enum class Priority : u8 { normal = 0, lowered = 5, background = 10 };

// That this process may run on.
std::size_t available_cores();

// Threads that are started while this exists block all signals.
class SignalsBlocked {
 public:
  SignalsBlocked();
  SignalsBlocked(const SignalsBlocked&) = delete;
  ~SignalsBlocked();

 private:
  sigset_t before_{};
};

// `name` shows in profilers. The thread blocks all signals, so they go to the main thread.
std::thread start_thread(std::string name, Priority priority, std::function<void()> body);

// Starts jobs in order, on up to `max_threads` threads that are made when first needed.
class WorkerPool {
 public:
  WorkerPool(std::string name, Priority priority, std::size_t max_threads);
  // Waits for the jobs that are running, and drops the rest.
  ~WorkerPool();

  void submit(std::function<void()> job);

 private:
  void work();

  const std::string name_;
  const Priority priority_;
  const std::size_t max_threads_;

  std::mutex mutex_;
  std::condition_variable wake_;
  std::deque<std::function<void()>> jobs_;
  std::vector<std::thread> threads_;
  std::size_t idle_ = 0;
  bool stopping_ = false;
};

}  // namespace keelhold
