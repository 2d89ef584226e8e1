#pragma once

#include <sys/types.h>

#include "bench/driver.hpp"

namespace keelhold::bench {

// The processes that run the drivers: as many as the limit on open files calls for. They end when the process
// that made them does.
class Crew {
 public:
  struct Shape {
    std::size_t processes = 1;
    std::size_t threads_each = 1;

    // `threads` is a wish for all processes together.
    static Shape for_run(std::size_t gateways, std::size_t connections_each, std::size_t threads);
    std::size_t drivers() const { return processes * threads_each; }
  };

  // Forks, so the calling process must have no other threads yet. A failure shows on the board.
  Crew(const Setting& setting, Shape shape);
  Crew(const Crew&) = delete;
  ~Crew() { join(); }

  // Each waits until it is done or the run has failed.
  void await_connections();
  void deal(std::span<const Row> rows);
  // Tells the drivers that no more rows will come, and waits for them to end.
  void join();

 private:
  Expected<> fork_process(const Setting& setting, std::size_t first_driver, std::size_t drivers);
  void reap(bool waits);

  Board& board_;
  Part part_;
  std::vector<Descriptor> pipes_;  // by driver
  std::vector<pid_t> processes_;
};

}  // namespace keelhold::bench
