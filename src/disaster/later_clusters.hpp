#pragma once

#include "history/store.hpp"
#include "protocol/genesis.hpp"

namespace keelhold {

// Whether a cluster that is not among this one's forebears has used the store, which is untrusted. Segments
// name no cluster, so a recovery would take that one's, and pass over its checkpoints.
Expected<bool> was_used_by_later_cluster(const Cluster& cluster, StoreReader& store);

}  // namespace keelhold
