#pragma once

#include "sim/member.hpp"
#include "sim/plan.hpp"
#include "sim/seat_machines.hpp"

namespace keelhold::sim {

// A whole cluster and its gateways, running by themselves.
class World {
 public:
  World(u64 seed, const Plan& chosen, Verbosity verbosity);
  // Not inline: it destroys every class of the product, which takes seconds to compile.
  ~World();

  const Plan plan;
  Stage stage;
  Record record;
  std::vector<std::unique_ptr<SeatMachines>> seats;
  std::vector<std::unique_ptr<Member>> members;
  Time storm_ends = start_of_time + plan.storm;

  // Rule 5. A seat is faulty from the moment a disk of its is spoiled or a key stolen, until that disk has
  // been wiped, that lease has ended on every clock, and a successor votes. After a break-in, the window of
  // vulnerability that the seat's warden reports must have passed too.
  bool is_faulty(Seat seat);
  // Counts the seat as faulty until `until` at least. False if that would make more than f.
  bool admit_fault(Seat seat, Time until);
  // The seat has lost data, without counting among the f.
  void note_harm(Seat seat) { faulty_until_[seat] = std::max(faulty_until_[seat], stage.now()); }
  bool admit_break_in(const Lease& stolen);
  // After admit_fault(), before the harm. The seat stays faulty until its store has again all that is sealed
  // now.
  void note_spoiled_store(Seat seat);
  bool is_store_spoiled(Seat seat) const { return spoiled_stores_.contains(seat); }
  SegmentNumber sealed() const;

  // A disk of the seat is spoiled now, or a fault of its lasted until `moment` at least.
  bool is_harmed_since(Seat seat, Time moment) const;

  // The leader, as the most advanced voting replica has it.
  Seat leader() const;
  std::string describe_seats() const;

 private:
  void watch_store(Seat seat);

  std::set<Seat> faulty_;
  std::map<Seat, SegmentNumber> spoiled_stores_;
  std::map<Seat, Time> broken_into_;   // last
  std::map<Seat, Time> faulty_until_;  // at least; kept once the seat is whole again
};

}  // namespace keelhold::sim
