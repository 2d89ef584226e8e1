#pragma once

#include <deque>
#include <map>
#include <ranges>

#include "base/allowance.hpp"
#include "consensus/context.hpp"

namespace keelhold {

// What one replica holds of one lane.
//
// It keeps the first batch that the lane's writer sends for each id, and lets another take its place only
// when that other is decided. A rival of a decided batch can never be certified, so no two certified batches
// share an id. The batches of a superseded run may have been certified too, so they are kept until a block
// has gone past them.
class Lane {
 public:
  enum class Authenticity : u8 { unchecked, checking, authentic, forged };

  struct Held {
    SharedBatch batch;
    Time arrived;
    LogMark logged = 0;  // 0 while the replica does not vote
    bool decided = false;
    bool forgery_reported = false;
    std::optional<std::vector<u32>> untagged;  // the requests that no tag authenticates, once looked for
    Authenticity authenticity = Authenticity::unchecked;
    // Of the untagged requests, while their signatures are checked.
    std::size_t checks_begun = 0;
    std::size_t checks_passed = 0;
    Time checking_since;
    u32 forged_index = 0;
  };

  // A decided batch that is missing here.
  struct Gap {
    Digest digest{};
    Time ask_at;
    std::size_t times_asked = 0;
  };

  explicit Lane(const Tip& executed);

  const Tip& executed() const { return executed_; }
  // The highest run that the writer has opened here, or that a block has.
  RunId run() const { return run_; }
  // Where the unexecuted part of that run begins.
  Tip base() const { return run_ == executed_.run ? executed_ : Tip{executed_.lane, run_}; }

  std::map<BatchId, Held>& held() { return held_; }
  const std::map<BatchId, Held>& held() const { return held_; }
  // The batches of the highest run.
  auto current() {
    return std::ranges::subrange(held_.lower_bound({run_}), held_.upper_bound({run_, ~u64{0}}));
  }
  auto current() const {
    return std::ranges::subrange(held_.lower_bound({run_}), held_.upper_bound({run_, ~u64{0}}));
  }
  std::map<BatchId, Gap>& gaps() { return gaps_; }
  std::size_t held_bytes() const { return held_bytes_; }

  // From anybody: taken if it is a decided batch that was missing.
  bool fill_gap(const SharedBatch& batch, Time now);
  // From the lane's writer. Without `seat_has_room`, only the very next batch to execute is taken. That one
  // must be, or replicas could fill a seat's room with different lanes, and none would ever be certified.
  void append(const SharedBatch& batch, bool seat_has_room, Time now);
  // From this replica's own log, where a later record replaces an earlier.
  void restore(const SharedBatch& batch, Time now);

  // Notes what is missing below a decided tip, to be asked for at `ask_at`.
  void on_decided(Tip tip, Time ask_at);
  // Returns the batches that it no longer holds.
  std::vector<SharedBatch> on_executed(const Tip& tip);

  SharedBatch find(const Tip& tip) const;

 private:
  void store(const SharedBatch& batch, Time now);

  Tip executed_;
  RunId run_;
  Allowance new_runs_;
  std::map<BatchId, Held> held_;
  std::size_t held_bytes_ = 0;
  std::map<BatchId, Gap> gaps_;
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
