#pragma once

// The subcommands of `admin` that make a motion. With --propose each only writes it to a file. Without, it
// also signs and submits it, for somebody who holds enough keys.

#include "cli/command.hpp"
#include "cluster/motion.hpp"

namespace keelhold::cli {

Action open_accounts_command(CLI::App& command);
Action fund_command(CLI::App& command);
Action admit_gateway_command(CLI::App& command);
Action revoke_gateway_command(CLI::App& command);
Action set_time_command(CLI::App& command);
Action approve_images_command(CLI::App& command);
Action replace_warden_command(CLI::App& command);
Action withdraw_command(CLI::App& command);

void show(const Motion& motion, const Cluster* known, Output& output);

}  // namespace keelhold::cli
