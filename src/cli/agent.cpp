#include "cli/command.hpp"
#include "host/run.hpp"

namespace keelhold::cli {

Action agent_command(CLI::App& command) {
  auto config = std::make_shared<std::filesystem::path>();
  command.add_option("--config", *config, "Its agent.toml, as `join` writes it")->required();
  // This very program, even if the package has been replaced since it started.
  return [config](Output& /*output*/) { return run_agent(*config, "/proc/self/exe"); };
}

}  // namespace keelhold::cli
