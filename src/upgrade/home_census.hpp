#pragma once

// Which homes an upgrade has to convert on this machine. None is passed over for lacking a file.

#include "upgrade/machine.hpp"

namespace keelhold {

// It holds more than its configuration, so its warden or agent runs on this machine.
bool is_in_use(const Home& home);

// Fails, and names the folder, if one among the homes has no configuration, as an empty mount point has not.
// A cluster on one machine must also have a home for each warden, and for each host that a warden names.
Expected<> check_no_home_is_missing(const Cluster& cluster, const ClusterDirectory& directory,
                                    const std::vector<Home>& homes);

}  // namespace keelhold
