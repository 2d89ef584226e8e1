#pragma once

#include "sim/disaster.hpp"

namespace keelhold::sim {

// An attacker that moves has, in time, a key of every member of a roster.
Lock lock_with_all_keys(const TestCluster& keys, const Block& block, View view, const Roster& roster);

// Invents a branch of the history that `truth` holds, and writes the same story on all the `held` disks: as
// locks, executed blocks, a checkpoint, segments, or any mix of them. The attacker has every replica's key.
void forge_history(Stage& stage, Random& random, const DiskCopies& truth, const DiskCopies& held);

}  // namespace keelhold::sim
