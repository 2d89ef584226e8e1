#pragma once

#include <deque>

#include "base/runtime.hpp"
#include "fakes/scheduler.hpp"

namespace keelhold::fakes {

struct RuntimeOptions {
  Duration skew{};  // this process's clock minus true time
  Duration shortest_job = 20us;
  Duration longest_job = 500us;
  u64 slow_jobs_per_mille = 0;
  Duration slowest_job = 200ms;
  Duration log_sync{};  // added to each job of Queue::log
  std::function<void(Severity, std::string_view)> log;
  std::function<void()> on_halt;  // called from the scheduler, so it may destroy the runtime
};

// One process under a Scheduler: its clock, its jobs and its logic's thread. Nothing of it runs once it is
// stopped or destroyed.
//
//   Scheduler scheduler;
//   FakeRuntime runtime(scheduler);
//   Logic logic(runtime, ...);
//   runtime.drive([&] { return logic.poll(); });
//   scheduler.run_for(1s);
class FakeRuntime final : public Runtime {
 public:
  explicit FakeRuntime(Scheduler& scheduler, RuntimeOptions options = {});
  FakeRuntime(const FakeRuntime&) = delete;
  FakeRuntime& operator=(const FakeRuntime&) = delete;
  ~FakeRuntime() override { stop(); }

  Time now() override { return scheduler_.now() + skew(); }
  u64 random() override { return scheduler_.random().next(); }
  void submit(Queue queue, std::function<void()> work, std::function<void()> done) override;
  void log(Severity severity, std::string_view line) override;
  void halt(const Error& reason) override;

  // Calls `poll` soon, after every run of events, and at the time that it returns.
  void drive(std::function<Time()> poll);
  // Asks for a poll, as after calling the logic directly.
  void wake();
  // Runs `event` on the logic's thread, after `delay` and after any pause.
  void post(Duration delay, std::function<void()> event);

  // The machine's clock is set to `skew` from true time, and the process's follows as a real Clock does.
  // False if that is so far back that a real process would end.
  [[nodiscard]] bool set_clock(Duration skew);

  void pause() { paused_ = true; }
  void resume();
  void pause_for(Duration duration);
  // No job submitted to Queue::log from now on begins before this much time has passed.
  void stall_log(Duration duration) {
    log_busy_until_ = std::max(log_busy_until_, scheduler_.now() + duration);
  }
  // The same for Queue::compute, Queue::execute and Queue::bulk_read.
  void stall_compute(Duration duration) { compute_stalled_until_ = scheduler_.now() + duration; }
  void stall_execution(Duration duration) { execution_stalled_until_ = scheduler_.now() + duration; }
  void stall_bulk_read(Duration duration) { bulk_read_stalled_until_ = scheduler_.now() + duration; }
  // May be called from inside a job or an event.
  void stop() { *running_ = false; }

  bool running() const { return *running_; }
  bool paused() const { return paused_; }
  const std::optional<Error>& halted() const { return halted_; }
  RuntimeOptions& options() { return options_; }
  Scheduler& scheduler() { return scheduler_; }

 private:
  // From an event to the poll that follows it. Events that come meanwhile share that poll.
  static constexpr Duration turn = 20us;

  Duration skew() const;
  void schedule(Time when, std::function<void()> step);
  void poll_at(Time when);
  Duration job_time();

  Scheduler& scheduler_;
  RuntimeOptions options_;
  std::shared_ptr<bool> running_ = std::make_shared<bool>(true);
  bool paused_ = false;
  std::deque<std::function<void()>> held_;  // came due during a pause
  std::function<Time()> poll_;
  Time slewed_until_;  // the process's time is ahead of the machine's until then
  Time next_poll_ = never;
  std::vector<Time> alarms_;  // when the scheduler will look at next_poll_, latest first
  Time log_busy_until_;
  Time bulk_write_busy_until_;
  Time compute_stalled_until_;
  Time execution_stalled_until_;
  Time bulk_read_stalled_until_;
  std::optional<Error> halted_;
};

}  // namespace keelhold::fakes
