#pragma once

#include "sim/disaster.hpp"

namespace keelhold::sim {

// A run seldom has a stale lock at the very moment of a drill. So this invents an ending for the cluster,
// from its present state, as the protocol could have produced it:
//
//   1. some seats lock a block that pays a transfer;
//   2. the next view decides a rival, which cancels that key;
//   3. the caller sends a replacement under a new key, which is in the block after.
//
// It then loses seats, makes holes in logs, and lets up to f seats hide, claim and forge what they like.
// Fails if `recover` pays both, or lets a trusted seat's stale lock overrule a sound seat's later one.
Expected<> drill_replacements(Stage& stage, Random& random, const DiskCopies& present);

}  // namespace keelhold::sim
