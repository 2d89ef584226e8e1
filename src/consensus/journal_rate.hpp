#pragma once

#include "consensus/clock_slots.hpp"
#include "protocol/result.hpp"

namespace keelhold {

// Tells a cluster's load by how fast its journal grows. Every door and replica sees that in the
// headers, so they agree without a message. It goes by the process's own clock, since a faulty leader could
// squeeze the blocks' dates.
class JournalRate {
 public:
  explicit JournalRate(const Cluster& cluster) : seats_(cluster.seats()) {}

  void on_header(const BlockHeader& header, Time now);
  ClusterLoad load(Time now) const;

 private:
  u64 seats_;
  Height height_;
  u64 journal_size_ = 0;
  u64 entries_ = 0;  // since the last count
  Time counted_at_;
  Time moderate_until_;
  Time busy_until_;
};

}  // namespace keelhold
