#pragma once

#include <deque>

#include "consensus/context.hpp"
#include "consensus/journal_rate.hpp"
#include "consensus/lane_window.hpp"

namespace keelhold {

// The writing end of a lane. It has no disk, and trusts no single replica. Whenever its chain cannot go on,
// it starts a new run and hands back the unexecuted batches, whose requests are then packed again. Some of
// those may execute twice, which their ids make harmless.
class LaneWriter {
 public:
  LaneWriter(const Cluster& cluster, const Lease& own, Runtime& runtime);

  Epoch epoch() const { return epoch_; }
  LaneId lane() const { return end_.lane; }

  // Places in the lane. They only grow, from one epoch to the next too.
  using Place = std::pair<Epoch, BatchId>;
  Place next_place() const { return {epoch_, {end_.run, end_.number + 1}}; }
  Place executed() const { return {epoch_, executed_}; }

  void set_quorum_delay(Duration delay) { quorum_delay_ = delay; }
  void on_header(const BlockHeader& header) { rate_.on_header(header, runtime_.now()); }
  // When the lane takes its next batch: `never` while its credit is used up.
  Time next_batch_at() const;
  // The requests fit in one batch. Send the result to every replica, successors too.
  SharedBatch add(const std::vector<Request>& requests);

  // On the word of f + 1 seats. Returns the batches that were left unexecuted, if `epoch` is new.
  std::vector<SharedBatch> begin_epoch(Epoch epoch);
  void on_executed(Place place);

  // When the lane has stood still for a while: a query to send to every replica.
  std::optional<LaneQuery> take_query();
  Time next_query_at() const { return unexecuted_.empty() ? never : query_at_; }
  // Returns the batches that this replica lacks, to be sent to it again.
  std::vector<SharedBatch> on_report(Seat from, const LaneReport& report);

  // Full replicas list no batch that writes, so one that has waited long counts as holding up the lane.
  void note_full_replicas();
  // If that or a forgery holds up the lane, starts a new run and returns the old one's unexecuted batches.
  std::vector<SharedBatch> restart_if_held_up();

 private:
  struct Replica {
    BatchId executed;
    u64 forgery_heard_in = 0;  // the last batch of this run that it has complained of
    bool may_resend = false;   // once for each query
    // What it was last sent again may still lie unread behind older queries, each of which reports it missing.
    BatchId resent_through;
    Time resend_all_at;
    Duration resend_pause{};  // doubles while it lacks what it was sent again
  };

  ClockSlots slots() const;
  std::vector<SharedBatch> start_run();
  std::vector<SharedBatch> batches_to_resend(Replica& to, const LaneReport& report);
  void check(Replica& from, const Forgery& forgery);

  const Cluster& cluster_;
  Runtime& runtime_;
  Epoch epoch_;
  Tip end_;
  BatchId executed_;
  std::deque<SharedBatch> unexecuted_;  // of this run
  std::size_t unexecuted_bytes_ = 0;
  LaneWindow window_;
  std::vector<Replica> replicas_;  // by seat
  Duration quorum_delay_{};
  JournalRate rate_;
  LaneRhythm rhythm_;
  Time last_bulk_at_;
  bool was_last_full_ = false;
  Time query_at_;
  Time waiting_since_;  // for the first unexecuted batch
  // Set by the job that confirms a forgery. Each run has its own.
  std::shared_ptr<bool> is_held_up_ = std::make_shared<bool>();
};

}  // namespace keelhold
