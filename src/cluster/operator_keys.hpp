#pragma once

#include <map>

#include "cluster/directory.hpp"

namespace keelhold {

using OperatorKeys = std::map<u16, SigningKey>;  // by index into Genesis::operators

// A file that holds one secret key and nothing else.
Expected<SigningKey> load_single_key(const std::filesystem::path& file);
// Never writes over a file.
Expected<PublicKey> make_key(const std::filesystem::path& file);

Expected<OperatorKeys> load_operator_keys(const Cluster& cluster,
                                          const std::vector<std::filesystem::path>& files);

// Enough to sign alone: from `files`, or if there are none, whichever the directory holds.
Expected<OperatorKeys> load_quorum_of_keys(const Cluster& cluster, const ClusterDirectory& directory,
                                           std::vector<std::filesystem::path> files);

// A key that doors take orders from and show the journal to: the clerk's, or an operator's. The first of
// `files`, or if there are none, the directory's.
Expected<SigningKey> load_clerk_key(const Cluster& cluster, const ClusterDirectory& directory,
                                    const std::vector<std::filesystem::path>& files);

}  // namespace keelhold
