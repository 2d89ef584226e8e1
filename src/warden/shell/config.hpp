#pragma once

#include <filesystem>

#include "os/config_file.hpp"
#include "warden/settings.hpp"

namespace keelhold {

struct AgentContact {
  Address address;
  PublicKey key{};
};

// A warden's configuration file. Its key and its state are in the same directory.
struct WardenConfig {
  std::filesystem::path genesis;
  Address listen;                    // for `status`, `rebuild` and the other wardens
  PublicKey console{};               // the key that may ask for the first two
  std::optional<PublicKey> watcher;  // may ask only for the status
  WardenSettings settings;
  std::vector<AgentContact> agents;  // one for each of the settings' hosts
  std::vector<Address> wardens;      // where each seat's listens
  // May name the keys of new hosts. It is there exactly if the settings have fresh hosts.
  std::optional<PublicKey> recycler;
};

Expected<WardenConfig> load_warden_config(const std::filesystem::path& file);
// Of any format.
Expected<WardenConfig> read_warden_config(ConfigTable table);
std::string to_toml(const WardenConfig& config);

// A host is named by its agent's address. What the agent starts listens on the ports after it.
PoolHost pool_host(std::string name, Role role, const Address& agent, Bay bays);

}  // namespace keelhold
