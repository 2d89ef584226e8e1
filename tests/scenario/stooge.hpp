#pragma once

#include "scenario/scenario.hpp"

namespace keelhold::sim {

// A process that a stolen warden has leased. It keeps the summaries and view changes that it is sent, and
// says only what it is told to.
class Stooge final : PeerLogic {
 public:
  Stooge(Stage& stage, Seat seat, Incarnation incarnation, Role role = Role::replica)
      : identity(stage.keys.identity(seat, role, incarnation, stage.now())),
        runtime_(stage.scheduler),
        node_(stage.network, runtime_, site_of(seat, 0)) {
    stage.watch.note_stolen(identity.lease);
    node_.join_mesh(identity.lease, *this);
  }

  void say(OrderingMessage message) {
    std::vector<PeerId> replicas = node_.peers();
    std::erase_if(replicas, [&](PeerId peer) {
      return node_.peer(peer) == nullptr || node_.peer(peer)->lease().terms.role != Role::replica;
    });
    node_.send(replicas, std::move(message));
  }

  const Identity identity;
  std::map<Seat, SharedSummary> summaries;
  std::map<Seat, SignedViewChange> changes;

 private:
  void on_peer_up(PeerId /*peer*/, const Lease& /*lease*/) override {}
  void on_peer_down(PeerId /*peer*/) override {}
  Time poll() override { return never; }
  void on_peer_message(PeerId /*peer*/, PeerMessage message) override {
    if (const auto* summary = as<SharedSummary>(message))
      summaries[(*summary)->endorsement.seat()] = *summary;
    if (const auto* change = as<SignedViewChange>(message))
      changes.insert_or_assign(change->endorsement.seat(), *change);
  }

  FakeRuntime runtime_;
  FakeNode node_;
};

}  // namespace keelhold::sim
