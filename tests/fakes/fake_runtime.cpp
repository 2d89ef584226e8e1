#include "fakes/fake_runtime.hpp"

#include <algorithm>

#include "protocol/limits.hpp"

namespace keelhold::fakes {

FakeRuntime::FakeRuntime(Scheduler& scheduler, RuntimeOptions options)
    : scheduler_(scheduler), options_(std::move(options)) {}

void FakeRuntime::submit(Queue queue, std::function<void()> work, std::function<void()> done) {
  Time* busy_until = queue == Queue::log          ? &log_busy_until_
                     : queue == Queue::bulk_write ? &bulk_write_busy_until_
                                                  : nullptr;
  // The work and its report are separate moments, so that a crash can fall between them.
  Time begin = busy_until != nullptr ? std::max(*busy_until, scheduler_.now()) : scheduler_.now();
  if (queue == Queue::compute) begin = std::max(begin, compute_stalled_until_);
  if (queue == Queue::execute) begin = std::max(begin, execution_stalled_until_);
  if (queue == Queue::bulk_read) begin = std::max(begin, bulk_read_stalled_until_);
  const Time worked = begin + job_time() + (queue == Queue::log ? options_.log_sync : 0us);
  const Time reported = worked + scheduler_.random().between(1us, options_.shortest_job + 1us);
  if (busy_until != nullptr) *busy_until = reported;
  schedule(worked, std::move(work));
  post(reported - scheduler_.now(), std::move(done));
}

void FakeRuntime::log(Severity severity, std::string_view line) {
  if (options_.log) options_.log(severity, line);
}

void FakeRuntime::halt(const Error& reason) {
  if (!running()) return;
  halted_ = reason;
  log(Severity::warning, "halted: " + reason.message);
  stop();
  if (options_.on_halt) scheduler_.after(0us, options_.on_halt);
}

void FakeRuntime::drive(std::function<Time()> poll) {
  poll_ = std::move(poll);
  wake();
}

void FakeRuntime::wake() {
  if (poll_) poll_at(scheduler_.now() + turn);
}

void FakeRuntime::post(Duration delay, std::function<void()> event) {
  scheduler_.after(delay, [this, running = running_, event = std::move(event)]() mutable {
    if (!*running) return;
    wake();
    if (paused_) return held_.push_back(std::move(event));
    event();
  });
}

Duration FakeRuntime::skew() const {
  return options_.skew + std::max(slewed_until_ - scheduler_.now(), Duration{}) / limits::clock_slew;
}

bool FakeRuntime::set_clock(Duration new_skew) {
  const Duration lead = std::max(skew() - new_skew, Duration{});
  if (lead > 2 * limits::clock_skew) return false;
  options_.skew = new_skew;
  slewed_until_ = scheduler_.now() + lead * limits::clock_slew;
  wake();
  return true;
}

void FakeRuntime::resume() {
  paused_ = false;
  const auto running = running_;
  wake();
  while (*running && !paused_ && !held_.empty()) {
    const auto step = std::move(held_.front());
    held_.pop_front();
    step();
  }
}

void FakeRuntime::pause_for(Duration duration) {
  pause();
  scheduler_.after(duration, [this, running = running_] {
    if (*running) resume();
  });
}

void FakeRuntime::schedule(Time when, std::function<void()> step) {
  scheduler_.at(when, [this, running = running_, step = std::move(step)]() mutable {
    if (!*running) return;
    if (paused_) return held_.push_back(std::move(step));
    step();
  });
}

void FakeRuntime::poll_at(Time when) {
  next_poll_ = std::min(next_poll_, when);
  if (next_poll_ == never || (!alarms_.empty() && alarms_.back() <= next_poll_)) return;
  alarms_.push_back(next_poll_);
  scheduler_.at(next_poll_, [this, running = running_] {
    if (!*running) return;
    alarms_.pop_back();
    if (paused_) return;
    if (next_poll_ > scheduler_.now()) return poll_at(next_poll_);
    next_poll_ = never;
    const Time wanted = poll_();
    if (!*running) return;
    poll_at(wanted == never ? never : std::max(wanted - skew(), scheduler_.now() + turn));
  });
}

Duration FakeRuntime::job_time() {
  Random& random = scheduler_.random();
  const bool slow = random.per_mille(options_.slow_jobs_per_mille);
  return random.between(options_.shortest_job, slow ? options_.slowest_job : options_.longest_job);
}

}  // namespace keelhold::fakes
