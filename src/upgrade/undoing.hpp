#pragma once

// The way back for a machine that has applied a motion which another then finds stale.

#include "upgrade/machine.hpp"

namespace keelhold {

// In a home. It has the digest of all that the upgrade wrote there.
inline constexpr const char* converted_files_name = "upgraded-files";

// Of a home that has just been converted, and is not marked yet.
Expected<> note_converted_files(const Home& home, format1::Format format);

// Puts the old files back. Fails, and changes nothing, if this release has written to any home since. It may
// be killed at any write, and is then run again. The caller holds lock_stopped().
Expected<> undo_upgrade(const Cluster& cluster, const Inventory& machine, format1::Format format);

}  // namespace keelhold
