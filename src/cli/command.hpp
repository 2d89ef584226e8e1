#pragma once

// A command is one file that defines `Action <name>_command(CLI::App&)`, and one line in commands.inc:
//
//   Action status_command(CLI::App& command) {
//     auto directory = std::make_shared<std::filesystem::path>();
//     add_directory(command, *directory);
//     return [directory](Output& output) -> Expected<> { ... };
//   }
//
// main() adds --help and --json, prints a failure as one line, and sets the exit status.

#include <CLI/CLI.hpp>
#include <functional>
#include <nlohmann/json.hpp>

#include "base/error.hpp"

namespace keelhold::cli {

// All that a command puts on standard output.
struct Output {
  bool as_json = false;
  // With --json this is printed when the command ends, with "error" added if it failed.
  nlohmann::ordered_json json = nlohmann::ordered_json::object();
  // Lives until all is printed. An outbox forgets, as it closes, what it takes the caller to have heard.
  std::shared_ptr<const void> closes_last;

  // Prints a line for a person at once. With --json it prints nothing.
  template <class... Args>
  void say(fmt::format_string<Args...> format, Args&&... args) const {
    if (!as_json) print_line(fmt::format(format, std::forward<Args>(args)...));
  }

  static void print_line(std::string_view line);
};

using Action = std::function<Expected<>(Output&)>;

#define KEELHOLD_COMMAND(name, summary) Action name##_command(CLI::App& command);
#include "cli/commands.inc"
#undef KEELHOLD_COMMAND

}  // namespace keelhold::cli
