#pragma once

// All that the surviving disks say, and which seat says it. None of it is believed yet.

#include <map>
#include <set>

#include "base/files.hpp"
#include "disaster/witnessed_votes.hpp"
#include "history/store.hpp"
#include "protocol/history_messages.hpp"
#include "storage/checkpoint_file.hpp"

namespace keelhold {

// A replica's disk, a witness's folder, or a seat's store. The operators say whose it is: what it says of
// itself could be a lie.
struct SurvivingDisk {
  Seat seat = 0;
  Files* files = nullptr;
  // Only segments and pages are taken from a vault's, whatever else lies there.
  Role role = Role::replica;
  StoreReader* store = nullptr;  // of a vault's, in place of `files`
  std::string name;              // for the operators, such as its path
};

// Its segments and pages.
std::shared_ptr<StoreReader> objects_on(const SurvivingDisk& disk);

// Whose word a disk holds. A seat's earlier disks may be among the survivors, and an attacker that has since
// moved on may have written them. It could write any incarnation into a log, but had no lease of a later one.
struct Author {
  Seat seat = 0;
  Incarnation incarnation;  // by the lease on the disk, or else the first that could start on it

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
    bool is_from_witness = false;
  };

  struct HeldSegments {
    SegmentRange range;
    SurvivingDisk disk;
  };

  struct DiskFlaw {
    LogFlaw flaw;
    std::string disk;
    std::optional<Incarnation> owner;  // if its lease, or an intact start of a log, still shows that
  };

  std::set<Seat> survivors;    // have a log of this cluster
  std::set<Author> logs;       // those that are by the replica whose lease is on the disk
  std::set<Author> witnessed;  // those with so many witnesses' copies that every lock is known
  std::set<LogFlaw> flaws;
  std::vector<DiskFlaw> disk_flaws;  // where those were found that concern one replica's disk
  // The disks that have a file with a good checksum that does not decode.
  std::map<Seat, std::set<std::string>> other_release;
  std::map<Seat, Height> first_heights;  // of the state that a founding or an upgrade gave the seat
  std::map<Seat, Height> reach;            // the last block that the seat says it executed
  std::map<Seat, Height> witnessed_reach;  // the last that its witnesses show to be decided
  std::map<CheckpointName, std::multimap<Author, CheckpointFile>, std::greater<>>
      checkpoints;  // the newest first
  std::map<Seat, Roster>
      rosters;  // the latest incarnations that this seat's checkpoints and locks show seated
  std::map<Height, std::map<Digest, Claim>> executed;
  std::map<Digest, std::set<Author>> chains;  // who says that it went on from the BlockChain with this digest
  std::multimap<Height, HeldLock> locks;
  std::multimap<Seat, WitnessedVotes> copies;  // all that witnesses hold, also for seats that have no log
  std::map<Digest, SharedBatch> batches;
  std::vector<HeldSegments> segments;
  std::vector<SurvivingDisk> object_holders;  // all that may have pages
};

// Changes no disk, and notes every log that is not intact. The disks outlive what it returns.
Expected<Remains> read_remains(const Cluster& cluster, const std::vector<SurvivingDisk>& disks);

}  // namespace keelhold
