#pragma once

#include "sim/world.hpp"

namespace keelhold::sim {

// Checks the window of vulnerability that wardens report against what really happened. Once it has passed, no
// honest clock may find live a lease that was stolen, or one that was or will be granted to a replica on a
// disk that the attacker held.
class WindowWatch {
 public:
  explicit WindowWatch(World& world) : world_(world) {}

  // The attacker has just taken the processes on the seat's spoiled disks.
  void on_break_in(Seat seat);
  // To be called several times a second.
  void check();
  std::optional<Seat> whole_too_soon() const { return whole_too_soon_; }

 private:
  struct BreakIn {
    Seat seat = 0;
    Incarnation replica;
    Time when;
    Time last_lease_ends;
    bool window_has_passed = false;
  };

  World& world_;
  std::vector<BreakIn> break_ins_;
  std::optional<Seat> whole_too_soon_;
};

}  // namespace keelhold::sim
