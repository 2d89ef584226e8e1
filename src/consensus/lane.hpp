#pragma once

#include <deque>
#include <map>
#include <ranges>
#include <set>

#include "base/allowance.hpp"
#include "consensus/context.hpp"

namespace keelhold {

// What one replica holds of one lane.
//
// A batch is named by its digest. The lane takes one batch for each id from its writer. From anybody else it
// takes only what f + 1 seats vouch for, beside any rival. So every batch here was within the writer's credit
// at some honest replica. Each is kept until execution has passed its id, whatever becomes of its run or of
// the view: a summary or a prepare vote may have promised it.
class Lane {
 public:
  enum class Authenticity : u8 { unchecked, checking, authentic, forged };

  using Name = std::pair<BatchId, Digest>;

  struct Held {
    SharedBatch batch;
    Time arrived;
    LogMark logged = 0;  // 0 while the replica does not vote
    Time logged_at;
    bool is_vouched_for = false;  // and so is all below it
    bool forgery_reported = false;
    std::optional<bool> writes;                // once looked for
    std::optional<std::vector<u32>> untagged;  // the requests that no tag authenticates, once looked for
    Authenticity authenticity = Authenticity::unchecked;
    // Of the untagged requests, while their signatures are checked.
    std::size_t checks_begun = 0;
    std::size_t checks_passed = 0;
    Time checking_since;
    u32 forged_index = 0;
  };

  // A batch that is vouched for, and missing here.
  struct Gap {
    Time ask_at;
    SeatSet holders;  // by their own word
    SeatSet asked;
    std::size_t times_asked = 0;
  };

  explicit Lane(const Tip& executed);
  Lane(const Lane&) = delete;
  Lane& operator=(const Lane&) = delete;

  const Tip& executed() const { return executed_; }
  // The highest run that the writer has opened here, or that a block has.
  RunId run() const { return run_; }
  // Where the unexecuted part of that run begins.
  Tip base() const { return run_ == executed_.run ? executed_ : Tip{executed_.lane, run_}; }

  const std::map<Name, Held>& held() const { return held_; }
  // The batches that follow base() without a break. This is what the replica checks and lists.
  const std::vector<Held*>& chain() const { return chain_; }
  // The chain from its first batch that is not both logged and authentic.
  std::span<Held* const> pending() const;
  // What a block with this tip would execute now, last to first. Nothing unless all is held and authentic.
  std::optional<std::vector<Held*>> batches_through(Tip tip);
  std::map<Name, Gap>& gaps() { return gaps_; }
  // The nearest number below `id` that is executed or vouched for. A fetch of `id` need go no lower.
  u64 vouched_below(BatchId id) const;
  LaneRhythm& rhythm() { return rhythm_; }
  const LaneRhythm& rhythm() const { return rhythm_; }
  std::size_t held_bytes() const { return held_bytes_; }

  // From anybody: taken if it is vouched for, and was missing.
  bool fill_gap(const SharedBatch& batch, Time now);
  // From the lane's writer. Without `seat_has_room`, only the very next batch to execute is taken. That one
  // must be, or replicas could fill a seat's room with different lanes, and none would ever be certified.
  void append(const SharedBatch& batch, bool seat_has_room, Time now);
  // From this replica's own log.
  void restore(const SharedBatch& batch, Time now);

  // An honest replica has listed, prepared or executed this tip. So each batch down from it is authentic, or
  // lies below that replica's executed tip and will never execute. What is missing is asked for at `ask_at`.
  void vouch_for(const Tip& tip, SeatSet holders, Time ask_at);
  // Returns the batches that it no longer holds.
  std::vector<SharedBatch> on_executed(const Tip& tip);

  SharedBatch find(const Tip& tip) const;
  Held* find_held(const Tip& tip);

 private:
  void store(const SharedBatch& batch, Time now);
  void mark_vouched_for(Tip tip, Time ask_at);
  void relink();

  Tip executed_;
  RunId run_;
  Allowance new_runs_;
  LaneRhythm rhythm_;
  std::map<Name, Held> held_;
  std::vector<Held*> chain_;
  mutable std::size_t ready_ = 0;  // so many at the start of the chain have been found not to be pending
  std::size_t held_bytes_ = 0;
  std::map<Name, Gap> gaps_;
  std::set<RunId> vouched_runs_;
};

// One seat's batches that were executed lately, for peers that were left out.
class RecentBatches {
 public:
  void add(SharedBatch batch);
  SharedBatch find(const Tip& tip) const;

 private:
  std::deque<SharedBatch> batches_;
  std::size_t bytes_ = 0;
};

}  // namespace keelhold
