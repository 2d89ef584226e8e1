#pragma once

#include "cluster/directory.hpp"
#include "protocol/snapshot.hpp"
#include "protocol/upgrade.hpp"

namespace keelhold {

// The first state after an upgrade, from the directory that `upgrade --into` wrote. The terms name it by a
// digest of its bytes, so this fails for an upgrade to another format than this release's.
Expected<Snapshot> load_upgraded_state(const UpgradeTerms& terms, const ClusterDirectory& handout);

}  // namespace keelhold
