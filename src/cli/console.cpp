#include "cli/options.hpp"
#include "cluster/signals.hpp"
#include "console/web_console.hpp"
#include "os/clock.hpp"
#include "os/cluster_files.hpp"

namespace keelhold::cli {
namespace {

struct ConsoleOptions {
  std::filesystem::path directory;
  std::optional<std::filesystem::path> key_file;
  std::string listen = "127.0.0.1:7800";
};

Expected<> serve(const ConsoleOptions& options, Output& output) {
  const auto address = parse_address(options.listen);
  if (!address) return failure("--listen: {}", address.error().message);
  HeldSignals interruptions{SIGINT, SIGTERM};
  const auto surveyor = Surveyor::open(ClusterDirectory(options.directory), options.key_file);
  KEELHOLD_TRY(surveyor);
  const auto console = WebConsole::open(*surveyor, *address);
  KEELHOLD_TRY(console);
  output.json["url"] = (*console)->url();
  output.say("The console is at {0} and Prometheus's metrics at {0}metrics", (*console)->url());
  // Its own time never goes back, so it would go on blaming every other clock.
  for (Clock clock; !interruptions.take(100ms);) KEELHOLD_TRY(check_not_set_back(clock.now()));
  return {};
}

}  // namespace

Action console_command(CLI::App& command) {
  auto options = std::make_shared<ConsoleOptions>();
  add_directory(command, options->directory);
  command.add_option("--key", options->key_file, "The key that the wardens answer (keys/console in there)");
  command.add_option("--listen", options->listen, "Whoever can reach this address can read the page")
      ->capture_default_str();
  return [options](Output& output) { return serve(*options, output); };
}

}  // namespace keelhold::cli
