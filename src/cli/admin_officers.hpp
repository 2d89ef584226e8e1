#pragma once

// The subcommands of `admin` about who signs orders.

#include "cli/admin_draft.hpp"

namespace keelhold::cli {

Action delegate_command(CLI::App& command);
Action show_officers_command(CLI::App& command);

Expected<> submit_delegation(const Cluster& cluster, const SignedDelegation& next,
                             const AdminOptions& options, std::string_view to_ask_again, Output& output);
// Those who are in force, again, under a higher number than the abandoned delegation's.
Expected<Matter> outbid_delegation(const Cluster& cluster, const DraftOptions& options,
                                   const Delegation& abandoned);

}  // namespace keelhold::cli
