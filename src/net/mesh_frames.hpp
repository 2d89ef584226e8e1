#pragma once

// What travels on the mesh's connections.

#include "net/carrier.hpp"
#include "protocol/links.hpp"

namespace keelhold {

// Sent once on each new link: where else there are processes to dial.
struct LinkedLeases {
  std::vector<Lease> leases;
};

using MeshFrame = std::variant<PeerMessage, LinkedLeases>;
using PeerCarrier = Carrier<MeshFrame, SharedBytes>;

// Shown in the handshake by whoever dials a bulk connection. Every other hello is a lease alone.
struct BulkHello {
  Lease lease;
  u8 mark = 0;
};

}  // namespace keelhold
