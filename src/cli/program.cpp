#include "cli/program.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <sstream>

#include "cli/arguments.hpp"
#include "os/descriptor.hpp"
#include "os/spawn.hpp"

namespace keelhold::cli {
namespace {

struct Described {
  CLI::App* options;
  Action action;
};

void add_json_flag(CLI::App& command) {
  // Gives output that a program can read. Off, because people read prose more easily; turn it on in a script.
  // No gain was measured, and no journal entry is about it.
  command.add_flag("--json")->description("Print one JSON object, and nothing else, on standard output");
  for (CLI::App* nested : command.get_subcommands({})) add_json_flag(*nested);
}

// The other program takes this process's place, so its id, its signals and its exit status are the command's.
int hand_over(const char* name, char** argv, Output& output) {
  std::string program = program_beside(name);
  argv[0] = program.data();
  ::execv(argv[0], argv);
  return output.finish(exit_failed, system_failure("cannot run", program).value().message);
}

int run(const Program& program, int argc, char** argv, Output& output) {
  CLI::App app(program.summary, "keelhold");
  app.set_version_flag("--version", KEELHOLD_VERSION);
  app.require_subcommand(0, 1);
  std::vector<Described> commands;
  for (const Command& command : program.commands) {
    CLI::App* options = app.add_subcommand(command.name, command.summary);
    if (const auto* describe = std::get_if<Describe*>(&command.implementation)) {
      commands.push_back({options, (*describe)(*options)});
      add_json_flag(*options);
    } else if (argc > 1 && argv[1] == std::string_view(command.name)) {
      return hand_over(std::get<OtherProgram>(command.implementation).name, argv, output);
    }
  }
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

int run_program(const Program& program, int argc, char** argv) {
  Output::occupy_closed_descriptors();
  // Whatever the caller's umask, the owner can use what a command makes, and nobody else can change it.
  ::umask((::umask(0) | S_IWGRP | S_IWOTH) & ~S_IRWXU);
  std::signal(SIGPIPE, SIG_IGN);
  raise_open_file_limit();
  // Read ahead of the parser, so that a command line that does not parse is reported as JSON too.
  Output output{.as_json = std::find(argv, argv + argc, std::string_view("--json")) != argv + argc};
  try {
    return run(program, argc, argv, output);
  } catch (const std::exception& error) {
    return output.finish(exit_failed, error.what());
  }
}

}  // namespace keelhold::cli
