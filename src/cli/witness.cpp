#include "cli/command.hpp"
#include "host/config.hpp"
#include "witness/shell/run.hpp"

namespace keelhold::cli {

Action witness_command(CLI::App& command) {
  auto file = std::make_shared<std::filesystem::path>();
  command.add_option("--config", *file, "The host's agent.toml")->required();
  command.group("");  // only an agent has a use for it
  return [file](Output& /*output*/) -> Expected<> {
    const auto config = load_agent_config(*file);
    KEELHOLD_TRY(config);
    return run_witness({.host = config->name,
                        .seat = config->seat,
                        .listen = config->witness_listen.value_or(witness_address_beside(config->listen)),
                        .genesis = config->genesis,
                        .home = std::filesystem::canonical(*file).parent_path()});
  };
}

}  // namespace keelhold::cli
