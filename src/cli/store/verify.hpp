#pragma once

#include "cli/command.hpp"

namespace keelhold::cli {

// `keelhold store verify`.
Action verify_command(CLI::App& command);

}  // namespace keelhold::cli
