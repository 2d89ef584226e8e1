#pragma once

#include "host/config.hpp"
#include "host/network_guard.hpp"
#include "protocol/lease.hpp"

namespace keelhold {

// Where a process of this host may connect to. It follows from the process's role.
std::vector<PortRange> allowed_destinations(const Genesis& genesis, const AgentConfig& config);

// Likewise, of the hosts in a list of addresses.
std::vector<PortRange> listed_destinations(const AddressList& list, const AgentConfig& config);

// The same, and for a replica the witnesses that its warden names.
std::vector<PortRange> allowed_destinations(std::vector<PortRange> by_role, const WitnessContacts& witnesses);

// Where the holder of this lease may listen.
std::vector<PortRange> allowed_listeners(const LeaseTerms& lease, const AgentConfig& config);

}  // namespace keelhold
