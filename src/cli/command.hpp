#pragma once

// A command is one file that defines `Action <name>_command(CLI::App&)`, and one line in commands.inc:
//
//   Action status_command(CLI::App& command) {
//     auto directory = std::make_shared<std::filesystem::path>();
//     add_directory(command, *directory);
//     return [directory](Output& output) -> Expected<> { ... };
//   }
//
// run_program() adds --help and --json, prints a failure as one line, and sets the exit status. A command
// that the warden and the agent should not contain goes into another program: see lab/.

#include <CLI/CLI.hpp>
#include <functional>

#include "cli/output.hpp"

namespace keelhold::cli {

using Action = std::function<Expected<>(Output&)>;

#define KEELHOLD_COMMAND(name, summary)     \
  Action name##_command(CLI::App& command); \
  inline constexpr const char* name##_summary = summary;
#define KEELHOLD_COMMAND_IN(other, name, summary) KEELHOLD_COMMAND(name, summary)
#include "cli/commands.inc"
#undef KEELHOLD_COMMAND_IN
#undef KEELHOLD_COMMAND

}  // namespace keelhold::cli
