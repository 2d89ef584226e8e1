#include "warden/ready_deadline.hpp"

namespace keelhold {
namespace {

// The timeout is this part of the slack, so that several successors can be tried before a lease ends.
constexpr int timeouts_in_slack = 4;
// The work of a rebuild does not shrink with the period.
constexpr Duration min_timeout = 15s;
// Each failure doubles the timeout, so that a successor which is merely slow gets through in the end.
constexpr u32 max_doublings = 4;
// A successor is gaining if it has done so within this part of the timeout. Under an overload its lag can
// stand still for a few seconds.
constexpr int gain_gaps_in_timeout = 2;
// Gains stretch the timeout by at most this factor.
constexpr int timeouts_while_gaining = 3;
static_assert(
    timeouts_while_gaining < timeouts_in_slack,
    "after false claims, the next successor must have a timeout before the predecessor's lease ends");

}  // namespace

Duration ReadyDeadline::timeout(const Schedule& schedule, u32 failures) {
  return std::max(min_timeout, schedule.slack() / timeouts_in_slack) *
         (1 << std::min(failures, max_doublings));
}

// The next successor must be seated within a period of this one's start. Every lease on the predecessor's
// disk then ends before this one's own, so false claims do not delay the moment at which the seat is whole.
Duration ReadyDeadline::longest_while_gaining(const Schedule& schedule, u32 failures) {
  const Duration period = schedule.lease() - schedule.slack();
  return std::min(timeouts_while_gaining * timeout(schedule, failures), period - timeout(schedule, 0));
}

void ReadyDeadline::on_report(const ReplicaReport& report, Height attested, Time now) {
  const u64 lag = attested.value - std::min(attested, report.executed).value;
  if ((min_lag_ && lag < *min_lag_) || report.pieces_fetched > pieces_fetched_) gained_at_ = now;
  min_lag_ = std::min(min_lag_.value_or(lag), lag);
  pieces_fetched_ = report.pieces_fetched;
  // Without a state it is as far behind as the ledger is long, and that grows.
  if (report.phase == ReplicaPhase::fetching) min_lag_ = lag;
}

Time ReadyDeadline::at(Time since, Duration time_for_state, const Schedule& schedule, u32 failures) const {
  const Duration fixed = timeout(schedule, failures);
  const Time by_gains =
      std::min(gained_at_ + fixed / gain_gaps_in_timeout, since + longest_while_gaining(schedule, failures));
  return std::max(since + fixed + time_for_state, by_gains);
}

}  // namespace keelhold
