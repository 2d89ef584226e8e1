#pragma once

#include "client/core/connection_pool.hpp"

namespace keelhold {

// When a gateway gives up a door that is still connected. One of its f + 1 doors is honest, so lateness calls
// for no dial: all gateways are late together, and their handshakes would keep them late. That leaves two
// cases, in which more than f seats' doors have failed.
//
// - They are hostile, which looks like a slow cluster. So one door is exchanged for each `max_overdue` at the
//   most that something has been overdue. That time adds up, and nothing that a door does takes any off.
//   A command ends long before that, and would begin with the same doors when it is run again. So until a
//   gateway has had a few answers, its first few exchanges come within seconds.
// - Their machines are gone, and the connections have not broken yet. A door answers a probe by itself,
//   however slow the cluster is. So one is exchanged at once if not one of them does.
class DoorExchange {
 public:
  DoorExchange(Runtime& runtime, ConnectionPool& pool) : runtime_(runtime), pool_(pool) {}

  // For any message from any door.
  void on_heard() {
    heard_at_ = runtime_.now();
    probes_end_ = never;
  }

  void on_answer() {
    if (++answers_ == early_answers) allowed_.reset();
  }

  // `overdue_at` is the earliest of all unanswered requests' and queries'. True if it has exchanged a door.
  bool poll(Time overdue_at, WakeTime& wake) {
    const Time now = runtime_.now();
    if (counted_until_ < now) overdue_for_ += now - counted_until_;
    counted_until_ = std::max(now, overdue_at);
    wake.offer(overdue_at);
    if (now < overdue_at) return false;
    if (!allowed_) allowed_ = draw_overdue();
    const bool is_due = overdue_for_ >= *allowed_ || now >= probes_end_;
    if (is_due) {
      // Not at an early one, since in an overload its request would lose its place in the queue.
      if (!is_early()) pool_.hang_up_on_last_seat();
      ++exchanges_;
      overdue_for_ = {};
      allowed_ = draw_overdue();
      probes_end_ = never;
      pool_.exchange();
    }
    probe_if_silent(wake);
    wake.offer(probes_end_);
    wake.offer(now + *allowed_ - overdue_for_);
    return is_due;
  }

 private:
  static constexpr Duration min_overdue = 30s;
  static constexpr Duration max_overdue = 55s;
  static constexpr Duration first_overdue = 2s;  // doubles with each early exchange
  static constexpr u64 early_answers = 4;
  static constexpr u32 early_exchanges = 4;
  // Doubles while probes recur, so doors that are only overloaded are soon given enough time.
  static constexpr Duration first_probe_timeout = 500ms;
  static constexpr Duration max_probe_timeout = 8s;

  bool is_early() const { return answers_ < early_answers && exchanges_ < early_exchanges; }

  Duration draw_overdue() {
    if (!is_early()) return between(runtime_, min_overdue, max_overdue);
    return jittered(runtime_, doubled(first_overdue, exchanges_, min_overdue));
  }

  void probe_if_silent(WakeTime& wake) {
    const Time now = runtime_.now();
    const Time due = std::max(next_probes_, heard_at_ + first_probe_timeout);
    if (now < due || pool_.routes().empty()) return wake.offer(due);
    if (now > next_probes_ + 2 * max_probe_timeout) doublings_ = 0;
    const Duration timeout = doubled(first_probe_timeout, doublings_++, max_probe_timeout);
    probes_end_ = now + timeout;
    next_probes_ = now + between(runtime_, 2 * timeout, 3 * timeout);
    for (const Route& route : pool_.routes()) pool_.send(route.door, Probe{});
  }

  Runtime& runtime_;
  ConnectionPool& pool_;
  u64 answers_ = 0;
  u32 exchanges_ = 0;
  Duration overdue_for_{};  // since the last exchange
  std::optional<Duration> allowed_;
  Time counted_until_ = never;
  Time heard_at_;
  Time probes_end_ = never;  // while they are unanswered
  Time next_probes_;
  u32 doublings_ = 0;
};

}  // namespace keelhold
