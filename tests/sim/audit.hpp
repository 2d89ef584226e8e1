#pragma once

#include "sim/world.hpp"

namespace keelhold::sim {

// The whole journal of the newest header, read through the doors as an auditor would and checked against
// that header's root. Only a process that the attacker holds may give a slice that fails its proof.
Expected<std::vector<JournalEntry>> read_journal(Stage& stage, Duration limit);

// Looks at the disks themselves: this seat's vault has every sealed segment of `journal`, synced and intact.
bool holds_history(const Cluster& cluster, const SeatMachines& seat, std::span<const JournalEntry> journal);

// Fails the run if a segment that a replica has ever called safe is on fewer than 2f + 1 seats' vault disks.
// A seat is excused only if it has been faulty since that segment became safe.
class SegmentWatch {
 public:
  explicit SegmentWatch(World& world) : world_(world), last_faulty_(world.seats.size()) { check(); }

 private:
  struct Safe {
    std::string file;
    Time since;  // the last check at which it was not
  };

  void check();

  World& world_;
  std::vector<Safe> safe_;
  std::vector<Time> last_faulty_;  // by seat
};

}  // namespace keelhold::sim
