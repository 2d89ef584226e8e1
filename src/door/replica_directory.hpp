#pragma once

#include <map>

#include "protocol/links.hpp"

namespace keelhold {

// The replicas that a lane's writer has links to, and which of them fill the seats.
class ReplicaDirectory {
 public:
  // `own` outlives it.
  ReplicaDirectory(const Lease& own, Seat seats) : own_(own), members_(seats) {}

  void add(PeerId peer, const Lease& lease);
  void remove(PeerId peer);
  const std::map<PeerId, Lease>& all() const { return replicas_; }

  // Of the lane's epoch, with an incarnation for each seat.
  void set_roster(const Roster& roster);
  // Empty until it is known.
  const Roster& roster() const { return roster_; }
  bool is_member(const Lease& lease) const;

  // Of batches: the members, and their successors.
  const std::vector<PeerId>& recipients() const { return recipients_; }
  // The link to this very process, or else to the member that fills its seat.
  std::optional<PeerId> own_replica() const { return own_replica_; }
  // The link to the newest process of the member that fills that seat.
  std::optional<PeerId> member_at(Seat seat) const;

  // By seat, the key of the last member that was seen.
  const std::vector<PublicKey>& members() const { return members_; }
  // Grows whenever one of those changes.
  u64 members_version() const { return members_version_; }

 private:
  void review();

  const Lease& own_;
  std::map<PeerId, Lease> replicas_;
  Roster roster_;
  std::vector<PeerId> recipients_;
  std::optional<PeerId> own_replica_;
  std::vector<PublicKey> members_;
  u64 members_version_ = 0;
};

}  // namespace keelhold
