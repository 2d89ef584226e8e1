#pragma once

#include "consensus/ordering.hpp"

namespace keelhold {

// PBFT's request timer: what this replica has seen certified must be executed in time, whatever the leader
// seemed to propose. No proposal, vote or evidence stops its clock, so no flaw in those can. It only runs
// slower while a block waits for slow seats. LeaderMonitor is the quick rule, and this is the sure one.
//
// A lane is late once its certified tip has waited longer than patience(). While any lane is late, the time
// is charged to the seat that leads. A seat that has used up its allowance is complained of, at once,
// whenever it leads while a lane is late. Only execution ends a lane's wait, and only time in which nothing
// is late pays off a seat's charge. No change of view, epoch or deputy does either. So faulty seats can keep
// lanes late for f allowances between them.
class Backstop {
 public:
  explicit Backstop(const Process& process) : process_(process), charges_(process.cluster.seats()) {}

  // `tips` are those that the state has reached in `epoch`.
  void on_executed(Epoch epoch, const Tips& tips);
  // After on_executed() for that epoch's last block.
  void on_epoch_ended(Ordering& ordering);

  // While this replica votes in `ordering`. f + 1 seats say that they have executed `peers_executed`.
  Time poll(Ordering& ordering, Height peers_executed);

 private:
  Duration patience() const;
  Duration allowance() const;
  bool is_owed(LaneId lane) const;
  bool has_waited(Duration time) const;  // any lane
  void note_certified(Ordering& ordering);
  void count_waits(Duration elapsed);
  void charge(Seat leader, Duration elapsed);

  const Process& process_;
  Duration disk_delay_{};
  Epoch epoch_;
  Time repacked_by_;  // when honest writers have sent their batches again, in this epoch
  Tips executed_;
  Tips owed_;                 // seen certified, and not executed: one tip of a lane at a time
  std::set<LaneId> cut_off_;  // by the end of the last epoch, with a certified batch
  Time cut_off_until_;
  std::map<LaneId, Duration> waits_;
  std::vector<Duration> charges_;  // by seat
  Seat answerable_ = 0;            // the last that led with some allowance left
  Time answerable_until_;
  unsigned doublings_ = 0;
  Time doubled_until_;
  Time looked_at_;
  Time look_at_;
};

}  // namespace keelhold
