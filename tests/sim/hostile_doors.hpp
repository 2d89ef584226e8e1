#pragma once

#include <set>

#include "sim/caller.hpp"
#include "sim/tool.hpp"

namespace keelhold::sim {

// The doors of some seats deceive operators' tools and wardens. They sign nothing: they withhold what they
// should say, and in its place replay, relay or re-label what honest replicas have signed. So their seats'
// replicas stay honest, and do not count among the f faulty ones.
class HostileDoors {
 public:
  // Each is a chance in percent, for each message that it applies to.
  struct Tactics {
    u64 withhold = 0;
    u64 old_answer = 0;  // the result of another execution of the same order
    u64 old_read = 0;    // of the ledger. A tool that notices leaves the door before it sends its order
    u64 old_header = 0;
    u64 relay = 0;  // another seat's signature, as its word on what it has on disk
  };

  HostileDoors(Stage& stage, std::set<Seat> seats, const Tactics& tactics);
  ~HostileDoors();

  static Tactics draw_tactics(Random& random);

  // A signed motion holds no secret. A door that has seen one may have it executed at any time.
  void execute(const Request& request);
  // The same, for each closing of a window that the clerk has sent since the last call.
  void execute_kept_closings();
  void spare_wardens() { deceives_wardens_ = false; }

 private:
  void overhear(const FakeNode& from, const PeerMessage& message);
  void overhear(const FromDoor& message);
  void note(const Request& request);
  bool tamper(const FakeNode& door, const FakeNode& caller, FromDoor& message);
  void replace(Answer& answer);
  void replace(DoorStanding& standing);

  Stage& stage_;
  Random& random_;
  std::set<Seat> seats_;
  Tactics tactics_;
  bool deceives_wardens_ = true;
  FakeRuntime runtime_;
  Caller accomplice_;
  decltype(FakeNetwork::on_peer_send) next_on_peer_send_;
  decltype(FakeNetwork::on_caller_send) next_on_caller_send_;

  std::map<Digest, Digest> orders_;                // by the digest of each request that carried them
  std::map<Digest, std::vector<Answer>> answers_;  // by order
  std::vector<ClerkRequest> kept_;
  std::vector<AttestedHeader> headers_;              // by increasing height
  std::map<Seat, SyncedHeader> newest_attestation_;  // re-labelled
  std::map<Seat, SyncedHeader> newest_synced_;
};

}  // namespace keelhold::sim
