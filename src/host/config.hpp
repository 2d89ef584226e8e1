#pragma once

#include <filesystem>

#include "host/sandbox.hpp"
#include "protocol/agent_messages.hpp"

namespace keelhold {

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
};

Expected<AgentConfig> load_agent_config(const std::filesystem::path& file);
std::string to_toml(const AgentConfig& config);

}  // namespace keelhold
