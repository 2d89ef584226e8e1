#pragma once

// How pure logic meets the network. Sending never blocks, and any message may be lost.

#include "protocol/door_link_messages.hpp"
#include "protocol/history_messages.hpp"
#include "protocol/recovery_messages.hpp"

namespace keelhold {

using PeerMessage =
    std::variant<OrderingMessage, RecoveryMessage, HistoryMessage, Equivocation, DoorLinkMessage>;

// No honest message of that kind is longer. Only replies that were asked for may be large: the rest are
// hashed as they come, on the thread that votes.
std::size_t most_bytes(const Cluster& cluster, const PeerMessage& message);

using PeerId = u64;    // a link to one replica or vault process; never used again once it is down
using CallerId = u64;  // one connection to a door; never used again

class PeerLinks {
 public:
  virtual ~PeerLinks() = default;

  // `peers` may be empty: a vote is cast, and counted by its own replica, even when no link is up.
  virtual void send(std::span<const PeerId> peers, const PeerMessage& message) = 0;

  void send_to(PeerId peer, const PeerMessage& message) { send({&peer, 1}, message); }
};

class CallerLinks {
 public:
  virtual ~CallerLinks() = default;

  virtual void send(CallerId caller, FromDoor message) = 0;
  virtual void close(CallerId caller) = 0;
  // Reads no more from the caller until then. What has been read already is still delivered.
  virtual void rest(CallerId caller, Time until) = 0;
};

// The logic of a replica or a vault, as its shell drives it, all on one thread.
class PeerLogic {
 public:
  virtual ~PeerLogic() = default;

  // The peer has proved the key of this genuine, live lease. The link goes down before the lease ends, and
  // a seat has only a few links at a time.
  virtual void on_peer_up(PeerId peer, const Lease& lease) = 0;
  virtual void on_peer_down(PeerId peer) = 0;
  virtual void on_peer_message(PeerId peer, PeerMessage message) = 0;

  // Called after every run of events and finished jobs, and no later than the time that it returns.
  virtual Time poll() = 0;
};

class CallerLogic {
 public:
  virtual ~CallerLogic() = default;

  // The caller has proved `key`, which may be anybody's.
  virtual void on_caller_up(CallerId caller, const PublicKey& key) = 0;
  virtual void on_caller_down(CallerId caller) = 0;
  virtual void on_caller_message(CallerId caller, ToDoor message) = 0;
};

}  // namespace keelhold
