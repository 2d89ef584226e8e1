#include "recovery/replica_peers.hpp"

#include <set>

#include "base/rank.hpp"

namespace keelhold {

ReplicaPeers::Peer* ReplicaPeers::find(PeerId id) {
  const auto found = peers_.find(id);
  return found != peers_.end() ? &found->second : nullptr;
}

Height ReplicaPeers::executed() const {
  std::vector<Height> by_seat(cluster_.seats());
  for (const auto& [id, peer] : peers_) {
    Height& height = by_seat[peer.lease.terms.seat];
    height = std::max(height, peer.executed.value_or(Height{}));
  }
  return nth_highest(std::move(by_seat), cluster_.weak_quorum());
}

std::optional<CheckpointName> ReplicaPeers::newest_checkpoint(const Verifier& verifier, Time now) const {
  std::map<CheckpointName, std::set<Seat>, std::greater<>> vouchers;
  for (const auto& [id, peer] : peers_) {
    if (verifier.has_ended(peer.lease, now)) continue;
    for (const CheckpointName& name : peer.checkpoints) vouchers[name].insert(peer.lease.terms.seat);
  }
  for (const auto& [name, seats] : vouchers) {
    if (seats.size() >= cluster_.weak_quorum()) return name;
  }
  return std::nullopt;
}

}  // namespace keelhold
