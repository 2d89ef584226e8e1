#pragma once

#include "cluster/directory.hpp"

namespace keelhold {

// In the folder that a recovery writes: it has only the latest segments, and the old stores have the rest.
inline constexpr const char* stores_kept_mark = "stores-kept";

// The sealed segments that a cluster starts with: invented, or recovered.
SegmentNumber first_segments(const Cluster& cluster);

// Those of the opening, checked against the genesis file.
Expected<std::vector<PublicKey>> load_gateway_keys(const Cluster& cluster, const ClusterDirectory& directory);

// Writes what the named hosts hold before their wardens first run: a seat's first replica disk, and, on its
// first vault host, the preloaded or recovered history. With no names, it does so for every host. It
// needs no secret, and gives the same bytes on every machine. Returns the number of disks written.
//
// A host is provisioned once: to do it again would roll its disk back.
Expected<std::size_t> provision(const ClusterDirectory& directory, const std::vector<std::string>& hosts);

// The same, in a directory that has no genesis file yet. What it reads from `recovered` is not trusted.
Expected<std::size_t> provision(const Cluster& cluster, const std::vector<WardenConfig>& seats,
                                const ClusterDirectory& directory, const std::vector<std::string>& hosts,
                                const std::filesystem::path& recovered);

// Writes the entries of the preloaded history, back to back, as `audit --copy` reads them.
Expected<> export_history(const ClusterDirectory& directory, const std::filesystem::path& file);

}  // namespace keelhold
