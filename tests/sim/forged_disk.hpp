#pragma once

// What an attacker can leave on a replica's disk: files with good checksums and false contents.

#include "protocol/snapshot.hpp"
#include "sim/forger.hpp"

namespace keelhold::sim {

// A true checkpoint, advanced by a block that nobody decided, with a transfer that nobody sent.
struct FalseState {
  Block block;
  SharedBatch batch;
  BlockHeader header;  // its height may be far beyond the block's
  Snapshot pages;
  Manifest manifest;
};

// From the newest checkpoint on the disk. Nothing if there is none that can be read.
std::optional<FalseState> invent_state(Stage& stage, Forger& forger, const MemoryFiles& disk);

// Writes the state as a checkpoint, or its block into the log, or both. May replace the votes in the log too.
void forge_disk(Stage& stage, Forger& forger, const FalseState& state, MemoryFiles& disk);

}  // namespace keelhold::sim
