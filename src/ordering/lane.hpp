#pragma once

#include <deque>
#include <map>

#include "ordering/context.hpp"

namespace keelhold {

// Says which of a lane's batches are withdrawn, when it is shown them from the newest down.
class Withdrawals {
 public:
  bool covers(const Batch& batch) {
    const bool is_covered = batch.number >= lowest_;
    if (batch.withdraws > 0)
      lowest_ = std::min(lowest_, batch.number - std::min<u64>(batch.withdraws, batch.number));
    return is_covered;
  }

 private:
  u64 lowest_ = ~u64{0};
};

// What one replica holds of one lane.
//
// It keeps the first batch that the lane's owner sends for each number, and lets another take its place only
// when that other is decided. A rival of a decided batch can never be certified, so no two certified batches
// share a number.
class Lane {
 public:
  enum class Trust : u8 { unchecked, checking, authentic, forged };

  struct Held {
    SharedBatch batch;
    Time arrived;
    LogMark logged = 0;  // 0 while the replica does not vote
    bool decided = false;
    bool withdrawn = false;                    // by a later batch that is held
    std::optional<std::vector<u32>> untagged;  // the requests that no tag authenticates, once looked for
    // Shared with the job that checks the signatures.
    std::shared_ptr<u32> forged_index = std::make_shared<u32>();
    std::shared_ptr<Trust> trust = std::make_shared<Trust>(Trust::unchecked);
  };

  // A decided batch that is missing here.
  struct Gap {
    Digest digest{};
    Time ask_at;
    std::size_t times_asked = 0;
  };

  explicit Lane(const Tip& executed) : executed_(executed) {}

  const Tip& executed() const { return executed_; }
  std::map<u64, Held>& held() { return held_; }
  const std::map<u64, Held>& held() const { return held_; }
  std::map<u64, Gap>& gaps() { return gaps_; }
  std::size_t held_bytes() const { return held_bytes_; }

  // The highest batch held, or else the last executed.
  Tip end() const;

  void offer(const SharedBatch& batch, bool from_owner, Time now);
  // From this replica's own log, where a later record replaces an earlier.
  void restore(const SharedBatch& batch, Time now);

  // Notes what is missing below a decided tip, to be asked for at `ask_at`.
  void on_decided(Tip tip, Time ask_at);
  void on_executed(const Tip& tip);

  // Among the batches held, or executed lately.
  SharedBatch find(const Tip& tip) const;

 private:
  bool could_use(u64 number, bool from_owner) const;
  Held& store(const SharedBatch& batch, Time now);

  Tip executed_;
  std::map<u64, Held> held_;
  std::size_t held_bytes_ = 0;
  std::map<u64, Gap> gaps_;
  std::deque<SharedBatch> recent_;  // executed, and kept for peers that were left out
  std::size_t recent_bytes_ = 0;
};

}  // namespace keelhold
