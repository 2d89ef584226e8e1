#pragma once

// Which format a machine's directory is of. Its TOML files only decide which release's programs start there.
// A tool that manages configurations may write any line into those, so the operators' motions count first.

#include "cluster/directory.hpp"

namespace keelhold {

// Before any upgrade by this release. `lowest_named` is by the TOML files, for a machine without the motions.
Expected<u32> original_format(const Cluster& cluster, const ClusterDirectory& directory, u32 lowest_named);

}  // namespace keelhold
