#pragma once

#include "cli/command.hpp"

namespace keelhold::cli {

// `admin replace-seat`: new hosts, and the motion for a new warden.
Action replace_seat_command(CLI::App& command);

}  // namespace keelhold::cli
