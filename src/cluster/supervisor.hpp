#pragma once

#include "cluster/directory.hpp"

namespace keelhold {

// Does on one machine what systemd does on many: runs every warden and agent, starts again any that ends,
// and keeps their logs. On SIGTERM or SIGINT it returns once they and all that they started are gone. If it
// is killed, they die with it.
Expected<> supervise(const ClusterDirectory& directory);

// Whether the cluster last ran from this very directory, and not from one that this is a copy of.
bool was_supervised(const ClusterDirectory& directory);

}  // namespace keelhold
