#pragma once

#include "attack/drill/socket_wires.hpp"
#include "attack/drill/system_calls.hpp"
#include "attack/interposer.hpp"
#include "net/leased_process.hpp"
#include "net/link.hpp"

namespace keelhold::attack {

// Stands for the flaw that an attacker would exploit: a port on which the process takes orders.
class BackDoor {
 public:
  // `callers` is null for a vault. If the port cannot be had, the process says why and exits.
  BackDoor(LeasedProcess& process, CallerLinks* callers);

  // Links, attacker, textbook design, replica: in that order. A vault has no use for the third.
  Interposer& attacker() { return attacker_; }
  Interposer& textbook() { return textbook_; }
  SystemCalls& system_calls() { return system_calls_; }

 private:
  using RaiderLink = Link<Order, Sighting>;

  void accept(Session session);
  void obey(const Order& order);
  void tell_all();

  LeasedProcess& process_;
  Handshaker handshaker_;
  SocketWires wires_;
  SystemCalls system_calls_;
  Interposer attacker_;
  Interposer textbook_;
  std::unique_ptr<Listener> listener_;
  std::map<u64, RaiderLink> raiders_;
  u64 last_raider_ = 0;
  Timer beat_;
};

}  // namespace keelhold::attack
