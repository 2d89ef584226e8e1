#pragma once

#include "cluster/directory.hpp"
#include "cluster/motion.hpp"
#include "protocol/snapshot.hpp"
#include "protocol/upgrade.hpp"

namespace keelhold {

// The first state after an upgrade, from the directory that `upgrade --into` wrote. The terms name it by a
// digest of its bytes, so this fails for an upgrade to another format than this release's.
Expected<Snapshot> load_upgraded_state(const UpgradeTerms& terms, const ClusterDirectory& handout);

// The disk of the seat's first replica, in the home of its first replica host. To a replica that has voted
// it is an old copy, which its witnesses expose.
Expected<> write_upgraded_disk(const Cluster& cluster, const Motion& upgrade, const Snapshot& state,
                               Seat seat, const std::filesystem::path& home);

}  // namespace keelhold
