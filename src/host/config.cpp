#include "host/config.hpp"

#include <fmt/ranges.h>

#include "protocol/limits.hpp"

namespace keelhold {

Expected<AgentConfig> load_agent_config(const std::filesystem::path& file) {
  auto table = ConfigTable::load_current(file);
  auto config = table.and_then(read_agent_config);
  // With its links unresolved, so that the agent notices when one is pointed elsewhere.
  if (config && table->has("store"))
    config->store = (table->directory() / table->text("store")).lexically_normal();
  return config;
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
                     .genesis = table.anchor_path("genesis"),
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
             .more_replicas = addresses("more_replicas"),
             .more_vaults = addresses("more_vaults"),
             .more_doors = addresses("more_doors"),
             .drill = table.flag("drill", network.drill)};
  if (table.has("witness_listen")) config.witness_listen = table.address("witness_listen");
  // Retired.
  table.number<Bay>("vault_bays", 0);
  addresses("archive_addresses");
  if (config.role == Role::vault) {
    config.bays = keelhold::limits::vault_bays;
    // As ClusterDirectory lays it out.
    const auto usual = config.genesis.parent_path() / "stores" / fmt::format("seat{}", config.seat);
    config.store = table.has("store") ? table.path("store") : usual;
    config.max_store_rate = table.size("max_store_rate", config.max_store_rate);
    if (table.has("checkpoint_period")) config.checkpoint_period = table.duration("checkpoint_period", {});
    if (config.checkpoint_period.value_or(1s) < 1s) table.reject("checkpoint_period", "must be at least 1s");
  }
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
  std::string store;
  if (config.role == Role::vault)
    store = fmt::format("max_store_rate = {}  # bytes a second\n", config.max_store_rate);
  if (config.checkpoint_period)
    store += fmt::format("checkpoint_period = \"{}s\"\n", *config.checkpoint_period / 1s);
  if (!config.store.empty()) store += fmt::format("store = {:?}\n", config.store.string());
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
{}# For each process.
max_memory = {}
max_file_size = {}
max_open_files = {}
max_threads = {}
max_processors = {}  # 0 is all but one
max_disk = {}  # 0 is nine tenths of the file system
max_files = {}
# A process may connect only to the hosts in the genesis file, in the list of addresses and here, as far as its role needs them.
restrict_network = {}
more_replicas = {}  # hosts that were added later: the agent's address, with the next port
more_vaults = {}
more_doors = {}  # one for each bay
drill = {}
{})",
      stored_format, config.name, config.seat, name_of(config.role), config.bays, to_string(config.listen),
      config.genesis.string(), config.images.string(), config.allow_no_sandbox, store, config.limits.memory,
      config.limits.file_size, config.limits.open_files, config.limits.threads, config.limits.processors,
      config.limits.disk, config.limits.files, network.restricted, texts(network.more_replicas),
      texts(network.more_vaults), texts(network.more_doors), network.drill, witness);
}

}  // namespace keelhold
