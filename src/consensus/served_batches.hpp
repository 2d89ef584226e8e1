#pragma once

#include <map>
#include <utility>

#include "consensus/context.hpp"
#include "protocol/limits.hpp"

namespace keelhold {

// Which seats have fetched which batches from this replica. It remembers more batches than the lanes hold.
class ServedBatches {
 public:
  explicit ServedBatches(const Cluster& cluster)
      : generation_size_(cluster.seats() * 4 * limits::seat_batches) {}

  // True if the seat has had it before.
  bool add(const Digest& batch, Seat seat) {
    if (newer_.size() >= generation_size_) older_ = std::exchange(newer_, {});
    newer_.insert(older_.extract(batch));
    SeatSet& seats = newer_[batch];
    const bool has_had = seats[seat];
    seats.set(seat);
    return has_had;
  }

 private:
  std::size_t generation_size_;
  std::map<Digest, SeatSet> newer_;
  std::map<Digest, SeatSet> older_;
};

}  // namespace keelhold
