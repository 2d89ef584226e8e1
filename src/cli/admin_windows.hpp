#pragma once

// The subcommands of `admin` that need only the clerk's key.

#include "cli/command.hpp"

namespace keelhold::cli {

Action close_window_command(CLI::App& command);
Action show_window_command(CLI::App& command);

}  // namespace keelhold::cli
