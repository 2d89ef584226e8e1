#pragma once

// The subcommand of `admin` that says where the seats' machines are.

#include "cli/admin_draft.hpp"

namespace keelhold::cli {

Action set_addresses_command(CLI::App& command);

Expected<> submit_addresses(const Cluster& cluster, const SignedAddressList& addresses,
                            const ClusterDirectory& directory, Output& output);
// The present addresses, again, under a higher number than the abandoned list's.
Expected<Matter> outbid_addresses(const Cluster& cluster, const DraftOptions& options,
                                  const AddressList& abandoned);

}  // namespace keelhold::cli
