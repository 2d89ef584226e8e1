#include "door/replica_directory.hpp"

namespace keelhold {

void ReplicaDirectory::add(PeerId peer, const Lease& lease) {
  replicas_[peer] = lease;
  review();
}

void ReplicaDirectory::remove(PeerId peer) {
  if (replicas_.erase(peer) > 0) review();
}

void ReplicaDirectory::set_roster(const Roster& roster) {
  KEELHOLD_ASSERT(roster.size() == members_.size());
  roster_ = roster;
  review();
}

bool ReplicaDirectory::is_member(const Lease& lease) const {
  return !roster_.empty() && roster_[lease.terms.seat] == lease.terms.incarnation;
}

std::optional<PeerId> ReplicaDirectory::member_at(Seat seat) const {
  for (const auto& [peer, lease] : replicas_) {
    if (lease.terms.seat == seat && is_member(lease) && lease.terms.key == members_[seat]) return peer;
  }
  return std::nullopt;
}

void ReplicaDirectory::review() {
  recipients_.clear();
  own_replica_.reset();
  std::vector<const Lease*> members(members_.size());
  std::optional<PeerId> own_process;
  for (const auto& [peer, lease] : replicas_) {
    const Seat seat = lease.terms.seat;
    if (!own_process && lease.terms.key == own_.terms.key) own_process = peer;
    if (!roster_.empty() && lease.terms.incarnation >= roster_[seat]) recipients_.push_back(peer);
    if (!is_member(lease) || (members[seat] != nullptr && is_older(lease, *members[seat]))) continue;
    members[seat] = &lease;
    if (seat == own_.terms.seat) own_replica_ = peer;
  }
  if (own_process) own_replica_ = own_process;
  for (std::size_t seat = 0; seat < members.size(); ++seat) {
    if (members[seat] == nullptr || members_[seat] == members[seat]->terms.key) continue;
    members_[seat] = members[seat]->terms.key;
    ++members_version_;
  }
}

}  // namespace keelhold
