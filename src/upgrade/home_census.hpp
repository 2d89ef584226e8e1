#pragma once

// Which homes an upgrade has to convert on this machine, and where their old files go.

#include "cluster/changeover.hpp"
#include "cluster/motion.hpp"
#include "upgrade/machine.hpp"

namespace keelhold {

// In each home that an upgrade has converted. It holds the digest of the terms.
inline constexpr const char* upgrade_mark_name = "upgraded";

bool has_mark_of(const Home& home, const Motion& upgrade);

// Of the last list of images that its agent has seen, if that can be read.
std::optional<u64> approved_version(const Home& home);

// For an upgrade to this release's format.
bool needs_converting(const Home& home, const ClusterDirectory& directory, const Motion& upgrade);

// Into before-upgrade/, of the files that an upgrade from that format replaces.
Changeover changeover_of(const Home& home, format1::Format format);
Changeover changeover_of(const ClusterDirectory& directory, format1::Format format);

}  // namespace keelhold
