#include "bench/monitor.hpp"

#include "bench/write_all.hpp"

namespace keelhold::bench {
namespace {

constexpr std::int64_t tick_us = 100'000;
constexpr u64 ticks_per_progress_line = 10;

double in_ms(u64 microseconds) {
  return static_cast<double>(microseconds) / 1e3;
}

}  // namespace

std::vector<u64> count_waits(Board& board) {
  std::vector<u64> counts(Histogram::buckets);
  for (const Tally& tally : board.tallies()) {
    for (std::size_t bucket = 0; bucket < counts.size(); ++bucket) counts[bucket] += tally.waits[bucket];
  }
  return counts;
}

Histogram waits_between(const std::vector<u64>& before, const std::vector<u64>& after) {
  Histogram waits;
  for (std::size_t bucket = 0; bucket < after.size(); ++bucket) {
    waits.add_to_bucket(bucket, after[bucket] - before[bucket]);
  }
  return waits;
}

Monitor::Monitor(Board& board, Descriptor timeline)
    : board_(board),
      timeline_(std::move(timeline)),
      is_terminal_(::isatty(STDERR_FILENO) != 0),
      thread_([this] { watch(); }) {}

Monitor::~Monitor() {
  stopping_ = true;
  thread_.join();
  if (has_shown_ && is_terminal_) fmt::print(stderr, "\r\033[K");
}

void Monitor::watch() {
  Reading last_tick;
  Reading last_shown;
  for (u64 tick = 1; !stopping_; ++tick) {
    std::this_thread::sleep_for(Duration(static_cast<std::int64_t>(tick) * tick_us - board_.clock_us()));
    const u64 answered = board_.sum(&Tally::answered);  // first, so that it never exceeds what was offered
    const Reading reading{board_.now_us(), board_.sum(&Tally::offered), answered, count_waits(board_)};
    if (timeline_) write_timeline(std::exchange(last_tick, reading), reading);
    if (tick % ticks_per_progress_line == 0) show_progress(std::exchange(last_shown, reading), reading);
  }
}

void Monitor::write_timeline(const Reading& before, const Reading& after) {
  const Histogram waits = waits_between(before.waits, after.waits);
  const auto wait = [&](double share) {
    return waits.count() == 0 ? std::string() : fmt::format("{:.3f}", in_ms(waits.percentile(share)));
  };
  const std::string line =
      fmt::format("{}{},{},{},{},{},{},{}\n",
                  before.at_us == 0 ? "at_ms,offered,answered,waiting,p50_ms,p99_ms,max_ms\n" : "",
                  after.at_us / 1000, after.offered - before.offered, after.answered - before.answered,
                  after.offered - after.answered, wait(0.5), wait(0.99), wait(1));
  if (const auto written = write_all(timeline_, bytes_of(line), "the timeline"); !written) {
    board_.fail(written.error());
  }
}

void Monitor::show_progress(const Reading& before, const Reading& after) {
  const Histogram waits = waits_between(before.waits, after.waits);
  const double seconds = in_ms(std::max<u64>(after.at_us - before.at_us, 1)) / 1e3;
  const std::string line = fmt::format(
      "{:5.0f} s {:9.0f} answers/s   p50 {:7.1f} ms   p99 {:7.1f} ms   waiting {}", in_ms(after.at_us) / 1e3,
      static_cast<double>(after.answered - before.answered) / seconds, in_ms(waits.percentile(0.5)),
      in_ms(waits.percentile(0.99)), after.offered - after.answered);
  std::fputs((is_terminal_ ? "\r\033[K" + line : line + "\n").c_str(), stderr);
  has_shown_ = true;
}

}  // namespace keelhold::bench
