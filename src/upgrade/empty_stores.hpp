#pragma once

#include <filesystem>
#include <vector>

#include "base/error.hpp"

namespace keelhold {

// Format 2 left no mark in a store, so one with no segment looks like a mount point whose volume is away.
// Fails, and names every such store, unless the operators have vouched with --vault: for the store itself,
// or, once the ledger has a sealed segment, for any place to fill it from.
Expected<> check_are_no_mount_points(const std::vector<std::filesystem::path>& stores,
                                     bool has_sealed_segment,
                                     const std::vector<std::filesystem::path>& named);

}  // namespace keelhold
