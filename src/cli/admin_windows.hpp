#pragma once

// The subcommands of `admin` that need only the clerk's key.

#include "cli/admin_submit.hpp"

namespace keelhold::cli {

Action close_window_command(CLI::App& command);
Action show_window_command(CLI::App& command);

// Windows' numbers do not leap in a recovery, as positions do. So from the first leap on, only the position
// of its closing tells a window from a lost one with the same number.
Expected<> check_window_is_meant(const Cluster& cluster, WindowNumber window,
                                 std::optional<Position> closed_at, const AdminOptions& options,
                                 Output& output);

// For a settlement: names each member whose debt it lifts above its cap, or has lifted. That needs history,
// and no order may depend on that, so a failure is only a warning too.
void warn_of_caps(const NumberedMotion& order, OperatorDesk& desk, Output& output);

}  // namespace keelhold::cli
