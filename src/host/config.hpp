#pragma once

#include <filesystem>

#include "host/sandbox.hpp"
#include "protocol/agent_messages.hpp"

namespace keelhold {

// What a host's processes may reach besides the hosts in the genesis file. See network_rules.hpp.
struct NetworkConfig {
  bool restricted = true;
  Bay vault_bays = 128;                // the most that any vault host of the cluster has
  std::vector<Address> more_replicas;  // the peer addresses of hosts that were added later
  std::vector<Address> more_vaults;    // likewise, of their first bays
  std::vector<Address> more_doors;     // likewise, of each bay
  std::vector<Address> archive;        // this seat's S3 service
  bool drill = false;                  // attacks call the doors, and listen on a port of their own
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
  bool allow_no_sandbox = false;  // otherwise the agent does not start where the sandbox does not work
  ResourceLimits limits;          // of each process
  NetworkConfig network;
};

Expected<AgentConfig> load_agent_config(const std::filesystem::path& file);
std::string to_toml(const AgentConfig& config);

}  // namespace keelhold
