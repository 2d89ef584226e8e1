#pragma once

// The subcommands of `admin` that make a motion about images or wardens, or against another motion.

#include "cli/admin_draft.hpp"

namespace keelhold::cli {

Expected<> check_seat(const Cluster& cluster, Seat seat);
// Appoints `named` as the seat's warden. If that is all zeros, a key is made here.
Expected<Matter> draft_replacement(const Cluster& cluster, const DraftOptions& options, Seat seat,
                                   const PublicKey& named);

Action approve_images_command(CLI::App& command);
Action replace_warden_command(CLI::App& command);
Action withdraw_command(CLI::App& command);

}  // namespace keelhold::cli
