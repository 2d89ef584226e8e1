#pragma once

#include "base/files.hpp"
#include "ledger/ledger.hpp"

namespace keelhold {

// Every seat starts with this incarnation, in epoch 0, at height 0.
inline constexpr Incarnation first_incarnation{1};

// Writes the disk of a seat's first incarnation: `ledger` as the checkpoint of height 0, and an empty log.
Expected<> format_first_disk(const Cluster& cluster, Seat seat, Ledger& ledger, Files& files);

}  // namespace keelhold
