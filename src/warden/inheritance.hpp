#pragma once

#include "warden/replica_keeper.hpp"
#include "warden/vault_keeper.hpp"

namespace keelhold {

// The disks that a warden finds in its bays, with no record of how they got there: its predecessor's, and old
// ones that come back after it has wiped them.
//
// A predecessor's vault disk holds only what can be checked, so it is taken over as it is. Any other is a
// *stray*. Nothing is ever started on a stray, and it is kept until the seat is whole without it.
//
// If strays fill the pool while the seat has no replica that can vote, it never would be. The warden then
// hands the seat over to an incarnation that has no disk, which shows that no stray can ever serve again, and
// wipes one of them once the seat's vault holds the whole journal. If they leave a shard no bay, those that
// hold no part of the journal are wiped.
class Inheritance : Keeper {
 public:
  using Keeper::Keeper;

  void decide(const ReplicaKeeper& replicas, const VaultKeeper& vault);
  void describe(WardenStatus& status) const;

 private:
  bool survey(HostId host);
  void adopt_strays();
  bool is_gone(const Disk& disk) const;
  void make_room(const VaultKeeper& vault);
  bool is_beyond_journal(const BayReport& bay) const;
  bool is_junk_in_vault(const Disk& stray);

  Role role_of(const Disk& disk) const { return settings_.hosts[disk.place.host].role; }
  const ReplicaReport* incumbents_report() const;
  bool are_predecessors_outlived() const;
  bool is_whole_without_them() const;
  bool has_read_after_strays();
  bool has_vault_all_of_theirs(const VaultKeeper& vault);

  // Of the ledger. Each was begun after the processes of that host, or of the last stray, had ended.
  std::map<HostId, u64> reads_;
  std::optional<u64> read_after_strays_;
  std::optional<Time> lacks_host_since_;
};

}  // namespace keelhold
