#pragma once

#include <thread>

#include "bench/board.hpp"
#include "os/descriptor.hpp"

namespace keelhold::bench {

// The waits of all drivers so far.
std::vector<u64> count_waits(Board& board);
Histogram waits_between(const std::vector<u64>& before, const std::vector<u64>& after);

// Watches a run from a thread of its own: a progress line on standard error each second, and, if there is a
// timeline file, a line in it for each tenth of a second.
class Monitor {
 public:
  Monitor(Board& board, Descriptor timeline);
  Monitor(const Monitor&) = delete;
  ~Monitor();

 private:
  struct Reading {
    u64 at_us = 0;
    u64 offered = 0;
    u64 answered = 0;
    std::vector<u64> waits = std::vector<u64>(Histogram::buckets);
  };

  void watch();
  void write_timeline(const Reading& before, const Reading& after);
  void show_progress(const Reading& before, const Reading& after);

  Board& board_;
  Descriptor timeline_;
  bool is_terminal_;
  bool has_shown_ = false;
  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

}  // namespace keelhold::bench
