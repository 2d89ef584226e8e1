#pragma once

#include "cluster/directory.hpp"

namespace keelhold {

// Fails while anything listens at an address of the cluster's wardens, agents, replicas, vaults or doors. It
// needs no key and no answer, so a process that is paused or hostile counts too. Silence proves nothing: the
// cluster may only be out of reach.
Expected<> check_silent(const Cluster& cluster, const ClusterDirectory& directory);

}  // namespace keelhold
