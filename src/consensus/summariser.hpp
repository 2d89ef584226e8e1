#pragma once

#include "consensus/lanes.hpp"

namespace keelhold {

// Tells the other seats which batches this replica holds and knows to be authentic. It waits for no sync.
//
// The leader needs a summary at once, to propose. The others need it only to watch the leader, so theirs goes
// with the next vote, which wakes them anyway.
class Summariser {
 public:
  Summariser(const Context& context, SummaryTable& summaries, const Lanes& lanes, Tips executed)
      : context_(context), summaries_(summaries), lanes_(lanes), listed_(std::move(executed)) {}

  Time poll(Seat leader);
  // Sends the newest summary to the seats that have not had it.
  void flush();

 private:
  bool may_have_news();
  std::vector<LaneAck> list_lanes() const;
  Time summarise(Seat leader);

  const Context& context_;
  SummaryTable& summaries_;
  const Lanes& lanes_;
  Tips listed_;                   // the ends of the lanes in the summaries so far
  u64 version_without_news_ = 0;  // of the lanes
  u64 serial_ = 0;
  Time signed_at_;
  SharedSummary newest_;
  SeatSet untold_;
  Time flush_at_ = never;
};

}  // namespace keelhold
