#pragma once

#include "protocol/control_messages.hpp"
#include "warden/schedule.hpp"

namespace keelhold {

// How long one successor has to get ready. It has a fixed timeout, and keeps its place beyond that while it
// gains on the cluster, since the next would start further behind.
//
// Its gains are its own claims, so they count only up to a limit. One that claims to be ready gets more than
// that: the seat.
class ReadyDeadline {
 public:
  // After `failures` successors of this rebuild have been given up.
  static Duration timeout(const Schedule& schedule, u32 failures);
  static Duration longest_while_gaining(const Schedule& schedule, u32 failures);

  // `attested` is the newest height that f + 1 seats attest.
  void on_report(const ReplicaReport& report, Height attested, Time now);
  // For a successor whose time began at `since`. `time_for_state` lengthens the timeout, but not the limit.
  Time at(Time since, Duration time_for_state, const Schedule& schedule, u32 failures) const;

 private:
  std::optional<u64> min_lag_;  // in blocks
  u32 pieces_fetched_ = 0;
  Time gained_at_;
};

}  // namespace keelhold
