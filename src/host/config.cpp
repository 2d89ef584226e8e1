#include "host/config.hpp"

#include <fmt/ranges.h>

namespace keelhold {

Expected<AgentConfig> load_agent_config(const std::filesystem::path& file) {
  return ConfigTable::load_current(file).and_then(read_agent_config);
}

Expected<AgentConfig> read_agent_config(ConfigTable table) {
  std::ignore = table.format();
  const std::optional<Role> role = role_named(table.text("role"));
  if (!role) table.reject("role", R"(must be "replica", "vault" or "door")");
  AgentConfig config{.name = table.text("name"),
                     .seat = table.number<Seat>("seat"),
                     .role = role.value_or(Role{}),
                     .bays = table.number<Bay>("bays", 1),
                     .listen = table.address("listen"),
                     .genesis = table.path("genesis"),
                     .images = table.path("images"),
                     .allow_no_sandbox = table.flag("allow_no_sandbox", false)};
  ResourceLimits& limits = config.limits;
  limits = {.memory = table.size("max_memory", limits.memory),
            .file_size = table.size("max_file_size", limits.file_size),
            .open_files = table.number<u32>("max_open_files", limits.open_files),
            .threads = table.number<u32>("max_threads", limits.threads),
            .processors = table.number<u32>("max_processors", limits.processors),
            .disk = table.size("max_disk", limits.disk),
            .files = table.number<u32>("max_files", limits.files)};
  const auto addresses = [&](std::string_view key) {
    return table.has(key) ? table.addresses(key) : std::vector<Address>{};
  };
  NetworkConfig& network = config.network;
  network = {.restricted = table.flag("restrict_network", network.restricted),
             .vault_bays = table.number<Bay>("vault_bays", network.vault_bays),
             .more_replicas = addresses("more_replicas"),
             .more_vaults = addresses("more_vaults"),
             .more_doors = addresses("more_doors"),
             .archive = addresses("archive_addresses"),
             .drill = table.flag("drill", network.drill)};
  if (table.has("witness_listen")) config.witness_listen = table.address("witness_listen");
  KEELHOLD_TRY(table.finish());
  return config;
}

std::string to_toml(const AgentConfig& config) {
  const NetworkConfig& network = config.network;
  const auto texts = [](const std::vector<Address>& addresses) {
    std::vector<std::string> all;
    for (const Address& address : addresses) all.push_back(to_string(address));
    return all;
  };
  const std::string witness =
      config.witness_listen ? fmt::format("witness_listen = \"{}\"\n", to_string(*config.witness_listen))
                            : "";
  return fmt::format(
      R"(# keelhold agent --config FILE. The agent's key and the host's disks are beside this file.
format = {}
name = "{}"
seat = {}
role = "{}"
bays = {}
listen = "{}"
genesis = "{}"
images = "{}"
allow_no_sandbox = {}
# For each process.
max_memory = {}
max_file_size = {}
max_open_files = {}
max_threads = {}
max_processors = {}  # 0 is all but one
max_disk = {}  # 0 is nine tenths of the file system
max_files = {}
# A process may connect only to the hosts in the genesis file and to these, as far as its role needs them.
restrict_network = {}
vault_bays = {}  # the most that any vault host has
more_replicas = {}  # hosts that were added later: the agent's address, with the next port
more_vaults = {}
more_doors = {}  # one for each bay
archive_addresses = {}
drill = {}
{})",
      stored_format, config.name, config.seat, name_of(config.role), config.bays, to_string(config.listen),
      config.genesis.string(), config.images.string(), config.allow_no_sandbox, config.limits.memory,
      config.limits.file_size, config.limits.open_files, config.limits.threads, config.limits.processors,
      config.limits.disk, config.limits.files, network.restricted, network.vault_bays,
      texts(network.more_replicas), texts(network.more_vaults), texts(network.more_doors),
      texts(network.archive), network.drill, witness);
}

}  // namespace keelhold
