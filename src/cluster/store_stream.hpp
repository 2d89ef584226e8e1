#pragma once

#include <streambuf>

#include "audit/door_source.hpp"
#include "audit/jobs_in_order.hpp"
#include "history/stored_history.hpp"

namespace keelhold {

// A store's entries from the first on, back to back. Each segment is checked against the root in its name,
// and no further. It ends before the first number for which the store has no segment of this journal. Where
// it may have one that a recovery gave up, the cluster is asked. The workers read segments ahead.
class StoreStream final : public std::streambuf {
 public:
  StoreStream(const Cluster& cluster, std::shared_ptr<StoreReader> store, DoorSource& source, Workers workers)
      : cluster_(cluster),
        source_(source),
        store_(std::move(store)),
        history_(TreeShape(cluster), *store_),
        reads_(std::move(workers), 1) {
    history_.try_every_copy();
  }

  // It also ends at damage, or a failed read. It fails too if this journal goes on after a gap.
  const Expected<>& outcome() const { return outcome_; }
  u64 entries() const { return next_ * history_.shape().segment_entries(); }

 private:
  // What the store has for one number, by root. A recovery may have left more than one.
  using Candidates = std::vector<StoredHistory::ChunkRun>;

  int_type underflow() override;
  void read_ahead();
  Expected<> read_next();
  Expected<bool> is_ours(SegmentNumber number, const StoredHistory::ChunkRun& run);
  Expected<> check_only_rivals_follow();

  const Cluster& cluster_;
  DoorSource& source_;
  std::shared_ptr<StoreReader> store_;
  StoredHistory history_;
  SegmentNumber next_ = 0;
  bool last_had_rivals_ = false;
  SegmentNumber unasked_ = 0;
  std::vector<ObjectId> folder_;  // of the last segment that was asked for
  std::vector<Bytes> chunks_;     // of the segment that is being handed out
  std::size_t next_chunk_ = 0;
  bool has_ended_ = false;
  Expected<> outcome_;
  JobsInOrder<Expected<Candidates>> reads_;  // from `next_` to `unasked_`
};

}  // namespace keelhold
