#pragma once

#include "sim/world.hpp"

namespace keelhold::sim {

// Failed reads, flipped bits and old disks, at replicas and wardens, in any number of seats.
//
// No answer may ever be wrong, so a replica that is harmed here stays under every check of the watch. The
// cluster must also heal unaided, unless more was harmed than it promises to bear. Only then is the harm
// undone some time after the storm, as operators would undo it, so that the run can still be audited.
class DiskFaults {
 public:
  // `blackout` cuts the power of every seat at once, and restores it later.
  DiskFaults(World& world, std::function<void()> blackout);

  void fail_reads();
  void flip_bits();
  void roll_back_later();
  void calm();
  // Its replica's disk was rolled back, and the cluster has not yet got past the blocks that it lost.
  bool is_rolled_back(Seat seat) const;

 private:
  using Room = SeatMachines::Room;

  // A replica's disk, until it is wiped.
  struct Disk {
    Room room;
    Seat seat = 0;
    Incarnation incarnation;

    MemoryFiles& files() const { return room.disk().files; }
    bool exists() const;
  };

  struct Copy {
    Disk disk;
    std::shared_ptr<MemoryFiles> files;
  };

  // A disk as it was before it was rolled back. It may have the only copy of some batches.
  struct TrueDisk {
    Copy copy;
    Height needed_through;
  };

  struct Flip {
    Disk disk;
    std::string name;
    u64 bit = 0;
    u8 flipped_byte = 0;
    bool had_copies = false;  // every other seat had got as far as the file goes
  };

  std::vector<Disk> some_incumbents();
  bool is_spared(const Disk& disk) const;
  void roll_back(const Copy& old);
  // False if this run must stay within the bounds, and that would leave them.
  bool may_lose_votes(const Disk& disk);
  bool is_bearable(std::optional<Seat> also_damaged);
  bool has_faulty_seat();
  void flip_replica_bit(const Disk& disk, bool is_dark);
  void flip_warden_bit(SeatMachines& seat);
  void undo();
  void forget_needless_true_disks();
  void put_back_a_true_disk(Height stuck_at);
  bool stop_for_repair(const Disk& disk);

  World& world_;
  Stage& stage_;
  Random& random_;
  std::function<void()> blackout_;
  bool storming_ = true;
  bool stays_within_bounds_ = false;
  std::vector<Copy> lost_beyond_f_;  // as those disks were before they lost votes
  std::vector<TrueDisk> true_disks_;
  std::vector<Flip> flips_;  // that cost no vote
};

}  // namespace keelhold::sim
