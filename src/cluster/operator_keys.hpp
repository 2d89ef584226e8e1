#pragma once

#include <map>

#include "cluster/delegation_file.hpp"

namespace keelhold {

using OperatorKeys = std::map<u16, SigningKey>;  // by index into those who sign

// A file that holds one secret key and nothing else.
Expected<SigningKey> load_single_key(const std::filesystem::path& file);
// Never writes over a file.
Expected<PublicKey> make_key(const std::filesystem::path& file);

// `signers` is what staff_under() gives.
Expected<OperatorKeys> load_operator_keys(const Delegation& signers,
                                          const std::vector<std::filesystem::path>& files);

// Enough to sign alone: from `files`, or if there are none, whichever the directory holds. The officers'
// of `under`, or if that is none, the root's.
Expected<OperatorKeys> load_quorum_of_keys(const Cluster& cluster, const ClusterDirectory& directory,
                                           std::vector<std::filesystem::path> files,
                                           const Delegation& under = {});

// A key that doors take orders from and show the journal to: the clerk's, or an operator's, as far as
// the directory knows. The first of `files`, or if there are none, the directory's.
Expected<SigningKey> load_clerk_key(const Cluster& cluster, const ClusterDirectory& directory,
                                    const std::vector<std::filesystem::path>& files);

}  // namespace keelhold
