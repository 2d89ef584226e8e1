#include "cli/command.hpp"
#include "warden/shell/run.hpp"

namespace keelhold::cli {

Action warden_command(CLI::App& command) {
  auto config = std::make_shared<std::filesystem::path>();
  command.add_option("--config", *config, "Its warden.toml, as `join` writes it")->required();
  return [config](Output& /*output*/) { return run_warden(*config); };
}

}  // namespace keelhold::cli
