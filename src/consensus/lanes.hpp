#pragma once

#include "consensus/batch_authenticator.hpp"
#include "consensus/gap_fetcher.hpp"
#include "consensus/journal_rate.hpp"
#include "consensus/lane_shares.hpp"
#include "consensus/served_batches.hpp"

namespace keelhold {

// Spreads requests without the leader, as Autobahn does. Each lane's writer (LaneWriter) sends its batches to
// every replica, which logs them and finds out whether they are authentic. No writer is trusted, not even
// this replica's own.
class Lanes {
 public:
  Lanes(const Context& context, const SummaryTable& summaries, const Tips& executed);

  void restore(const SharedBatch& batch);
  void append_records(std::vector<OrderingRecord>& records) const;
  // Steady lanes stay so, or a new epoch's first dozen slots would each close on the first batch to come.
  // Shares go on too, or each handover would give a flood a fresh one.
  void go_on_from(const Lanes& earlier);
  // Of history that too few stores hold. The replica then vouches for no new batch that would add to it.
  void set_full(bool is_full);

  // Those that have been used in this epoch.
  const std::map<LaneId, Lane>& all() const { return lanes_; }
  // Rises whenever any of them may have changed. Most turns of a busy replica change none.
  u64 version() const { return version_; }
  // The latest time at which the batch at one of these tips was logged.
  Time last_logged_among(const Tips& tips);
  // Among the batches held, or executed lately.
  SharedBatch find(const Tip& tip) const;

  void on_batch(const Lease& from, const SharedBatch& batch);
  // The batches to send in reply.
  std::vector<SharedBatch> on_fetch(const FetchBatches& fetch) const;
  ServedBatches& served() { return served_; }
  LaneReport on_query(const LaneQuery& query) const;
  // The outcome of an Effects::RequestCheck.
  void on_checked(CheckId id, std::optional<u32> forged);

  // `tips` are well formed. The proof is looked at only where this replica cannot tell by itself.
  void on_proposed(const Tips& tips, const Summaries& proof, Seat leader);
  // An honest replica has prepared a block with these tips. `holders` say that they have.
  void on_prepared(const Tips& tips, SeatSet holders);
  void on_decided(const Block& block);
  void on_executed(const Tips& tips);
  void on_header(const BlockHeader& header) { rate_.on_header(header, context_.now()); }
  void on_paid(Seat seat, PaidWork work) { shares_.on_paid(seat, work); }

  // Logs all that a block with these tips would execute now, and returns the last of those records: 0 if it
  // would execute nothing. Nothing while a batch is missing, or not known to be authentic.
  std::optional<LogMark> log_through(const Tips& tips);

  // An epoch's first batches were packed again, and have waited already. They wait for no slot, so that seats
  // which end one epoch after another cannot keep them from being certified.
  bool is_epoch_young() const { return context_.now() < young_until_; }
  ClockSlots slots() const { return context_.slots().for_batches(rate_.load(context_.now())); }
  bool has_steady_lane() const;
  // Between sites, lanes skip slots in an overload, which is no time to take their batches up one by one.
  bool keeps_to_slots() const { return slots().spans_sites() || has_steady_lane(); }
  // When to do something that is done once in a slot of the clock, and was last done at `last`.
  Time slot_closes_at(Time last) const;

  // In long slots a batch, or a query, need not wake the thread that votes: it can wait this long for a vote or
  // a sync to do so. See journal/the-voting-threads-turns.md.
  std::chrono::milliseconds longest_nap() const;

  // Asks for batches that are missing. All that a replica does here while it does not vote.
  Time fill_gaps();
  // Logs and authenticates what the writers have sent.
  Time poll();

 private:
  Lane& lane_of(LaneId id);
  auto lanes_of(Seat seat) {
    return std::ranges::subrange(lanes_.lower_bound({seat}), lanes_.upper_bound({seat, 255})) |
           std::views::values;
  }
  bool is_writer(const Lease& lease, const Batch& batch) const;
  bool has_room(Seat seat) const;
  std::optional<std::vector<Lane::Held*>> batches_through(const Tip& tip);
  Time lone_batches_due(Time last) const;
  Time log_batches();
  Time log_batches_of(Seat seat);
  void log(Lane::Held& held);
  Time authenticate(Lane& lane);

  const Context& context_;
  const SummaryTable& summaries_;
  std::map<LaneId, Lane> lanes_;
  std::vector<RecentBatches> recent_;  // by seat
  ServedBatches served_;
  LaneShares shares_;
  BatchAuthenticator authenticator_;
  GapFetcher fetcher_;
  JournalRate rate_;
  Allowance prompt_batches_;
  Time young_until_;
  Time last_logged_at_;
  bool is_full_ = false;
  u64 version_ = 1;
  u64 version_without_gaps_ = 0;
  u64 version_polled_ = 0;
  Time poll_due_;  // while that version lasts
};

}  // namespace keelhold
