#pragma once

#include "national/geography.hpp"
#include "national/run.hpp"
#include "sim/world.hpp"

namespace keelhold::sim::national {

// The hostile seats of a Setting. Their wardens and hosts stay honest, so they are rebuilt in their turn.
class Attackers {
 public:
  // `leader` is read whenever a message passes.
  Attackers(World& world, const Setting& setting, const Geography& geography, const Seat& leader);

  SeatSet seats() const { return seats_; }
  // Leaders are late, and lanes hidden, only from `timed_from`: by then the bounds have adapted to the rest.
  void take_over_new_processes(Time timed_from);

 private:
  bool is_lurking() const { return setting_.lurks && !seats_[leader_]; }
  // The honest followers, the furthest from the leader first.
  std::vector<Seat> followers() const;
  bool gets_hidden_batches(Seat seat) const;

  void send_as_door(Process& door, PeerId peer, const PeerMessage& message) const;
  void send_as_replica(Process& process, PeerId peer, const PeerMessage& message) const;
  void send_summary(Process& process, PeerId peer, const SharedSummary& summary) const;
  void send_proposal(Process& process, PeerId peer, Proposal proposal) const;
  bool lets_in(Process& process, PeerId peer, const PeerMessage& message) const;

  World& world_;
  Stage& stage_;
  const Setting& setting_;
  const Geography& geography_;
  const Seat& leader_;
  SeatSet seats_;
  Time timed_from_ = never;
};

}  // namespace keelhold::sim::national
