#pragma once

// Founds a new cluster on what is left of a lost one. It has another genesis file, so nothing that was ever
// signed for the old one, by whatever key, means anything to it.

#include <set>

#include "cluster/deploy.hpp"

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
};

// The hosts' homes that are in the directory.
Expected<Survivors> survivors_in(const ClusterDirectory& directory);
// Fails if some disk under the directory's hosts, or under one of `named`, is found from neither: its host
// was added under another name, or it lies behind a link or too deep. `named` still has its ignored seats'
// disks.
Expected<> check_every_disk_is_read(const ClusterDirectory& directory, const Survivors& named);

struct Examination {
  Descent descent;
  std::string left_out;  // as a recovery would write it to ClusterDirectory::left_out()

  Digest left_out_digest() const { return sha256({bytes_of(left_out)}); }
  // Whether the motion founds a cluster on exactly these findings.
  bool is_stated_in(const Motion& motion) const;
};

// Writes nothing.
Expected<Examination> examine(const ClusterDirectory& lost, const Survivors& survivors);

// As deploy() does, but the ledger and the operators are those of `lost`. If the plan names no keys, those in
// `lost` are copied, and sign the founding motion. If `directory` has this recovery already, it is only
// checked.
Expected<Motion> recover_into(const ClusterDirectory& lost, const Survivors& survivors,
                              const ClusterPlan& plan, const std::filesystem::path& images,
                              const ClusterDirectory& directory);

// Then there is nothing to recover, and a second recovery would only hide what the first one gave up.
bool is_recovered_and_unused(const ClusterDirectory& directory, const Survivors& survivors);

// For a cluster on one machine, which is stopped. What was there is kept in a folder, which it returns. A
// recovery that was cut short is begun again, or finished. One that is finished and unused stays as it is.
Expected<std::filesystem::path> recover_in_place(const ClusterDirectory& directory,
                                                 const Survivors& survivors,
                                                 const std::optional<std::filesystem::path>& images);

}  // namespace keelhold
