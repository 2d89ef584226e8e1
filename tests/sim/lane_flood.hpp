#pragma once

#include "sim/held_seats.hpp"

namespace keelhold::sim {

// Fills lanes with the largest batches, as fast as their credit allows: from doors that the attacker takes in
// any seats but one, and from doors that stolen wardens lease. Some honest replicas are sent none of them.
// The held seats may list nothing at first, so that it all goes into one block.
class LaneFlood {
 public:
  explicit LaneFlood(HeldSeats& held);

  bool withholds_summaries() const { return held_.stage.now() < lists_from_; }
  // False once it is over, and the doors are given up.
  bool step();

 private:
  struct Writer {
    LaneForger lane;
    PublicKey key{};
    std::optional<SeatMachines::Room> room;
    std::unique_ptr<ForgedProcess> forged;
    u64 credit = 1;
    bool has_opened = false;

    // Null once a door that was taken has ended.
    FakeNode* node() const;
  };

  void take_doors(Seat seat);
  void forge_doors(const Process& replica, u8 count);

  HeldSeats& held_;
  std::vector<Writer> writers_;
  std::vector<Request> requests_;  // those of every full batch
  SeatBits starved_;
  u64 batches_left_;
  Time opens_at_;
  Time fills_from_;
  Time lists_from_;
  Time ends_at_;
};

// From now on the door says nothing of its own, and serves nobody.
void mute_door(Stage& stage, Process& door);

}  // namespace keelhold::sim
