#pragma once

#include "base/files.hpp"
#include "base/runtime.hpp"
#include "protocol/control_messages.hpp"
#include "protocol/links.hpp"

namespace keelhold {

// All that one replica is, without any I/O. The real process and the simulator both run this.
class Replica final : public PeerLogic, public CallerLogic {
 public:
  // Reads the disk, as untrusted input. Everything passed by reference outlives the replica.
  Replica(const Cluster& cluster, Identity identity, bool first_start, Runtime& runtime, Files& files,
          PeerLinks& peers, CallerLinks& callers);

  void on_peer_up(PeerId peer, const Lease& lease) override;
  void on_peer_down(PeerId peer) override;
  void on_peer_message(PeerId peer, PeerMessage message) override;

  void on_caller_up(CallerId caller, const PublicKey& key) override;
  void on_caller_down(CallerId caller) override;
  void on_caller_message(CallerId caller, ToDoor message) override;

  void on_drain(const Drain& drain);

  Time poll() override;

  ReplicaPhase phase() const;
  ReplicaReport report() const;
};

}  // namespace keelhold
