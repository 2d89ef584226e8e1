#pragma once

#include "protocol/ordering_messages.hpp"

namespace keelhold {

// Gateways' requests that wrote to the journal, and their operations that did. No door can make those up or
// repeat them.
struct PaidWork {
  u32 requests = 0;
  u32 operations = 0;
};

// Keeps the lanes of f seats from taking all of every replica's time. A seat's credit bounds its memory, but
// a faulty writer could spend it again and again on requests that cost it nothing. Gateways spread over the
// seats, so honest seats grow busy together: all of a seat's lanes may have a fixed allowance between them,
// plus somewhat more than the (f + 1)th busiest seat. That gives a faulty seat little more than an honest
// one takes, and nothing for running more doors. But the doors of any number of seats may be faulty, and
// would raise each other's shares, so there is also a ceiling for each, and one for all together. While the
// rest carry less than the peak, a seat may carry what they leave of it.
//
// Those limits are for work that a door can make up. A seat whose work mostly turns out to be payments meets
// only the ceiling that catching up sets. See journal/ceilings-for-paid-work.md.
//
// A request that pays earns no other seat a share. And a seat that carries next to no payments while others
// do pauses after each large batch, since every payment in the same block waits for that batch. Its first
// payments end the pause. See journal/the-careful-flood.md.
//
// Requests and operations are counted apart, or a share of the first would buy a flood of the second.
class LaneShares {
 public:
  explicit LaneShares(const Cluster& cluster)
      : rank_(cluster.weak_quorum()),
        recent_requests_(cluster.seats()),
        recent_operations_(cluster.seats()),
        recent_bytes_(cluster.seats()),
        paid_requests_(cluster.seats()),
        paid_operations_(cluster.seats()),
        paused_until_(cluster.seats()) {}

  void advance_to(Time now);
  void charge(const Batch& batch);
  void on_paid(Seat seat, PaidWork work);
  bool has_room(Seat seat) const;
  // When a seat without room should ask again.
  Time next_change() const { return advanced_to_ + step; }

 private:
  static constexpr Duration step = 1ms;

  bool is_idle(Seat seat) const;
  std::vector<u64> unpaid_requests() const;
  bool is_within_reserve(Seat seat) const;
  bool carries_payments(Seat seat) const;
  bool has_room_in_cluster(Seat seat, u64 ceiling) const;

  std::size_t rank_;
  std::vector<u64> recent_requests_;  // by seat; all fade
  std::vector<u64> recent_operations_;
  std::vector<u64> recent_bytes_;
  std::vector<u64> paid_requests_;
  std::vector<u64> paid_operations_;
  std::vector<Time> paused_until_;
  Time advanced_to_;
};

}  // namespace keelhold
