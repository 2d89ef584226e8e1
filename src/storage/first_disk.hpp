#pragma once

#include "base/files.hpp"
#include "ledger/ledger.hpp"

namespace keelhold {

// Put before the name of a file that no start may read.
inline constexpr std::string_view set_aside_prefix = "rejected-";

// Writes the disk of a seat's first incarnation: `ledger` as the checkpoint of height 0, and an empty log.
Expected<> format_first_disk(const Cluster& cluster, Seat seat, Ledger& ledger, Files& files);

// Whoever prepared a disk is not trusted, so it may hold nothing but the state that the genesis file decides.
// This fails if it holds more, or another state, or cannot be read. Until a disk has been leased, every
// process on it must pass this before it asks for a lease. So no crash can get a disk past it.
Expected<> screen_unused_disk(const Cluster& cluster, Files& files);

}  // namespace keelhold
