#pragma once

// The subcommands of `admin` whose motion is an order to the ledger.

#include "cli/command.hpp"

namespace keelhold::cli {

Action add_member_command(CLI::App& command);
Action set_member_command(CLI::App& command);
Action open_accounts_command(CLI::App& command);
Action fund_command(CLI::App& command);
Action defund_command(CLI::App& command);
Action admit_gateway_command(CLI::App& command);
Action set_limits_command(CLI::App& command);
Action resume_member_command(CLI::App& command);
Action settle_window_command(CLI::App& command);
Action set_time_command(CLI::App& command);
Action raise_version_command(CLI::App& command);
Action suspend_member_command(CLI::App& command);
Action revoke_gateway_command(CLI::App& command);

}  // namespace keelhold::cli
