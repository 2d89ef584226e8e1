#pragma once

#include <streambuf>

#include "history/stored_history.hpp"

namespace keelhold {

// A store's entries from the first on, back to back. Each segment is checked against the root in its name,
// and no further. It ends before the first number for which the store has no segment, or two.
class StoreStream final : public std::streambuf {
 public:
  StoreStream(TreeShape shape, std::shared_ptr<StoreReader> store)
      : store_(std::move(store)), history_(shape, *store_) {}

  // It also ends at damage, or a failed read.
  const Expected<>& outcome() const { return outcome_; }
  u64 entries() const { return next_ * history_.shape().segment_entries(); }

 private:
  int_type underflow() override;
  Expected<> read_next();

  std::shared_ptr<StoreReader> store_;
  StoredHistory history_;
  SegmentNumber next_ = 0;
  std::vector<ObjectId> folder_;
  std::vector<char> buffer_;
  Expected<> outcome_;
};

}  // namespace keelhold
