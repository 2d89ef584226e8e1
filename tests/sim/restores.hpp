#pragma once

#include "sim/world.hpp"

namespace keelhold::sim {

// The seed's cluster and load, with faults that harm no disk and take over nothing.
Plan draw_restores_plan(u64 seed, Sizes sizes);

// Brings seats back from snapshots, wholly or machine by machine, and often hides the true seats from them.
// Fewer than a quorum are *old* at a time: restored, and not yet voting on a state as new as the one that
// they lost.
class Restores {
 public:
  explicit Restores(World& world);

  void calm();
  // Only then may the cluster stay stopped.
  bool has_exceeded_f() const { return has_exceeded_f_; }
  bool is_recovery_asked_for() const;
  // Runs `recover`, with any flag that it asks for, and fails the run unless that keeps all that gateways
  // were told.
  void recover();

 private:
  struct OldSeat {
    u64 machines_due = 0;
    Height lost_through;
  };

  void snapshot_later();
  // As many of them as may be old. False if that is none.
  bool restore_some(std::span<const Seat> seats, const std::vector<SeatSnapshot>& by_seat);
  void restore(Seat seat, const SeatSnapshot& snapshots, Duration spread);
  void forget_seats_that_vote();
  void confirm_true_seats_later();
  std::vector<Seat> shuffled_seats();
  void cut_off(std::span<const Seat> seats, Duration duration);
  void in_storm(Duration delay, std::function<void()> event);

  World& world_;
  Stage& stage_;
  Random& random_;
  std::size_t most_old_;
  std::map<Seat, OldSeat> old_;
  bool storming_ = true;
  bool has_exceeded_f_ = false;
};

}  // namespace keelhold::sim
