#include "cluster/provision.hpp"
#include "cli/options.hpp"

namespace keelhold::cli {

Action provision_command(CLI::App& command) {
  auto directory = std::make_shared<std::filesystem::path>();
  add_directory(command, *directory);
  auto hosts = std::make_shared<std::vector<std::string>>();
  command.add_option("--host", *hosts, "A host on this machine, such as seat0-vault1; repeat it");
  auto history = std::make_shared<std::filesystem::path>();
  command
      .add_option("--export-history", *history,
                  "Instead, write the invented entries here, for `audit --copy`")
      ->excludes("--host");
  return [directory, hosts, history](Output& output) -> Expected<> {
    if (!history->empty()) return export_history(ClusterDirectory(*directory), *history);
    if (hosts->empty()) return failure("--host is required");
    const auto disks = provision(ClusterDirectory(*directory), *hosts);
    KEELHOLD_TRY(disks);
    output.json["disks"] = *disks;
    output.say("Wrote {} first disks.", *disks);
    return {};
  };
}

}  // namespace keelhold::cli
