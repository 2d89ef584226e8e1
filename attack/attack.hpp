#pragma once

#include "attack/foothold.hpp"
#include "base/nested_variant.hpp"

namespace keelhold::attack {

// Sees all that goes in and out of a process. As it stands it changes nothing: a kind overrides what it
// needs.
class Attack {
 public:
  explicit Attack(Foothold& foothold) : foothold_(foothold) {}
  Attack(const Attack&) = delete;
  virtual ~Attack() = default;

  virtual void start() {}

  virtual void from_peer(PeerId from, PeerMessage message) { foothold_.deliver(from, std::move(message)); }
  virtual void to_peers(std::span<const PeerId> to, const PeerMessage& message) {
    foothold_.send(to, message);
  }
  virtual void from_caller(CallerId from, ToDoor message) { foothold_.deliver(from, std::move(message)); }
  virtual void to_caller(CallerId to, FromDoor message) { foothold_.answer(to, std::move(message)); }
  // What the replica says of itself to its warden, or to an attack that stands further out.
  virtual void amend(ReplicaReport& /*report*/) const {}

 protected:
  Foothold& foothold_;
};

// A door that has its gateways where it wants them never tells them to go.
inline FromDoor always_open(FromDoor message) {
  if (auto* greeting = std::get_if<Greeting>(&message)) greeting->state = DoorState::open;
  if (auto* standing = std::get_if<DoorStanding>(&message)) standing->state = DoorState::open;
  return message;
}

}  // namespace keelhold::attack
