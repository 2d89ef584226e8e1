#pragma once

#include <deque>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace keelhold {

// Whether the leader is late as a habit. A bound on every block must leave room for an honest leader's worst
// moments, and a faulty one would take all of that room each time. Most blocks can be held to much less.
//
// Only this replica's own lane is timed. Every honest seat has been sent those batches, so the leader needs
// no reminder for them, and no faulty seat can make it look slow by keeping something from it.
class Punctuality {
 public:
  // A leader may be late one time in five, and some fifty times in a row.
  static constexpr unsigned marks_for_being_late = 4;
  static constexpr unsigned most_marks = 200;

  // The own lane's batches through this number are certified.
  void on_certified(u64 number, Time now);
  void on_decided(u64 number, Time now, Duration usual_bound);
  void postpone(Duration by);
  // The next epoch has new lanes, and perhaps the same leader.
  void go_on_from(const Punctuality& earlier) { marks_ = earlier.marks_; }

  bool is_habitually_late() const { return marks_ >= most_marks; }

 private:
  struct Awaited {
    u64 number;
    Time since;
  };

  std::deque<Awaited> awaited_;  // a lane's credit bounds them
  u64 certified_ = 0;
  unsigned marks_ = 0;
};

}  // namespace keelhold
