#pragma once

// All that the surviving disks say, and which seat says it. None of it is believed yet.

#include <map>
#include <set>

#include "base/files.hpp"
#include "history/damaged_copies.hpp"
#include "protocol/history_messages.hpp"
#include "storage/checkpoint_file.hpp"

namespace keelhold {

// A replica's or a vault's. The operators say whose it is: what it says of itself could be a lie.
struct SurvivingDisk {
  Seat seat = 0;
  Files* files = nullptr;
  // Its host's. Only segments are taken from a vault's disk, which an attacker could make look like a
  // replica's. Where the role is not known, the disk is read as a replica's.
  Role role = Role::replica;
};

// Nothing if the segment's file cannot be opened.
std::optional<DamagedCopy> read_copy(const SegmentLayout& layout, const SurvivingDisk& disk,
                                     SegmentNumber number);

// Whose word a disk holds. A seat's earlier disks may be among the survivors, and an attacker that has since
// moved on may have written them. It could write any incarnation into a log, but had no lease of a later one.
struct Author {
  Seat seat = 0;
  Incarnation incarnation;  // by the lease on the disk, or else the first

  auto operator<=>(const Author&) const = default;
};

struct Remains {
  struct Claim {
    Block block;
    std::set<Author> authors;  // say that they executed it
  };

  struct HeldLock {
    Lock lock;
    Author author;
  };

  struct HeldSegments {
    SegmentRange range;
    SurvivingDisk disk;
  };

  std::set<Seat> survivors;  // have a log of this cluster
  std::set<Author> logs;     // those that are by the replica whose lease is on the disk
  std::set<LogFlaw> flaws;
  std::set<Seat> other_release;  // have a file with a good checksum that does not decode
  std::map<Seat, Height> reach;  // the last block that the seat says it executed
  std::map<CheckpointName, std::multimap<Author, CheckpointFile>, std::greater<>>
      checkpoints;  // the newest first
  std::map<Seat, Roster>
      rosters;  // the latest incarnations that this seat's checkpoints and locks show seated
  std::map<Height, std::map<Digest, Claim>> executed;
  std::map<Digest, std::set<Author>> chains;  // who says that it went on from the BlockChain with this digest
  std::multimap<Height, HeldLock> locks;
  std::map<Digest, SharedBatch> batches;
  std::vector<HeldSegments> segments;
};

// Changes no disk, and notes every log that is not intact. The disks outlive what it returns.
Expected<Remains> read_remains(const Cluster& cluster, const std::vector<SurvivingDisk>& disks);

}  // namespace keelhold
