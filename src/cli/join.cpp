#include "cluster/join.hpp"
#include "cli/options.hpp"

namespace keelhold::cli {

Action join_command(CLI::App& command) {
  struct Options {
    std::filesystem::path directory;
    std::filesystem::path handout;
    std::string cluster;
    std::optional<std::filesystem::path> upgrade;
  };
  auto options = std::make_shared<Options>();
  add_directory(command, options->directory);
  command
      .add_option("--from", options->handout,
                  "A copy of what `deploy` wrote, with the founding motion signed")
      ->required();
  command
      .add_option("--cluster", options->cluster,
                  "The cluster's id. Take it from the operators, never from whoever ran `deploy`")
      ->required()
      ->type_name("HEX");
  command.add_option("--upgrade", options->upgrade,
                     "If an earlier release founded the cluster: what `upgrade --into` wrote, signed");
  return [options](Output& output) -> Expected<> {
    Digest id{};
    if (!from_hex(options->cluster, id))
      return failure("--cluster: needs {} hexadecimal digits", 2 * id.size());
    const ClusterDirectory directory(options->directory);
    const auto homes = join(id, ClusterDirectory(options->handout), directory,
                            std::optional<ClusterDirectory>(options->upgrade));
    KEELHOLD_TRY(homes);
    output.json = {{"cluster", to_hex(id)}, {"homes", *homes}};
    output.say("{} has joined cluster {}.", directory.root().string(), to_hex(id));
    for (const std::filesystem::path& home : *homes) output.say("{} is ready to start.", home.string());
    return {};
  };
}

}  // namespace keelhold::cli
