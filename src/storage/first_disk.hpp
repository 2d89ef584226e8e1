#pragma once

#include "base/files.hpp"
#include "ledger/ledger.hpp"
#include "protocol/upgrade.hpp"

namespace keelhold {

// Put before the name of a file that no start may read.
inline constexpr std::string_view set_aside_prefix = "rejected-";

// Writes the disk of a seat's first incarnation: `ledger` as the checkpoint of height 0, and an empty log.
Expected<> format_first_disk(const Cluster& cluster, Seat seat, Ledger& ledger, Files& files);

// The same after an upgrade, whose first state has these pages.
Expected<> format_upgraded_disk(const Cluster& cluster, Seat seat, const UpgradeProof& proof,
                                const Snapshot& pages, Files& files);

// Whoever prepared a disk is not trusted, so it may hold nothing but the state that the genesis file decides,
// or that the operators have signed in an upgrade.
// This fails if it holds more, or another state, or cannot be read. Until a disk has been leased, every
// process on it must pass this before it asks for a lease. So no crash can get a disk past it.
Expected<> screen_unused_disk(const Cluster& cluster, Files& files);

// Nothing unless the disk has an upgrade that the operators have signed.
Expected<std::optional<UpgradeTerms>> upgrade_on(const Cluster& cluster, Files& files);

// The only incarnation that may start from the state on a disk that has passed that.
Expected<Incarnation> first_owner_of(const Cluster& cluster, Seat seat, Files& files);

}  // namespace keelhold
