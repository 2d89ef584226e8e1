#pragma once

#include "base/files.hpp"
#include "ledger/ledger.hpp"

namespace keelhold {

// Every seat starts with this incarnation, in epoch 0, at height 0.
inline constexpr Incarnation first_incarnation{1};

// Writes the disk of a seat's first incarnation: `ledger` as the checkpoint of height 0, and an empty log.
Expected<> format_first_disk(const Cluster& cluster, Seat seat, Ledger& ledger, Files& files);

// For the first process that is leased on a disk. Whoever prepared the disk is not trusted, so it may hold
// nothing but the state that the genesis file decides. If it holds more, or another state, this renames its
// logs and checkpoints so that no start reads them, and says why.
Expected<> screen_unused_disk(const Cluster& cluster, Files& files);

}  // namespace keelhold
