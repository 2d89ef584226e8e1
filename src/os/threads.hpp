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

// On a busy core, `lowered` gets a third of a normal thread's time, and `background` a tenth. `prompt` is
// normal, with take_short_turns().
enum class Priority : u8 { prompt, normal, lowered, background };

// For a thread that every payment waits for. It gets no more of a core, but when it wakes it need not wait
// for another thread's turn to end. The threads that it starts do not inherit this. It does nothing before
// Linux 6.12. See journal/the-ordering-path.md.
void take_short_turns();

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
