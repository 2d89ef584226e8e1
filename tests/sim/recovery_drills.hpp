#pragma once

#include "disaster/trail.hpp"
#include "protocol/genesis.hpp"
#include "sim/disaster.hpp"
#include "sim/disk_faults.hpp"

namespace keelhold::sim {

// What a range of seeds must bring about.
inline constexpr std::array recovery_drill_events{
    "recoveries that must be complete",
    "recoveries that gave up saved transfers, and said so",
    "recoveries on trust",
    "recoveries refused",
    "histories forged for a recovery",
    "old disks forged for a recovery",
    "recoveries refused after a stale lock",
    "recoveries that paid a cancelled key or its replacement",
};

bool has_recovery_drills(u64 seed);

// At some moments of some runs, copies all disks, wrecks the copies, and runs `recover` on them. The cluster
// goes on, and its final journal then shows whether each recovery kept the promise in
// docs/operator/recovery.md. The drills have random numbers of their own, so a run is the same with and
// without them.
class RecoveryDrills {
 public:
  RecoveryDrills(World& world, const DiskFaults& disks, u64 seed);

  Expected<> check(std::span<const Entry> journal) const;

 private:
  struct Recovery {
    std::string description;
    std::vector<Entry> journal;
    std::vector<SeenMember> members;  // as the recovered ledger has them
    u64 must_match = 0;               // this many entries must be the cluster's own
  };

  u64 journal_size() const;
  void await_entries(Time deadline, u64 size_before);
  void drill();
  bool recover(const Wreck& wreck, std::optional<Seat> trusted, const LockChoices& locks = {});
  bool must_be_complete(const Wreck& wreck, const Descent& descent) const;
  Expected<> check(const Recovery& recovery, std::span<const Entry> journal) const;

  World& world_;
  const DiskFaults& disks_;
  Stage& stage_;
  Random random_;
  Random ending_random_;
  std::vector<DiskCopies> copies_;  // of each drill so far
  std::vector<Recovery> recoveries_;
};

}  // namespace keelhold::sim
