#pragma once

#include "warden/replica_keeper.hpp"
#include "warden/vault_keeper.hpp"

namespace keelhold {

// The disks that a warden finds in its bays, with no record of how they got there: its predecessor's, and old
// ones that come back after it has wiped them.
//
// Such a replica's disk is a *stray*. It is kept until the seat is whole without it. Nothing is started on
// it, unless the predecessor had not given it up, and the other seats are too few to seat a new replica.
//
// If strays fill the pool while the seat has no replica that can vote, it never would be. The warden then
// hands the seat over to an incarnation that has no disk, which shows that no stray can ever serve again, and
// wipes one of them once the seat's vault holds the whole journal.
class Inheritance : Keeper {
 public:
  using Keeper::Keeper;

  void decide(const ReplicaKeeper& replicas, const VaultKeeper& vault);
  void describe(WardenStatus& status) const;

 private:
  bool survey(HostId host);
  void adopt_strays();
  void resume_if_inherited(Disk& stray, bool has_stopped);
  bool is_gone(const Disk& disk) const;
  void make_room(const VaultKeeper& vault);

  const ReplicaReport* incumbents_report() const;
  bool are_predecessors_outlived() const;
  bool is_whole_without_them() const;
  bool has_vault_all_of_theirs(const VaultKeeper& vault);

  // Of the ledger, begun after the last stray was found.
  std::optional<u64> read_after_strays_;
  std::optional<Time> lacks_host_since_;
};

}  // namespace keelhold
