#pragma once

#include "protocol/clock_messages.hpp"
#include "protocol/door_messages.hpp"
#include "warden/settings.hpp"

namespace keelhold {

// How a warden meets the network. Sending never blocks, and any message may be lost.
class WardenLinks {
 public:
  virtual ~WardenLinks() = default;

  // What does arrive, either way, arrives in order.
  virtual void send_to_agent(HostId host, const ToAgent& message) = 0;

  // Dials first if need be, proving the warden's key. Whoever answers is believed in nothing unsigned, so
  // the door's key does not matter.
  virtual void send_to_door(const Address& door, const ToDoor& message) = 0;

  // To another seat's warden, directly: a cluster that is starting has no doors.
  virtual void send_to_warden(Seat seat, const ClockMessage& message) = 0;
};

}  // namespace keelhold
