#pragma once

#include "consensus/context.hpp"

namespace keelhold {

// Dates the leader's blocks, by the times in the seats' summaries.
//
// A follower refuses a proposal that is older than `max_age`, and prepares one only when its own clock has
// reached the date, or f + 1 seats have prepared it: f + k + 1, if it is further ahead than right clocks may
// differ. So a faulty leader cannot date a block later than every honest clock, and one site cannot date it
// far ahead. An honest leader takes the latest date that a quorum has reached.
class BlockClock {
 public:
  // What honest clocks may differ by, and a second for the messages.
  static constexpr Duration max_age = 2 * limits::clock_skew + 1s;

  explicit BlockClock(const Cluster& cluster)
      : quorum_(cluster.quorum()), readings_(cluster.seats()), successors_(cluster.seats()) {}

  // Of another seat.
  void on_reading(Seat seat, Time claimed, Time now) { readings_[seat] = {claimed, now}; }
  // From the heartbeat of a replica that is yet to be seated.
  void on_successors_reading(Seat seat, Incarnation successor, Time claimed, Time now);
  // A successor runs on another machine, so its predecessor's reading says nothing of its clock.
  void on_handover(Seat seat, Incarnation successor);
  Time date(Time now) const;

 private:
  struct Reading {
    Time claimed;
    Time heard_at;
  };

  std::size_t quorum_;
  std::vector<Reading> readings_;                            // by seat
  std::vector<std::pair<Incarnation, Reading>> successors_;  // the newest, by seat
};

}  // namespace keelhold
