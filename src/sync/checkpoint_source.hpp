#pragma once

#include <set>

#include "base/allowance.hpp"
#include "execution/state_machine.hpp"
#include "protocol/links.hpp"
#include "storage/checkpoints.hpp"

namespace keelhold {

// Vouches for a replica's checkpoints to any vault, and sends one to each of its own seat's. A request beyond
// the rate gets no answer, and the vault asks again.
//
// A store takes one checkpoint in a period. So the seat's own vault is offered only one that has every entry
// from before that period.
class CheckpointSource {
 public:
  CheckpointSource(const Process& process, PeerLinks& peers, const Checkpoints& checkpoints);

  void on_peer_up(PeerId peer, const Lease& lease);
  void on_peer_down(PeerId peer);
  void on_message(PeerId peer, const CheckpointMessage& message, const Chain& chain);

 private:
  void vouch(PeerId peer, Height min_height);
  void send_piece(PeerId peer, const FetchPiece& fetch);
  void release(PeerId peer);

  const Process& process_;
  PeerLinks& peers_;
  const Checkpoints& checkpoints_;
  std::map<PeerId, Seat> vaults_;
  std::vector<Allowance> allowances_;  // by seat
  // A file stays open while it is sent, so neither its name nor the log after it need be kept.
  std::map<PeerId, std::shared_ptr<const CheckpointFile>> sending_;
  std::set<PeerId> reading_for_;
};

}  // namespace keelhold
