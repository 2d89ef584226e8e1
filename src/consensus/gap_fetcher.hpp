#pragma once

#include <array>

#include "consensus/lane.hpp"
#include "consensus/summary_table.hpp"

namespace keelhold {

// Asks for batches that a vote or a block is waiting for, and that their writer has not delivered here.
//
// It asks f + 1 of the seats that say they hold one, all at once, so that faulty seats cost no time. That
// brings f + 1 copies, so beyond a few megabytes a second, or with gaps in more than f seats' lanes, it asks
// one seat at a time.
class GapFetcher {
 public:
  explicit GapFetcher(const Context& context);

  Time poll(Lane& lane);
  void on_filled(const Batch& batch);

 private:
  bool is_overloaded() const;
  SeatSet choose_sources(Lane::Gap& gap);

  const Context& context_;
  Allowance hedged_bytes_;
  std::array<Time, limits::seats> had_gap_at_{};  // by the lane's seat
  Seat last_holder_ = 0;
};

}  // namespace keelhold
