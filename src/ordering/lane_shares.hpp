#pragma once

#include "protocol/ordering_messages.hpp"

namespace keelhold {

// Keeps f lanes from taking all of every replica's time. A lane's credit bounds its memory, but a faulty
// owner could spend it again and again on requests that cost it nothing. Gateways spread over the doors, so
// honest lanes grow busy together: a lane may have a fixed allowance, plus somewhat more than the (f + 1)th
// busiest. That caps no honest load, and gives a faulty lane little more than an honest one takes.
//
// Requests and operations are counted apart, or a share of the first would buy a flood of the second.
class LaneShares {
 public:
  explicit LaneShares(const Cluster& cluster)
      : rank_(cluster.weak_quorum()),
        recent_requests_(cluster.seats()),
        recent_operations_(cluster.seats()) {}

  void advance_to(Time now);
  void charge(const Batch& batch);
  bool has_room(Seat lane) const;
  // When a lane without room should ask again.
  Time next_change() const { return advanced_to_ + step; }

 private:
  static constexpr Duration step = 1ms;

  std::size_t rank_;
  std::vector<u64> recent_requests_;  // by lane; both fade
  std::vector<u64> recent_operations_;
  Time advanced_to_;
};

}  // namespace keelhold
