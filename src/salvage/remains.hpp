#pragma once

// All that the surviving disks say, and which seat says it. None of it is believed yet.

#include <map>
#include <set>

#include "base/files.hpp"
#include "recovery/checkpoint_file.hpp"

namespace keelhold {

// A replica's or a vault's. The operators say whose it is: what it says of itself could be a lie.
struct SurvivingDisk {
  Seat seat = 0;
  Files* files = nullptr;
};

struct Remains {
  struct Claim {
    Block block;
    std::set<Seat> seats;  // say that they executed it
  };

  struct HeldLock {
    Lock lock;
    Seat seat = 0;
  };

  std::map<Seat, std::set<Incarnation>> logs;  // of this cluster
  std::set<LogFlaw> flaws;
  std::map<Seat, Height> reach;  // the last block that the seat says it executed
  std::map<CheckpointName, std::multimap<Seat, CheckpointFile>, std::greater<>>
      checkpoints;  // the newest first
  std::map<Height, std::map<Digest, Claim>> executed;
  std::multimap<Height, HeldLock> locks;
  std::map<Digest, SharedBatch> batches;
  std::map<SegmentNumber, std::vector<SurvivingDisk>> segments;
};

// Changes no disk, and notes every log that is not intact. The disks outlive what it returns.
Expected<Remains> read_remains(const Cluster& cluster, const std::vector<SurvivingDisk>& disks);

}  // namespace keelhold
