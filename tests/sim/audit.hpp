#pragma once

#include "sim/world.hpp"

namespace keelhold::sim {

// The whole journal of the newest header, read through the doors as an auditor would and checked against
// that header's root. Only a process that the attacker holds may give a slice that fails its proof.
Expected<std::vector<Entry>> read_journal(Stage& stage, Duration limit);

// Looks at the store itself: each segment below `sealed`, and each page that they close, is synced and
// intact.
bool is_whole(const Cluster& cluster, const MemoryFiles& store, SegmentNumber sealed);
// The same for all of `journal`, and no object is of another journal.
bool holds_history(const Cluster& cluster, const MemoryFiles& store, std::span<const Entry> journal);

// Fails the run if a segment that a replica has ever called safe is in fewer than 2f + 1 seats' stores.
// A seat is excused only if it has been faulty since that segment became safe.
class SegmentWatch {
 public:
  explicit SegmentWatch(World& world) : world_(world), last_faulty_(world.seats.size()) { check(); }

 private:
  void check();

  World& world_;
  std::vector<Time> safe_since_;   // by segment, the last check at which it was not
  std::vector<Time> last_faulty_;  // by seat
};

}  // namespace keelhold::sim
