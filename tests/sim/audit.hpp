#pragma once

#include "sim/world.hpp"

namespace keelhold::sim {

// The whole journal of the newest header, read through the doors as an auditor would and checked against
// that header's root.
Expected<std::vector<JournalEntry>> read_journal(Stage& stage, Duration limit);

// Looks at the disks themselves: this seat's vault has every sealed segment of `journal`, synced and intact.
bool holds_history(const Cluster& cluster, const SeatMachines& seat, std::span<const JournalEntry> journal);

// Fails the run if a segment that a replica has ever called safe is on fewer than 2f + 1 seats' vault disks.
// A seat that was ever faulty is excused.
class SegmentWatch {
 public:
  explicit SegmentWatch(World& world) : world_(world) { check(); }

 private:
  void check();

  World& world_;
  std::vector<std::string> safe_;  // their files' names
};

}  // namespace keelhold::sim
