#pragma once

#include "consensus/lane.hpp"
#include "consensus/summary_table.hpp"

namespace keelhold {

// Whether it is, or holds, a gateway's request that may add to the journal.
bool may_write(const Request& request);
bool may_write(const Batch& batch);

// Finds out whether every request in a writer's batch is authentic: by its tag, by the word of f + 1 seats,
// or by its signature, whichever is cheapest.
class BatchAuthenticator {
 public:
  BatchAuthenticator(const Context& context, const SummaryTable& summaries)
      : context_(context), summaries_(summaries), excused_until_(context.cluster.seats()) {}

  // Goes on with a batch that is not known to be authentic or forged. Returns when to call again.
  // A replica that `is_full` takes a batch that writes only on the word of f + 1 seats.
  Time authenticate(Lane::Held& held, bool is_full, Duration slot);
  // The outcome of an Effects::RequestCheck, for a batch in one of `lanes`.
  void on_checked(CheckId id, std::optional<u32> forged, std::map<LaneId, Lane>& lanes);
  bool is_checking() const { return !checks_.empty(); }

 private:
  struct Check {
    Tip batch;
    std::size_t requests = 0;
  };

  std::vector<Seat> checkers_of(Seat owner) const;
  void check_signatures(Lane::Held& held);

  const Context& context_;
  const SummaryTable& summaries_;
  std::vector<Time> excused_until_;  // by seat: it failed to check a batch in time
  std::map<CheckId, Check> checks_;  // under way
  Duration check_time_{};            // for a batch; smoothed, queueing included
};

}  // namespace keelhold
