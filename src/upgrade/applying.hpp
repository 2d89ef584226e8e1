#pragma once

// A machine's half of an upgrade. It may be killed at any write, and is then run again.
//
//   1. Check the handout, that every home and segment is there, and that nothing here is later than the
//      motion. Until then nothing has changed. Each run checks again all that has not been moved.
//   2. Fence every TOML file, so that no release's programs run.
//   3. Replace the images, and write the old segments into the store of each seat whose vault is here.
//      In each home, move the old files to before-upgrade/, write the new, and mark it.
//   4. Give every TOML file the new format.
//
// A home that is marked is never written again, since a second first disk would forget votes.

#include "cluster/motion.hpp"
#include "upgrade/machine.hpp"

namespace keelhold {

struct ApplyingChoices {
  format1::Format format = 1;  // of the old files here
  // Whatever these seats have here is not held against the motion, and their stores start empty.
  std::set<Seat> ignored;
  std::vector<std::filesystem::path> vault_disks;  // or stores, with segments that this machine lacks
};

// The motion is a signed upgrade of this cluster, and the caller holds lock_stopped(). Whoever wrote the
// handout is not trusted.
Expected<> apply_upgrade(const Cluster& cluster, const Motion& motion, const ClusterDirectory& handout,
                         const Inventory& machine, const ApplyingChoices& choices);

}  // namespace keelhold
