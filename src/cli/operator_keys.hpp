#pragma once

#include <filesystem>
#include <map>

#include "protocol/genesis.hpp"

namespace keelhold::cli {

using OperatorKeys = std::map<u16, SigningKey>;  // by index into Genesis::operators

// From `files`, or if there are none, whichever the cluster's directory holds. Fails with fewer than
// `needed`.
Expected<OperatorKeys> load_operator_keys(const Cluster& cluster, const std::filesystem::path& directory,
                                          std::vector<std::filesystem::path> files, std::size_t needed);

}  // namespace keelhold::cli
