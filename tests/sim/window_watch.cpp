#include "sim/window_watch.hpp"

namespace keelhold::sim {

void WindowWatch::on_break_in(Seat seat) {
  BreakIn break_in{seat, world_.stage.watch.seated(seat), world_.stage.now()};
  for (const SeatMachines::Room& room : world_.seats[seat]->rooms()) {
    if (room.disk().spoiled)
      break_in.last_lease_ends = std::max(break_in.last_lease_ends, room.disk().last_lease->terms.expires);
  }
  break_ins_.push_back(break_in);
}

void WindowWatch::check() {
  const Time now = world_.stage.now();
  for (BreakIn& break_in : break_ins_) {
    SeatMachines& seat = *world_.seats[break_in.seat];
    for (const SeatMachines::Room& room : seat.rooms()) {
      const LeaseTerms& terms = room.disk().last_lease->terms;
      if (terms.role == Role::replica && terms.incarnation == break_in.replica)
        break_in.last_lease_ends = std::max(break_in.last_lease_ends, terms.expires);
    }
    if (seat.warden() != nullptr && seat.warden()->window_of_vulnerability().has_passed(now - break_in.when))
      break_in.window_has_passed = true;
    if (break_in.window_has_passed && now - limits::clock_skew < break_in.last_lease_ends)
      whole_too_soon_ = break_in.seat;
  }
}

}  // namespace keelhold::sim
