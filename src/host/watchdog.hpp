#pragma once

#include "os/spawn.hpp"

namespace keelhold {

// A process of its own that kills an agent's processes when their leases end, so that they die on time even
// while the agent is stopped or blocked. It hears from the agent only, and touches no file. When the agent's
// end of their socket closes, it kills all that it watches, and exits.
class Watchdog {
 public:
  // It forks, so the caller must have no other thread yet, and should have read no key.
  static Expected<Watchdog> start();

  // Has the process killed when the wall clock shows `deadline` or when `left` has passed, whichever comes
  // first: so no step of the clock postpones it. It replaces an earlier deadline of that process. Never
  // blocks.
  Expected<> watch(const ProcessHandle& process, Time deadline, Duration left) const;

  const ProcessHandle& process() const { return process_; }

 private:
  Watchdog(ProcessHandle process, Descriptor socket)
      : process_(std::move(process)), socket_(std::move(socket)) {}

  ProcessHandle process_;
  Descriptor socket_;
};

}  // namespace keelhold
