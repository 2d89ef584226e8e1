#pragma once

#include "protocol/delegation.hpp"
#include "protocol/lease.hpp"

namespace keelhold {

// Whether `key` may connect to a replica whose seat has doors: it is a warden's, or passes is_operator()
// under the delegation `in_force`. A warden that is newer than the replica's `own` lease shows the list that
// appoints it, as its `hello`. It keeps no state, so that it can run during the handshake, on any thread.
bool is_staff(const Cluster& cluster, const Lease& own, const Delegation& in_force, const PublicKey& key,
              ByteView hello);

}  // namespace keelhold
