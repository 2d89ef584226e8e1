#include "cli/options.hpp"
#include "cluster/supervisor.hpp"

namespace keelhold::cli {

Action supervise_command(CLI::App& command) {
  auto directory = std::make_shared<std::filesystem::path>();
  add_directory(command, *directory);
  command.group("");  // only `up` has a use for it
  return [directory](Output& /*output*/) { return supervise(ClusterDirectory(*directory)); };
}

}  // namespace keelhold::cli
