#pragma once

#include <deque>

#include "ordering/cut.hpp"

namespace keelhold {

// Whether the leader is late as a habit. A bound on every block must leave room for an honest leader's worst
// moments, and a faulty one would take all of that room each time. Most blocks can be held to much less.
//
// Only the own seat's lanes are timed. Every honest seat has been sent those batches, so the leader needs
// no reminder for them, and no faulty seat can make it look slow by keeping something from it.
class Punctuality {
 public:
  // A leader may be late one time in five, and some fifty times in a row.
  static constexpr unsigned marks_for_being_late = 4;
  static constexpr unsigned most_marks = 200;

  // Both take the tips of the own seat's lanes.
  void on_certified(const Tips& tips, Time now);
  void on_decided(const Tips& tips, Time now, Duration usual_bound);
  void postpone(Duration by);
  // The next epoch has new lanes, and perhaps the same leader.
  void go_on_from(const Punctuality& earlier) { marks_ = earlier.marks_; }

  bool is_habitually_late() const { return marks_ >= most_marks; }

 private:
  struct Awaited {
    Tips tips;
    Time since;
  };

  std::deque<Awaited> awaited_;  // a lane's credit bounds them
  Tips certified_;
  unsigned marks_ = 0;
};

}  // namespace keelhold
