#pragma once

// Which homes an upgrade has to convert on this machine. None is passed over for lacking a file.

#include "cluster/motion.hpp"
#include "upgrade/machine.hpp"

namespace keelhold {

// In each home that an upgrade has converted. It holds the digest of the terms.
inline constexpr const char* upgrade_mark_name = "upgraded";

// It holds more than its configuration, so its warden or agent runs on this machine.
bool is_in_use(const Home& home);

bool has_mark_of(const Home& home, const Motion& upgrade);

// Of the last list of images that its agent has seen, if that can be read.
std::optional<u64> approved_version(const Home& home);

// For an upgrade to this release's format.
bool needs_converting(const Home& home, const ClusterDirectory& directory, const Motion& upgrade);

// No release leaves `disks` or `witness` empty, so one that is may be a mount point. The next boot would
// mount the old files over the new.
Expected<> check_no_volume_is_away(const Home& home);

// Fails, and names the folder, if one among the homes has no configuration, as an empty mount point has not.
// A cluster on one machine must also have a home for each warden, and for each host that a warden names.
Expected<> check_no_home_is_missing(const Cluster& cluster, const ClusterDirectory& directory,
                                    const std::vector<Home>& homes);

}  // namespace keelhold
