#pragma once

#include "client/core/connection_pool.hpp"
#include "protocol/wait_question.hpp"

namespace keelhold {

// When a gateway gives up a door that is still connected. One of its f + 1 doors is honest, so lateness calls
// for no dial: all gateways are late together, and their handshakes would keep them late. That leaves two
// cases, in which more than f seats' doors have failed.
//
// - They are hostile, which looks like a slow cluster. So one door is exchanged for each `max_overdue` at the
//   most that something has been overdue. That time adds up, and nothing that a door does takes any off.
//   A command ends long before that, and would begin with the same doors when it is run again. So until a
//   gateway has had a few answers or a rest, its first few exchanges come within seconds.
// - Their machines are gone, and the connections have not broken yet. A door answers a probe by itself,
//   however slow the cluster is. So one is exchanged at once if not one of them does.
class DoorExchange {
 public:
  DoorExchange(Runtime& runtime, ConnectionPool& pool)
      : runtime_(runtime), pool_(pool), started_(runtime.now()) {}

  // For any message from any door.
  void on_heard() {
    silent_since_ = runtime_.now();
    probes_.reset();
    silences_ = 0;
  }

  void on_probe_reply() { replied_at_ = runtime_.now(); }

  void on_answer() {
    if (++answers_ == early_answers) end_early_exchanges();
  }

  u64 probes_sent() const { return probes_sent_; }

  // `overdue_at` is the earliest of all unanswered requests' and queries'. True if it has exchanged a door.
  bool poll(Time overdue_at, Duration request_timeout, WakeTime& wake) {
    const Time now = runtime_.now();
    // A command asks at once, and never rests. A gateway that merely seldom pays must not dial in an
    // overload.
    if (now > started_ + command_start && idle_since_ < now - min_rest) end_early_exchanges();
    idle_since_ = overdue_at == never ? std::min(idle_since_, now) : never;
    if (counted_until_ < now) overdue_for_ += now - counted_until_;
    counted_until_ = std::max(now, overdue_at);
    wake.offer(overdue_at);
    if (now < overdue_at) {
      probes_.reset();
      return false;
    }
    if (!allowed_) allowed_ = draw_overdue();
    const bool is_due = overdue_for_ >= *allowed_ || (probes_ && now >= probes_->end);
    if (is_due) {
      // Not at an early one, since in an overload its request would lose its place in the queue.
      if (!is_early()) pool_.hang_up_on_last_seat();
      ++exchanges_;
      overdue_for_ = {};
      allowed_ = draw_overdue();
      if (std::exchange(probes_, std::nullopt)) ++silences_;
      silent_since_ = now;
      pool_.exchange();
    }
    probe_if_silent(overdue_at, request_timeout, wake);
    wake.offer(now + *allowed_ - overdue_for_);
    return is_due;
  }

 private:
  static constexpr Duration min_overdue = 30s;
  static constexpr Duration max_overdue = 55s;
  static constexpr Duration first_overdue = 2s;  // doubles with each early exchange
  static constexpr u64 early_answers = 4;
  static constexpr u32 early_exchanges = 4;
  static constexpr Duration command_start = 3s;
  static constexpr Duration min_rest = 1s;
  static constexpr Duration min_probe_timeout = 500ms;
  // For doors that were still there when the wait began. A busy one may not read its caller for a second.
  static constexpr Duration busy_probe_timeout = 1500ms;
  static constexpr Duration max_probe_timeout = 8s;

  // The primary is probed first, and nearly always answers.
  struct Probes {
    Time spares_at;
    Time end;
  };

  bool is_early() const { return may_be_a_command_ && exchanges_ < early_exchanges; }

  void end_early_exchanges() {
    if (std::exchange(may_be_a_command_, false)) allowed_.reset();
  }

  Duration draw_overdue() {
    if (!is_early()) return between(runtime_, min_overdue, max_overdue);
    return jittered(runtime_, doubled(first_overdue, exchanges_, min_overdue));
  }

  // The longer something has been overdue, the longer a silence must be. Nothing of that outlasts its answer.
  void probe_if_silent(Time overdue_at, Duration request_timeout, WakeTime& wake) {
    const Time now = runtime_.now();
    const auto routes = pool_.routes();
    if (routes.empty()) return;
    if (!probes_) {
      const Duration least = replied_at_ + 1s > overdue_at ? busy_probe_timeout : min_probe_timeout;
      const Duration timeout =
          doubled(std::clamp(request_timeout, least, max_probe_timeout), silences_, max_probe_timeout);
      const Duration overdue_for = std::max(silent_since_, overdue_at) - overdue_at;
      const Time due = silent_since_ + std::clamp(overdue_for, timeout, max_probe_timeout);
      if (now < due) return wake.offer(due);
      probes_ = Probes{now + timeout / 2, now + timeout * 3 / 2};
      probe(routes.first(1));
    } else if (now >= probes_->spares_at) {
      probes_->spares_at = never;
      probe(routes.subspan(1));
    }
    wake.offer(std::min(probes_->spares_at, probes_->end));
  }

  void probe(std::span<const Route> routes) {
    for (const Route& route : routes) pool_.send(route.door, liveness_question);
    probes_sent_ += routes.size();
  }

  Runtime& runtime_;
  ConnectionPool& pool_;
  Time started_;
  Time idle_since_ = never;
  bool may_be_a_command_ = true;
  u64 answers_ = 0;
  u32 exchanges_ = 0;
  Duration overdue_for_{};  // since the last exchange
  std::optional<Duration> allowed_;
  Time counted_until_ = never;
  Time silent_since_;
  Time replied_at_;
  std::optional<Probes> probes_;  // while they are unanswered
  u32 silences_ = 0;              // rounds of them in a row that no door answered
  u64 probes_sent_ = 0;
};

}  // namespace keelhold
