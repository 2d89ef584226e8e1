#pragma once

#include "client/default_books.hpp"
#include "cluster/directory.hpp"
#include "protocol/genesis.hpp"

namespace keelhold {

// A trial's files `default-gateway-M`, one for each member that has had a request which named no gateway.
Expected<DefaultBooks> read_default_notes(const Cluster& cluster, const ClusterDirectory& directory);

}  // namespace keelhold
