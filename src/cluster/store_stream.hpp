#pragma once

#include <streambuf>

#include "audit/door_source.hpp"
#include "history/stored_history.hpp"

namespace keelhold {

// A store's entries from the first on, back to back. Each segment is checked against the root in its name,
// and no further. It ends before the first number for which the store has no segment of this journal. Where
// it may have one that a recovery gave up, the cluster is asked.
class StoreStream final : public std::streambuf {
 public:
  StoreStream(const Cluster& cluster, std::shared_ptr<StoreReader> store, DoorSource& source)
      : cluster_(cluster), source_(source), store_(std::move(store)), history_(TreeShape(cluster), *store_) {
    history_.try_every_copy();
  }

  // It also ends at damage, or a failed read. It fails too if this journal goes on after a gap.
  const Expected<>& outcome() const { return outcome_; }
  u64 entries() const { return next_ * history_.shape().segment_entries(); }

 private:
  int_type underflow() override;
  Expected<> read_next();
  Expected<bool> is_ours(SegmentNumber number, const StoredHistory::ChunkRun& run);
  Expected<> check_only_rivals_follow();

  const Cluster& cluster_;
  DoorSource& source_;
  std::shared_ptr<StoreReader> store_;
  StoredHistory history_;
  SegmentNumber next_ = 0;
  bool last_had_rivals_ = false;
  std::vector<ObjectId> folder_;
  std::vector<char> buffer_;
  Expected<> outcome_;
};

}  // namespace keelhold
