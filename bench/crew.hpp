#pragma once

#include <sys/types.h>

#include "bench/driver.hpp"

namespace keelhold::bench {

// The processes that run the drivers. They end when the process that made them does.
class Crew {
 public:
  // Forks, so the calling process must have no other threads yet. A failure shows on the board.
  explicit Crew(const Setting& setting);
  Crew(const Crew&) = delete;
  ~Crew() { join(); }

  // Each waits until it is done or the run has failed.
  void await_connections();
  // Hands each row to its driver. Returns when it is time to read further ahead.
  void deal(std::span<const Row> rows);
  // Tells the drivers that no more rows will come, and waits for them to end.
  void join();

 private:
  Expected<> fork_process(const Setting& setting, std::size_t process);
  void reap(bool waits);

  Board& board_;
  const Assignment& assignment_;
  std::vector<std::optional<RowWriter>> queues_;  // by driver
  u64 dealt_ = 0;
  std::vector<pid_t> processes_;
};

}  // namespace keelhold::bench
