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

// Names each member whose debt the settlement of this window lifts above its cap, or has lifted.
Expected<> name_members_over_caps(OperatorDesk& desk, WindowNumber window, Output& output);

}  // namespace keelhold::cli
