#pragma once

#include "recovery/checkpoints.hpp"
#include "recovery/log.hpp"
#include "recovery/replica_peers.hpp"

namespace keelhold {

// Serves checkpoints and executed blocks to replicas that are behind, from the disk, at a bounded rate for
// each seat. What a peer is working from is kept for it, so that it can finish while checkpoints move on.
class Supplier {
 public:
  using Fetch = std::variant<FetchBlocks, FetchContents, FetchManifest, FetchPiece>;

  Supplier(const Process& process, const ReplicaPeers& peers, const Log& log, const Checkpoints& checkpoints)
      : process_(process), peers_(peers), log_(log), checkpoints_(checkpoints), seats_(process.cluster.seats()) {}

  void on_fetch(PeerId from, Seat seat, const Fetch& fetch);

  // For replies that others make: whether the seat is within its rate, and what a reply cost.
  bool may_serve(Seat seat) const;
  void charge(Seat seat, std::size_t bytes);

  // The lowest height that a peer has worked from lately.
  std::optional<Height> in_use() const;

  Time poll();

 private:
  struct Customer {
    std::deque<std::pair<PeerId, Fetch>> waiting;
    std::size_t reading = 0;
    Time paid_until;  // each byte served moves this on; it may run a burst ahead of now
    Height works_from;
    Time worked_at;
  };

  void note_use(Seat seat, Height height);
  void serve(PeerId peer, Seat seat, const FetchBlocks& fetch);
  void serve(PeerId peer, Seat seat, const FetchContents& fetch);
  void serve(PeerId peer, Seat seat, const FetchManifest& fetch);
  void serve(PeerId peer, Seat seat, const FetchPiece& fetch);
  void read_and_send(PeerId peer, Seat seat, std::function<std::vector<PeerMessage>()> read);

  const Process& process_;
  const ReplicaPeers& peers_;
  const Log& log_;
  const Checkpoints& checkpoints_;
  std::vector<Customer> seats_;
};

}  // namespace keelhold
