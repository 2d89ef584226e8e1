#pragma once

#include <map>

#include "protocol/links.hpp"
#include "protocol/verifier.hpp"

namespace keelhold {

// The other replica processes that this one has links to, in the roster or not, and what they say they hold.
class ReplicaPeers {
 public:
  struct Peer {
    Lease lease;
    std::optional<Height> executed;
    std::vector<CheckpointName> checkpoints;
    bool unfit = false;
    Time linked_at;
  };

  ReplicaPeers(const Cluster& cluster, PeerLinks& links) : cluster_(cluster), links_(links) {}

  void add(PeerId id, const Lease& lease, Time now = {}) { peers_[id] = {.lease = lease, .linked_at = now}; }
  void remove(PeerId id) { peers_.erase(id); }
  Peer* find(PeerId id);
  const std::map<PeerId, Peer>& all() const { return peers_; }

  // The highest block that f + 1 seats say they have executed. Some honest replica has.
  Height executed() const;
  // The checkpoints that f + 1 seats vouch for, newest first. For one of `own`, whose manifest this replica
  // has on its disk, a single seat will do. Only leases that are live now count: a link can outlast its
  // lease, as when this process has been paused.
  std::vector<CheckpointName> checkpoints(const Verifier& verifier, Time now,
                                          std::span<const CheckpointName> own) const;

  void send(PeerId id, const PeerMessage& message) const { links_.send_to(id, message); }
  void send_to_all(const PeerMessage& message) const {
    send_where([](const Lease& /*lease*/) { return true; }, message);
  }

  template <class Predicate>
  void send_where(Predicate is_wanted, const PeerMessage& message) const {
    std::vector<PeerId> ids;
    ids.reserve(peers_.size());
    for (const auto& [id, peer] : peers_) {
      if (is_wanted(peer.lease)) ids.push_back(id);
    }
    links_.send(ids, message);
  }

 private:
  const Cluster& cluster_;
  PeerLinks& links_;
  std::map<PeerId, Peer> peers_;
};

}  // namespace keelhold
