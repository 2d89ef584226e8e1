#pragma once

#include "sim/world.hpp"

namespace keelhold::sim {

// Faults of stored history, during the storm: flipped bits, failed reads, and full and slow stores in any
// number of seats, and hostile vaults and lost stores in at most f. An intact copy of every chunk always
// remains, so everything must heal.
class SegmentFaults {
 public:
  // Does nothing unless the plan asks for it.
  explicit SegmentFaults(World& world);

  void calm();
  // Every store has all that was sealed at calm(), intact, and no vault raises an alarm.
  bool has_healed() const;

 private:
  using Room = SeatMachines::Room;

  void strike_later();
  void flip_bits();
  void fail_reads();
  void take_vault();
  void leave_junk(Seat seat);
  void fill_stores();
  void slow_stores();
  void lose_store();

  std::vector<Room> vault_rooms(Seat seat) const;

  World& world_;
  Stage& stage_;
  Random& random_;
  bool storming_ = true;
  SegmentNumber sealed_at_calm_ = 0;
};

}  // namespace keelhold::sim
