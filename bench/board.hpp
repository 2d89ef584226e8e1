#pragma once

#include <atomic>

#include "base/error.hpp"
#include "bench/rows.hpp"
#include "bench/stages.hpp"
#include "client/core/router.hpp"

namespace keelhold::bench {

using SharedCount = std::atomic<u64>;
static_assert(SharedCount::is_always_lock_free, "processes share these");

inline constexpr u64 no_time_us = ~u64{0};

void raise_to(SharedCount& highest, u64 value);

// What one driver has done so far. Only that driver writes it.
struct alignas(64) Tally {
  SharedCount started_gateways;
  std::atomic<bool> is_connected;
  SharedCount offered;
  SharedCount answered;
  SharedCount unknown;
  SharedCount oldest_waiting_us{no_time_us};
  SharedCount longest_wait_us;
  SharedCount longest_lag_us;  // from due to sent: the load generator's own share of a wait
  std::array<SharedCount, Histogram::buckets> waits;
  // Set when the driver has finished.
  u64 worst_gateway_p99_us = 0;
  RouterCounts counts;
};

// What one driver has measured, to be read once it has finished. It starts as untouched pages of zeros.
struct Details {
  Histogram::Counts lags;
  std::array<Histogram::Counts, kind_names.size()> waits;
  Histogram::Counts event_delays;
  StageTable stages;
};

// When the payers of the last million entries had their answers.
class AnswerTimes {
 public:
  void note(Position position, u64 now_us);
  // no_time_us if there has been no answer yet. For an entry that is no longer kept, the start of the run.
  u64 of(Position position) const;

 private:
  struct Slot {
    SharedCount end;  // the position after the entry's
    SharedCount time_us;
  };

  std::array<Slot, std::size_t{1} << 20> slots_;
};

// The memory that all of a run's processes share. Times are microseconds since the run's start, on the
// machine's one monotonic clock.
class Board {
 public:
  static constexpr std::size_t most_drivers = 384;

  // Processes forked after this see the same board.
  static Expected<std::shared_ptr<Board>> create(std::size_t drivers);

  std::span<Details> details() { return {details_, drivers_}; }
  std::span<Tally> tallies() { return std::span(tallies_).first(drivers_); }
  u64 sum(SharedCount Tally::* count) const;

  void start_in(Duration delay);
  // Negative before the start.
  std::int64_t clock_us() const;
  u64 now_us() const { return static_cast<u64>(std::max<std::int64_t>(clock_us(), 0)); }

  // Ends a stretch without answers. Called before the answered row stops counting as waiting.
  void on_answer(u64 now_us);
  void on_giving_up(u64 now_us) { measure_gap(last_answer_us, now_us); }

  // Ends the run. The first reason is kept.
  void fail(const Error& reason);
  bool has_failed() const { return failed_; }
  // Once the run's processes have ended.
  Error reason() const { return {reason_.data()}; }

  SharedCount first_position;
  SharedCount last_due_us;
  SharedCount last_answer_us;
  SharedCount longest_gap_us;
  AnswerTimes answer_times;  // only if anybody follows

 private:
  Board(std::size_t drivers, Details* details) : drivers_(drivers), details_(details) {}

  void measure_gap(u64 last_us, u64 now_us);

  std::size_t drivers_;
  Details* details_;  // by driver, behind the board in the same mapping
  std::atomic<std::chrono::steady_clock::time_point> start_;
  std::atomic<bool> failed_;
  std::array<char, 512> reason_{};
  std::array<Tally, most_drivers> tallies_;
};

}  // namespace keelhold::bench
