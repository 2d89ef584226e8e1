#pragma once

#include "protocol/links.hpp"

namespace keelhold::attack {

// As the mesh would send it.
Bytes mesh_frame(const PeerMessage& message);

// Connections of the attacker's own, for what the process's links would refuse to carry. Each sends what it
// is given, ignores what comes back, and hangs up after `held`. False if too many are open.
class Wires {
 public:
  virtual ~Wires() = default;

  // To that process's mesh, under the identity's lease.
  virtual bool call_as_peer(const LeaseTerms& peer, const Identity& identity, std::vector<Bytes> frames,
                            Duration held) = 0;
  // To a door, under a key that nobody knows.
  virtual bool call_as_stranger(const Address& door, std::vector<Bytes> frames, Duration held) = 0;
  // Without TLS.
  virtual bool call_bare(const Address& address, Bytes bytes, Duration held) = 0;
};

}  // namespace keelhold::attack
