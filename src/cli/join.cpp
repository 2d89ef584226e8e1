#include "cluster/join.hpp"
#include "cli/options.hpp"
#include "cluster/new_hosts.hpp"
#include "cluster/operator_keys.hpp"

namespace keelhold::cli {

Action join_command(CLI::App& command) {
  struct Options {
    std::filesystem::path directory;
    std::filesystem::path handout;
    std::string cluster;
    std::optional<std::filesystem::path> upgrade;
    bool is_replacement = false;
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
  // Takes keys that the founding does not name. Off, because at a founding such a key shows that the plan was
  // tampered with; turn it on for a lost host's successor. See journal/replacing-a-seat.md.
  command.add_flag("--replacement", options->is_replacement,
                   "The hosts whose keys are here replace lost ones");
  return [options](Output& output) -> Expected<> {
    Digest id{};
    if (!from_hex(options->cluster, id))
      return failure("--cluster: needs {} hexadecimal digits", 2 * id.size());
    const ClusterDirectory directory(options->directory);
    const auto homes = join(id, ClusterDirectory(options->handout), directory,
                            std::optional<ClusterDirectory>(options->upgrade), options->is_replacement);
    KEELHOLD_TRY(homes);
    output.json = {{"cluster", to_hex(id)}, {"homes", *homes}};
    output.say("{} has joined cluster {}.", directory.root().string(), to_hex(id));
    for (const std::filesystem::path& home : *homes) output.say("{} is ready to start.", home.string());
    for (const std::filesystem::path& home : *homes) {
      if (!options->is_replacement || home.parent_path() != directory.hosts()) continue;
      const auto key = load_single_key(home / "key");
      KEELHOLD_TRY(key);
      const std::string named = fmt::format("{}={}", home.filename().string(), to_hex(key->public_key()));
      output.json["hosts"].push_back(named);
      output.say("For `keelhold admin replace-seat`: --host {}", named);
    }
    const auto changes = hosts_changed_in(ClusterDirectory(options->handout), directory);
    if (changes.empty()) return {};
    output.json["changes_left_out"] = changes;
    output.say("This machine has the cluster as it was founded. The copy says, unsigned, that since then:");
    for (const std::string& change : changes) output.say("  {}", change);
    output.say(
        "Check that with their owners. A new address must be in the signed list (`keelhold admin "
        "set-addresses`), or in "
        "agent.toml, under more_replicas, more_vaults or more_doors. A new warden needs all its seat's "
        "changes in warden.toml.");
    return {};
  };
}

}  // namespace keelhold::cli
