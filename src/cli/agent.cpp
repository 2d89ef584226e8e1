#include "cli/command.hpp"
#include "host/run.hpp"

namespace keelhold::cli {

Action agent_command(CLI::App& command) {
  auto config = std::make_shared<std::filesystem::path>();
  command.add_option("--config", *config, "Its agent.toml, as `join` writes it")->required();
  return [config](Output& /*output*/) { return run_agent(*config); };
}

}  // namespace keelhold::cli
