#pragma once

#include "sim/world.hpp"

namespace keelhold::sim {

// Faults of stored history, during the storm: flipped bits and failed reads in any number of seats, and
// hostile vaults in at most f. An intact copy of every entry always remains, so everything must heal.
class SegmentFaults {
 public:
  // Does nothing unless the plan asks for it.
  explicit SegmentFaults(World& world);

  void calm();
  // Every vault disk that was in use at calm() has been wiped, and no vault has a damaged file.
  bool has_healed() const;

 private:
  using Room = SeatMachines::Room;

  void strike_later();
  void flip_bits();
  void fail_reads();
  void take_vault();
  void leave_file(const Room& room, SegmentRange range);

  std::vector<Room> vault_rooms(Seat seat) const;
  SegmentNumber sealed() const;

  World& world_;
  Stage& stage_;
  Random& random_;
  bool storming_ = true;
  std::vector<Incarnation> newest_at_calm_;  // by seat
};

}  // namespace keelhold::sim
