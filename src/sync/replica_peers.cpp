#include "sync/replica_peers.hpp"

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

std::vector<CheckpointName> ReplicaPeers::checkpoints(const Verifier& verifier, Time now,
                                                      std::span<const CheckpointName> own) const {
  std::map<CheckpointName, std::set<Seat>, std::greater<>> vouchers;
  for (const auto& [id, peer] : peers_) {
    if (verifier.has_ended(peer.lease, now)) continue;
    for (const CheckpointName& name : peer.checkpoints) vouchers[name].insert(peer.lease.terms.seat);
  }
  std::vector<CheckpointName> names;
  for (const auto& [name, seats] : vouchers) {
    if (seats.size() >= cluster_.weak_quorum() || std::ranges::count(own, name) > 0) names.push_back(name);
  }
  return names;
}

}  // namespace keelhold
