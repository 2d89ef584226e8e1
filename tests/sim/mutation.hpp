#pragma once

// Messages as an attacker would change them: well-formed, nearly right, and signed again.

#include "fakes/random.hpp"
#include "protocol/control_messages.hpp"
#include "protocol/links.hpp"

namespace keelhold::sim {

// Each changes one part of the message, chosen at random.
void mutate(PeerMessage& message, fakes::Random& random);
void mutate(FromDoor& message, fakes::Random& random);
void mutate(ToDoor& message, fakes::Random& random);
void mutate(FromProcess& message, fakes::Random& random);

// Makes good every signature in the message that `identity` can.
void sign_again(PeerMessage& message, const Cluster& cluster, const Identity& identity);

// Makes up a whole block to hold the answer's result, and endorses it with each of `keys`.
void forge(Answer& answer, const Cluster& cluster, std::span<const Identity> keys);

}  // namespace keelhold::sim
