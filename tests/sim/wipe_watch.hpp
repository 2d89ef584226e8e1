#pragma once

#include "sim/world.hpp"

namespace keelhold::sim {

// Fails the run if the disk of a replica that filled its seat is wiped while fewer than 2f + 1 seats have the
// handover on disk. A seat is excused if it is faulty, or if its own door has said that it has the handover:
// what happens to its disk after that is another fault.
//
// It also fails if a seat that was never faulty wipes its last copy of a segment or page, unless the stores
// of 2f + 1 seats have that.
class WipeWatch {
 public:
  explicit WipeWatch(World& world);
  ~WipeWatch();

 private:
  void on_door_send(const FakeNode& door, const FromDoor& message);
  void on_wiped(Seat seat, Incarnation incarnation);
  void check_segments(const Lease& last, const MemoryFiles& wiped);

  World& world_;
  decltype(FakeNetwork::on_door_send) next_on_door_send_;
  std::vector<Roster> said_;  // by each seat, the latest incarnations that it has on disk
};

}  // namespace keelhold::sim
