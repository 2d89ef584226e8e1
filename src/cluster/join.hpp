#pragma once

// The one way in which anything that `deploy` wrote reaches a machine. Whoever ran `deploy` is not trusted,
// so it hands over input and never state: the signed founding motion, and files that the motion names by
// their digests. The machine reads those, and itself writes every file that its warden or agents start from.

#include "cluster/directory.hpp"

namespace keelhold {

// Makes `directory` part of the cluster whose id the operators have named. It must hold nothing but the keys
// that were made there, which decide what the machine is: a warden, hosts, or, with neither, a place to run
// tools. Returns those wardens' and hosts' homes. After a failure it again holds only its keys.
//
// With `replaces_hosts` the keys are new ones, under the names of lost hosts. They get none of the founding's
// disks, and count once the seat's warden is given them. A cluster that an earlier release founded also needs
// the directory with its signed `upgrade` motion. A seat's first replica host then gets the upgrade's disk.
Expected<std::vector<std::filesystem::path>> join(const Digest& cluster, const ClusterDirectory& handout,
                                                  const ClusterDirectory& directory,
                                                  const std::optional<ClusterDirectory>& upgrade,
                                                  bool replaces_hosts);

}  // namespace keelhold
