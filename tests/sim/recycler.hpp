#pragma once

#include "sim/host.hpp"
#include "warden/host_life.hpp"

namespace keelhold::sim {

class SeatMachines;

// `keelhold recycle` and the operators' program, beside one seat's warden. It fails the run if a host is
// destroyed with a disk, or while another is gone.
class Recycler {
 public:
  Recycler(Stage& stage, SeatMachines& seat);

  // With its program. Another starts soon after.
  void kill();

  // The program takes up to this long before it destroys the host, and as long again to make the next.
  Duration max_step = 3s;
  // How often it ends after either step, with no key to show.
  u64 failure_percent = 0;
  // Runs just after a host is destroyed.
  std::function<void(HostId)> on_destroyed;

 private:
  void after(Duration delay, std::function<void()> step);
  void ask();
  void await_answer(u64 warden, Time deadline);
  void destroy(HostId host);
  void make(HostId host);

  Stage& stage_;
  SeatMachines& seat_;
  u64 kills_ = 0;
  RecyclerReport report_;
};

}  // namespace keelhold::sim
