#include "cli/options.hpp"
#include "cluster/local.hpp"

namespace keelhold::cli {

Action down_command(CLI::App& command) {
  auto directory = std::make_shared<std::filesystem::path>();
  add_directory(command, *directory);
  return [directory](Output& output) -> Expected<> {
    const auto ran = stop_local(ClusterDirectory(*directory));
    KEELHOLD_TRY(ran);
    output.json["was_running"] = *ran;
    output.say("{}", *ran ? "Stopped. `keelhold up` starts it again." : "It was not running.");
    return {};
  };
}

}  // namespace keelhold::cli
