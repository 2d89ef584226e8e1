#pragma once

#include <set>

#include "door/gateway_registry.hpp"
#include "door/ingress.hpp"
#include "door/invitations.hpp"

namespace keelhold {

// All that a door's process is, without any I/O. It has no disk and no ledger. It knows the cluster only
// through its links to the replicas, and f of those cannot mislead it, stop it or make it work for nothing.
// Its own seat's replica is relied on for history queries and for hints, none of which a transfer needs.
class Door final : public PeerLogic, public CallerLogic {
 public:
  // Everything passed by reference outlives the door.
  Door(const Cluster& cluster, Identity identity, Runtime& runtime, PeerLinks& peers, CallerLinks& callers);
  Door(const Door&) = delete;
  Door& operator=(const Door&) = delete;

  void on_peer_up(PeerId peer, const Lease& lease) override;
  void on_peer_down(PeerId peer) override;
  void on_peer_message(PeerId peer, PeerMessage message) override;

  void on_caller_up(CallerId caller, const PublicKey& key) override { ingress_.on_caller_up(caller, key); }
  void on_caller_down(CallerId caller) override;
  void on_caller_message(CallerId caller, ToDoor message) override;

  Time poll() override;

  bool is_gateway(const PublicKey& key) const { return !registry_.find(key).empty(); }
  std::optional<u32> member_of(const PublicKey& key) const { return ingress_.member_of(key); }
  void publish(const SignedAddressList& addresses) { ingress_.clients().publish(addresses); }
  void drain(const Drain& drain) { ingress_.drain(drain); }
  DoorReport report() const { return ingress_.report(); }

 private:
  void on_news(PeerId from, ClusterNews news);
  void note_fullness(PeerId replica, bool is_full);
  void on_probe(CallerId caller, const Probe& probe);
  DoorStanding bare_standing(CallerId caller, const Probe& probe);
  DoorState state() const;

  Identity identity_;
  Runtime& runtime_;
  CallerLinks& callers_;
  Verifier verifier_;
  GatewayRegistry registry_;
  Ingress ingress_;
  Invitations invitations_;
  std::vector<Lease> doors_;  // as its own seat's replica last listed them
  std::size_t next_door_ = 0;
  std::set<PeerId> heard_from_;
  std::set<PeerId> full_replicas_;
};

}  // namespace keelhold
