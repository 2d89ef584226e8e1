#pragma once

#include <filesystem>

#include "host/sandbox.hpp"
#include "os/config_file.hpp"
#include "protocol/agent_messages.hpp"

namespace keelhold {

// What a host's processes may reach besides the hosts in the genesis file. See network_rules.hpp.
struct NetworkConfig {
  bool restricted = true;
  std::vector<Address> more_replicas;  // the peer addresses of hosts that were added later
  std::vector<Address> more_vaults;    // likewise, of their first bays
  std::vector<Address> more_doors;     // likewise, of each bay
  // Lets a process call the doors and listen on a port of its own, as a drill's attacks must. No gain was
  // measured. It is off because an intruder could do the same. Turn it on only with drill images, as
  // ClusterPlan::drill does. See journal/attacks-that-won.md and journal/limits-without-privileges.md.
  bool drill = false;
};

// An agent's configuration file. Its key and the host's disks are in the same directory.
struct AgentConfig {
  std::string name;
  Seat seat = 0;  // it obeys this seat's warden, and nobody else
  Role role = Role::replica;
  Bay bays = 1;
  Address listen;
  std::filesystem::path genesis;
  std::filesystem::path images;
  // Lets the agent serve where bubblewrap does not work, and where it would otherwise not start. What that
  // saves was not measured. It is off because a replica that is broken into would have all its agent's
  // rights, and could outlast its rebuild. Turn it on only for a trial on a machine without unprivileged user
  // namespaces. See journal/sandbox.md.
  bool allow_no_sandbox = false;
  ResourceLimits limits;  // of each process
  NetworkConfig network;
  std::optional<Address> witness_listen;  // if not the port before `listen`
  // Of a vault host: the seat's write-once store, and how fast the agent writes to it.
  std::filesystem::path store;
  u64 max_store_rate = 200'000'000;
  std::optional<Duration> checkpoint_period;  // how often the store takes one, if not daily
};

Expected<AgentConfig> load_agent_config(const std::filesystem::path& file);
// Of any format.
Expected<AgentConfig> read_agent_config(ConfigTable table);
std::string to_toml(const AgentConfig& config);

}  // namespace keelhold
