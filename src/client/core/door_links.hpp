#pragma once

// How the gateway library's pure core meets the network. Nothing here blocks, and no event is delivered
// from inside one of these calls.

#include "protocol/door_messages.hpp"

namespace keelhold {

using DoorId = u64;  // one connection; never used again

class DoorLinks {
 public:
  virtual ~DoorLinks() = default;

  // Leads to on_door_up or to on_door_down. Only the links know whether a dial is slow or still awaits its
  // turn, so giving up on it is left to them.
  virtual DoorId dial(const Address& address) = 0;
  virtual void send(DoorId door, const ToDoor& message) = 0;
  // Events that still arrive for `door` are ignored.
  virtual void close(DoorId door) = 0;
  // The network's round trip to a door that is up. Zero if the links cannot tell.
  virtual Duration distance(DoorId /*door*/) const { return {}; }
};

// A Router or a Gateway, as its shell drives it, all on one thread.
class DoorLogic {
 public:
  virtual ~DoorLogic() = default;

  // The other end has proved `key`, which may be anybody's.
  virtual void on_door_up(DoorId door, const PublicKey& key) = 0;
  // Refused, or broken.
  virtual void on_door_down(DoorId door) = 0;
  virtual void on_door_message(DoorId door, FromDoor message) = 0;

  // Called at the start, after every run of events, finished jobs and calls, and no later than the time that
  // it returns.
  virtual Time poll() = 0;
};

}  // namespace keelhold
