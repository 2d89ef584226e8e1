#pragma once

#include <deque>

#include "base/runtime.hpp"
#include "os/event_loop.hpp"
#include "os/logger.hpp"

namespace keelhold {

// The loop of a thread that runs pure logic, and that logic's Runtime. Workers start when first needed, so
// it is cheap to have several.
class LogicLoop final : public EventLoop, public Runtime {
 public:
  explicit LogicLoop(LogSource source, std::size_t compute_threads = available_cores());
  explicit LogicLoop(const std::string& process, std::size_t compute_threads = available_cores())
      : LogicLoop(LogSource{process}, compute_threads) {}

  Time now() override { return EventLoop::now(); }
  // Fit for nonces.
  u64 random() override;
  void submit(Queue queue, std::function<void()> work, std::function<void()> done) override;
  // Any thread may call these two.
  void log(Severity severity, std::string_view line) override { logger_.write(severity, line); }
  [[noreturn]] void halt(const Error& reason) override;

  [[noreturn]] void exit(int status, std::string_view reason) { logger_.exit(status, reason); }

  Logger& logger() { return logger_; }

  using EventLoop::run;
  using Runtime::run;

 private:
  static constexpr std::size_t supply_threads = 2;
  static constexpr std::size_t bulk_read_threads = 4;
  static constexpr std::size_t store_threads = 48;

  struct Job {
    std::function<void()> work;
    std::function<void()> done;
  };

  WorkerPool& pool_of(Queue queue);
  void start(Queue queue, Job job);
  void start_bulk_write();

  Logger logger_;
  std::array<u64, 32> random_words_{};
  std::size_t random_words_left_ = 0;
  std::deque<Job> bulk_writes_;  // the first has been started
  WorkerPool compute_;
  WorkerPool log_writer_{"log", Priority::prompt, 1};
  WorkerPool executor_{"execute", Priority::prompt, 1};
  WorkerPool suppliers_{"supply", Priority::normal, supply_threads};
  WorkerPool bulk_writer_{"bulk-write", Priority::normal, 1};
  WorkerPool bulk_readers_{"bulk-read", Priority::background, bulk_read_threads};
  WorkerPool store_callers_{"store", Priority::lowered, store_threads};
};

}  // namespace keelhold
