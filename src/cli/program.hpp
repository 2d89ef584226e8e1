#pragma once

// All that main() does, in `keelhold` and in the programs to which it hands commands.

#include <variant>

#include "cli/command.hpp"

namespace keelhold::cli {

// In the same folder as this one. It is given the whole command line, and has a command of the same name.
struct OtherProgram {
  const char* name;
};

using Describe = Action(CLI::App& command);

struct Command {
  const char* name;
  const char* summary;
  std::variant<Describe*, OtherProgram> implementation;
};

struct Program {
  const char* summary;
  std::vector<Command> commands;  // in the order of --help
};

// Adds --help and --json to each command, runs the one that is named, prints a failure as one line, and
// returns the exit status.
int run_program(const Program& program, int argc, char** argv);

}  // namespace keelhold::cli
