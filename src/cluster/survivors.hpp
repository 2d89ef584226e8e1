#pragma once

// Finds and opens the disks that have outlasted a cluster.

#include <set>

#include "cluster/delegation_file.hpp"
#include "cluster/inventory.hpp"
#include "disaster/salvage.hpp"

namespace keelhold {

struct Survivors {
  // Is searched for disks.
  struct Directory {
    std::filesystem::path path;
    Role role = Role::replica;  // as for a SurvivingDisk
  };

  std::multimap<Seat, Directory> directories;
  std::set<Seat> ignored;  // left out on purpose, so they have no directories
  std::optional<Seat> trusted;
  bool accept_damage = false;
  std::set<Seat> accepted_locks;  // these two are as in LockChoices
  bool leave_out_unconfirmed = false;
  bool keep_stores = false;  // these three are as in SalvageOrders
  Time date;
  bool accept_lost_history = false;
  // One that the root has signed, and that may be later than the lost directory's. The latest is restated.
  Delegation delegation;
};

// The disks and stores whose names say whose they are.
Survivors survivors_in(const Inventory& machine);
// Fails if a disk, a witness's folder or a store, or a part of one, may lie among the directory's hosts and
// stores or under one of `named`, and would be read from neither: its host was added under another name, it
// lies behind a link or too deep, or it cannot be searched. `named` still has its ignored seats' disks.
Expected<> check_every_disk_is_read(const Inventory& machine, const Survivors& named);

Expected<Salvaged> salvage(const Cluster& cluster, const ClusterDirectory& lost, const Survivors& survivors,
                           const SegmentSink& sink);

// Records what a recovery in place was given, for is_recovered_and_unused().
Expected<> note_survivors(const Cluster& cluster, const ClusterDirectory& lost, const Survivors& survivors,
                          const ClusterDirectory& recovered);
// Then there is nothing to recover, and a second recovery would only hide what the first one gave up.
bool is_recovered_and_unused(const ClusterDirectory& directory, const Survivors& survivors);

}  // namespace keelhold
