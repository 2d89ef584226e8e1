#include <sys/stat.h>

#include <csignal>
#include <sstream>

#include "cli/arguments.hpp"
#include "cli/command.hpp"
#include "os/descriptor.hpp"

namespace keelhold::cli {
namespace {

struct Command {
  CLI::App* options;
  Action action;
};

void add_json_flag(CLI::App& command) {
  // Gives output that a program can read. Off, because people read prose more easily; turn it on in a script.
  // No gain was measured, and no journal entry is about it.
  command.add_flag("--json")->description("Print one JSON object, and nothing else, on standard output");
  for (CLI::App* nested : command.get_subcommands({})) add_json_flag(*nested);
}

std::vector<Command> add_commands(CLI::App& app) {
  std::vector<Command> commands;
  const auto add = [&](const char* name, const char* summary, Action (*describe)(CLI::App&)) {
    CLI::App* options = app.add_subcommand(name, summary);
    commands.push_back({options, describe(*options)});
    add_json_flag(*options);
  };
#define KEELHOLD_COMMAND(name, summary) add(#name, summary, name##_command);
#include "cli/commands.inc"
#undef KEELHOLD_COMMAND
  return commands;
}

int run(int argc, char** argv, Output& output) {
  CLI::App app("A payment ledger that outlasts the loss of any replica to an attacker.", "keelhold");
  app.set_version_flag("--version", KEELHOLD_VERSION);
  app.require_subcommand(0, 1);
  const std::vector<Command> commands = add_commands(app);
  try {
    parse_arguments(app, {argv + 1, argv + argc});
  } catch (const CLI::Success& request) {
    std::ostringstream text;
    app.exit(request, text);
    Output::print_line(text.view().substr(0, text.view().size() - 1));
    output.as_json = false;
    return output.finish(0);
  } catch (const CLI::ParseError& error) {
    return output.finish(exit_misused, fmt::format("{} (see --help)", error.what()));
  }
  for (const auto& [options, action] : commands) {
    if (!options->parsed()) continue;
    const Expected<> done = action(output);
    return done ? output.finish(0) : output.finish(exit_failed, done.error().message);
  }
  return output.finish(exit_misused, "name a command (see --help)");
}

}  // namespace
}  // namespace keelhold::cli

int main(int argc, char** argv) {
  using namespace keelhold::cli;
  Output::occupy_closed_descriptors();
  // Whatever the caller's umask, the owner can use what a command makes, and nobody else can change it.
  ::umask((::umask(0) | S_IWGRP | S_IWOTH) & ~S_IRWXU);
  std::signal(SIGPIPE, SIG_IGN);
  keelhold::raise_open_file_limit();
  // Read ahead of the parser, so that a command line that does not parse is reported as JSON too.
  Output output{.as_json = std::find(argv, argv + argc, std::string_view("--json")) != argv + argc};
  try {
    return run(argc, argv, output);
  } catch (const std::exception& error) {
    return output.finish(exit_failed, error.what());
  }
}
