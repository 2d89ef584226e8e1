#include "cli/program.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <sstream>

#include "cli/arguments.hpp"
#include "os/config_file.hpp"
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

// No command may work in a directory that another release wrote, but these: they stop or upgrade its cluster,
// or read nothing there but the genesis file.
Expected<> check_format_of_directory(const CLI::App& command) {
  if (const auto nested = command.get_subcommands(); !nested.empty())
    return check_format_of_directory(*nested.front());
  const auto has = [&](const char* name) {
    const CLI::Option* option = command.get_option_no_throw(name);
    return option != nullptr && !option->empty();
  };
  constexpr std::array<std::string_view, 4> exempt{"down", "upgrade", "show", "sign"};
  if (!has("--dir") || std::ranges::count(exempt, command.get_name()) > 0 ||
      (has("--gateway") && has("--key")))
    return {};
  const auto plan = std::filesystem::path(command.get_option("--dir")->as<std::string>()) / "cluster.toml";
  // What `deploy` is given may lie there under that name. Any other fault is for the command to report.
  std::error_code none;
  if (!std::filesystem::exists(plan.parent_path() / "genesis", none) || !ConfigTable::load(plan)) return {};
  return ConfigTable::load_current(plan).map([](const ConfigTable& /*table*/) {});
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
    std::string name = command.name;
    std::ranges::replace(name, '_', '-');
    CLI::App* options = app.add_subcommand(name, command.summary);
    if (const auto* describe = std::get_if<Describe*>(&command.implementation)) {
      commands.push_back({options, (*describe)(*options)});
      add_json_flag(*options);
    } else if (argc > 1 && argv[1] == name) {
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
  for (const Described& command : commands) {
    if (!command.options->parsed()) continue;
    const Expected<> done =
        check_format_of_directory(*command.options).and_then([&] { return command.action(output); });
    const int status = done ? output.finish(0) : output.finish(exit_failed, done.error().message);
    return status == 0 ? output.status_if_done : status;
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
