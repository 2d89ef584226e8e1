#include <csignal>
#include <cstdio>

#include "cli/command.hpp"
#include "os/descriptor.hpp"

namespace keelhold::cli {

void Output::print_line(std::string_view line) {
  std::fwrite(line.data(), 1, line.size(), stdout);
  std::fputc('\n', stdout);
  std::fflush(stdout);
}

namespace {

constexpr int exit_failed = 1;
constexpr int exit_misused = 2;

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

int finish(const Output& output, int status) {
  if (output.as_json) {
    Output::print_line(output.json.dump(-1, ' ', false, nlohmann::ordered_json::error_handler_t::replace));
  }
  return status;
}

int fail(Output& output, int status, std::string reason) {
  std::ranges::replace(reason, '\n', ' ');
  std::fputs(fmt::format("keelhold: {}\n", reason).c_str(), stderr);
  output.json["error"] = reason;
  return finish(output, status);
}

int run(int argc, char** argv, Output& output) {
  CLI::App app("A payment ledger that outlasts the loss of any replica to an attacker.", "keelhold");
  app.set_version_flag("--version", KEELHOLD_VERSION);
  app.require_subcommand(0, 1);
  const std::vector<Command> commands = add_commands(app);
  try {
    app.parse(argc, argv);
  } catch (const CLI::Success& request) {
    return app.exit(request);
  } catch (const CLI::ParseError& error) {
    return fail(output, exit_misused, fmt::format("{} (see --help)", error.what()));
  }
  for (const auto& [options, action] : commands) {
    if (!options->parsed()) continue;
    const Expected<> done = action(output);
    return done ? finish(output, 0) : fail(output, exit_failed, done.error().message);
  }
  return fail(output, exit_misused, "name a command (see --help)");
}

}  // namespace
}  // namespace keelhold::cli

int main(int argc, char** argv) {
  using namespace keelhold::cli;
  std::signal(SIGPIPE, SIG_IGN);
  keelhold::raise_open_file_limit();
  // Read ahead of the parser, so that a command line that does not parse is reported as JSON too.
  Output output{.as_json = std::find(argv, argv + argc, std::string_view("--json")) != argv + argc};
  try {
    return run(argc, argv, output);
  } catch (const std::exception& error) {
    return fail(output, exit_failed, error.what());
  }
}
