#pragma once

#include "consensus/lane.hpp"
#include "consensus/lane_shares.hpp"
#include "consensus/summary_table.hpp"

namespace keelhold {

// Spreads requests without the leader, as Autobahn does. Each lane's writer (LaneWriter) sends its batches to
// every replica, and each replica tells all, in summaries, which batches it has: synced, and known to be
// authentic. No writer is trusted, not even this replica's own.
class Lanes {
 public:
  Lanes(const Context& context, SummaryTable& summaries, const Tips& executed);

  void restore(const SharedBatch& batch);
  void append_records(std::vector<OrderingRecord>& records) const;

  // Every batch that is held here lies within `tips`.
  bool is_all_within(const Tips& tips) const;

  void on_batch(const Lease& from, const SharedBatch& batch);
  // The batches to send in reply.
  std::vector<SharedBatch> on_fetch(const FetchBatches& fetch) const;
  LaneReport on_query(const LaneQuery& query) const;

  // The outcome of an Effects::RequestCheck.
  void on_checked(CheckId id, std::optional<u32> forged);
  void on_decided(const Block& block);
  void on_executed(const Tips& tips);
  // Among the batches held, or executed lately.
  SharedBatch find(const Tip& tip) const;

  // Asks for decided batches that are missing. All that a replica does here while it does not vote.
  Time fill_gaps();
  // Logs and authenticates batches, and acknowledges them in a summary.
  Time acknowledge();

 private:
  struct Check {
    Tip batch;
    std::size_t requests = 0;
  };

  Lane& lane_of(LaneId id) { return lanes_.try_emplace(id, Tip{id}).first->second; }
  auto lanes_of(Seat seat) {
    return std::ranges::subrange(lanes_.lower_bound({seat}), lanes_.upper_bound({seat, 255})) |
           std::views::values;
  }
  bool is_writer(const Lease& lease, const Batch& batch) const;
  bool has_room(Seat seat);
  Time log_batches_of(Seat seat);
  Time authenticate(Lane& lane);
  Time authenticate(Lane::Held& held);
  std::vector<Seat> checkers_of(Seat owner) const;
  bool seat_lists(Seat seat, const Tip& tip) const;
  void check_signatures(Lane::Held& held);
  LaneAck ack_for(const Lane& lane, std::size_t batches_max) const;
  bool is_syncing() const;
  void vouch_for_certified(Summary& summary) const;
  Time summarise();
  std::optional<Seat> next_source(const Tip& tip, std::size_t times_asked);

  const Context& context_;
  SummaryTable& summaries_;
  std::map<LaneId, Lane> lanes_;       // those that have been used in this epoch
  std::vector<RecentBatches> recent_;  // by seat
  LaneShares shares_;

  Tips acknowledged_;  // the ends of the lanes in the summaries so far
  u64 summary_serial_ = 0;
  Time last_summary_at_;
  LogMark last_logged_ = 0;

  std::vector<Time> excused_until_;  // by seat: it failed to check a batch in time
  std::map<CheckId, Check> checks_;  // under way
  Duration check_time_{};            // for a batch; smoothed, queueing included
  Seat last_source_ = 0;
};

}  // namespace keelhold
