#pragma once

#include "ordering/lane.hpp"
#include "ordering/lane_shares.hpp"
#include "ordering/summary_table.hpp"

namespace keelhold {

// Spreads requests without the leader. Each replica sends its own lane's batches to all, and tells all, in
// summaries, which batches it has: synced, and known to be authentic.
class Lanes {
 public:
  Lanes(const Context& context, SummaryTable& summaries, const std::vector<Tip>& executed);

  void restore(const SharedBatch& batch);
  void append_records(std::vector<OrderingRecord>& records) const;

  // A block has been proposed. All lanes cut their next batches now, so that those share their syncs and
  // summaries, and are certified just when the leader may propose again.
  void begin_round() { round_has_batch_ = false; }
  // Every batch that is held here lies within `tips`.
  bool is_all_within(const std::vector<Tip>& tips) const;
  // Zero if that batch is not held.
  Duration held_for(Seat lane, u64 number) const;

  // When the own lane takes its next batch: `never` while its credit is used up.
  Time next_batch_at() const;
  // The requests fit in one batch, and each has a good signature, or a good tag for this replica.
  void add_own(const std::vector<Request>& requests);
  // Those that are not withdrawn.
  std::vector<SharedBatch> unexecuted_own() const;
  // If a forgery holds up the own lane, withdraws what unexecuted_own() would return, and returns it.
  std::vector<SharedBatch> withdraw_if_held_up();
  // Places in the own lane. They only grow, from one epoch to the next too.
  using Place = std::pair<Epoch, u64>;
  Place own_end() const { return {context_.terms.epoch, lanes_[context_.seat()].end().number}; }
  Place own_executed() const { return {context_.terms.epoch, lanes_[context_.seat()].executed().number}; }

  void on_batch(const Lease& from, const SharedBatch& batch);
  // The batches to send in reply.
  std::vector<SharedBatch> on_fetch(const FetchBatches& fetch) const;

  void on_decided(const Block& block);
  void on_executed(const std::vector<Tip>& tips);
  SharedBatch find(Seat lane, const Tip& tip) const { return lanes_[lane].find(tip); }

  // Asks for decided batches that are missing. All that a replica does here while it does not vote.
  Time fill_gaps();
  // Logs, authenticates and vouches for batches, and sends the own lane's.
  Time vouch();

 private:
  void append_own(const std::vector<Request>& requests, u32 withdraws);
  void hear_of_forgeries();
  Time authenticate(Seat lane, u64 number, Lane::Held& held);
  std::vector<Seat> checkers_of(Seat lane) const;
  bool seat_lists(Seat seat, Seat lane, const Tip& tip) const;
  void check_signatures(Lane::Held& held);
  Holding holding_of(const Lane& lane) const;
  bool is_syncing() const;
  Time summarise();
  void send_own();
  void resend_own();
  std::optional<Seat> next_source(Seat lane, u64 number, std::size_t times_asked);

  const Context& context_;
  SummaryTable& summaries_;
  std::vector<Lane> lanes_;
  LaneShares shares_;

  Time last_batch_at_;
  bool round_has_batch_ = false;
  u64 own_sent_ = 0;
  u64 own_sent_a_beat_ago_ = 0;
  Time resend_at_;

  std::vector<Tip> vouched_;  // the ends of the lanes in the last summary
  u64 summary_serial_ = 0;
  Time last_summary_at_;
  LogMark last_logged_ = 0;

  std::vector<u64> forgery_heard_in_;     // by seat: the last own batch that it has complained of
  std::vector<Time> excused_until_;       // by seat: it failed to check a batch in time
  std::shared_ptr<Duration> check_time_;  // smoothed, queueing included; jobs update it
  Seat last_source_ = 0;
};

}  // namespace keelhold
