#include "cli/command.hpp"
#include "cluster/supervisor.hpp"

namespace keelhold::cli {

Action supervise_command(CLI::App& command) {
  auto directory = std::make_shared<std::filesystem::path>();
  command.add_option("--dir", *directory, "The cluster's directory")->required();
  command.group("");  // only `up` has a use for it
  return [directory](Output& /*output*/) { return supervise(ClusterDirectory(*directory)); };
}

}  // namespace keelhold::cli
