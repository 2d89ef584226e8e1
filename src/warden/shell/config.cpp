#include "warden/shell/config.hpp"

#include <fmt/ranges.h>

#include "os/units.hpp"
#include "protocol/limits.hpp"

namespace keelhold {

PoolHost pool_host(std::string name, Role role, const Address& agent, Bay bays) {
  const Address peers{agent.ip, static_cast<u16>(agent.port + 1)};
  const Address door{agent.ip, static_cast<u16>(peers.port + bays)};
  return {std::move(name),
          role,
          {peers, role == Role::vault ? Address{} : door},
          role == Role::vault ? limits::vault_bays : bays,
          {},
          witness_address_beside(agent)};
}

Expected<WardenConfig> load_warden_config(const std::filesystem::path& file) {
  return ConfigTable::load_current(file).and_then(read_warden_config);
}

Expected<WardenConfig> read_warden_config(ConfigTable table) {
  std::ignore = table.format();
  WardenConfig config{table.anchor_path("genesis"), table.address("listen"), table.public_key("console_key")};
  if (table.has("watcher_key")) config.watcher = table.public_key("watcher_key");
  config.wardens = table.addresses("wardens");
  WardenSettings& settings = config.settings;
  if (table.has("recycler_key")) config.recycler = table.public_key("recycler_key");
  settings.fresh_hosts = config.recycler.has_value();
  settings.seat = table.number<Seat>("seat");
  settings.period = table.duration("rebuild_period", settings.period);
  settings.origin = Time(std::chrono::seconds(table.number<u32>("schedule_origin")));
  settings.doors = table.number<u16>("doors", 0);
  settings.kill_first = table.flag("kill_first", false);
  settings.shared_store = table.flag("shared_store", false);
  settings.scrub_bytes_per_second = table.size("scrub_rate", settings.scrub_bytes_per_second);
  for (const char* retired : {"shard_segments", "first_shards", "copy_rate"}) table.size(retired, 0);
  settings.unsafe_history_bytes = table.size("max_unsafe_history", settings.unsafe_history_bytes);
  for (ConfigTable& host : table.tables("host")) {
    const std::optional<Role> role = role_named(host.text("role"));
    if (!role) host.reject("role", R"(must be "replica", "vault" or "door")");
    config.agents.push_back({host.address("agent"), host.public_key("key")});
    settings.hosts.push_back(pool_host(host.text("name"), role.value_or(Role{}), config.agents.back().address,
                                       host.number<Bay>("bays", 1)));
    settings.hosts.back().key = config.agents.back().key;
    if (host.has("witness")) settings.hosts.back().witness = host.address("witness");
  }
  KEELHOLD_TRY(table.finish());
  return config;
}

std::string to_toml(const WardenConfig& config) {
  const WardenSettings& settings = config.settings;
  const std::string watcher = config.watcher ? fmt::format(R"(watcher_key = "{}")", to_hex(*config.watcher))
                                             : R"(# watcher_key = "")";
  const std::string recycler =
      config.recycler ? fmt::format(
                            "recycler_key = \"{}\"  # for `keelhold recycle`. The warden's state then has "
                            "the keys of new hosts\n",
                            to_hex(*config.recycler))
                      : "";
  std::vector<std::string> wardens;
  for (const Address& address : config.wardens) wardens.push_back(to_string(address));
  std::string text = fmt::format(
      R"(# keelhold warden --config FILE. The warden's key and its state are beside this file.
format = {}
seat = {}
genesis = "{}"
listen = "{}"
console_key = "{}"  # may ask for the status, or a rebuild
{}  # may ask only for the status: for `keelhold console`
{}
# Where each seat's warden listens, to compare clocks. It is enough that one of any two knows where the other is.
wardens = {}

# The same for every warden of the cluster. Turns are counted from the origin, in Unix time.
rebuild_period = "{}"
schedule_origin = {}

doors = {}  # how many to keep running; the door hosts need at least one bay more
kill_first = {}
shared_store = {}  # all vault hosts reach the same store
scrub_rate = {}  # bytes of journal a second; 0 is no scrub
max_unsafe_history = {}  # bytes on a replica, beyond which transfers are refused; 0 is all that fits

# Add hosts at the end. The warden does not start if one is removed, renamed or moved.
)",
      stored_format, settings.seat, config.genesis.string(), to_string(config.listen), to_hex(config.console),
      watcher, recycler, wardens, format_duration(settings.period), settings.origin.time_since_epoch() / 1s,
      settings.doors, settings.kill_first, settings.shared_store, settings.scrub_bytes_per_second,
      settings.unsafe_history_bytes);
  for (std::size_t index = 0; index < settings.hosts.size(); ++index) {
    const PoolHost& host = settings.hosts[index];
    text += fmt::format("\n[[host]]\nname = \"{}\"\nrole = \"{}\"\nagent = \"{}\"\nkey = \"{}\"\nbays = {}\n",
                        host.name, name_of(host.role), to_string(config.agents[index].address),
                        to_hex(config.agents[index].key), host.bays);
    if (host.witness != witness_address_beside(config.agents[index].address))
      text += fmt::format("witness = \"{}\"\n", to_string(host.witness));
  }
  return text;
}

}  // namespace keelhold
