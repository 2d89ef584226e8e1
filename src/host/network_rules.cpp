#include "host/network_rules.hpp"

#include "protocol/limits.hpp"

namespace keelhold {
namespace {

struct Reach {
  Role role;
  // Their ports for peers, not those for gateways.
  bool replicas = false;
  bool vaults = false;
  bool doors = false;
};

// No role reaches an agent or a warden. A role that is not listed reaches nothing.
constexpr Reach reach_by_role[] = {
    {.role = Role::replica, .replicas = true, .vaults = true, .doors = true},
    {.role = Role::vault, .replicas = true, .vaults = true},
    {.role = Role::door, .replicas = true},
};

// `seats` are SeatCharters, or SeatAddresses.
std::vector<PortRange> destinations_among(const auto& seats, const AgentConfig& config) {
  const auto* reach = std::ranges::find(reach_by_role, config.role, &Reach::role);
  if (reach == std::end(reach_by_role)) return {};
  const NetworkConfig& network = config.network;
  std::vector<PortRange> allowed;
  const auto add = [&](bool applies, const Address& first, u32 count = 1) {
    if (applies) allowed.push_back({first, count});
  };
  for (const auto& seat : seats) {
    for (const HostAddresses& host : seat.replica_hosts) add(reach->replicas, host.peers);
    for (const HostAddresses& bay : seat.door_hosts) add(reach->doors, bay.peers);
    for (const HostAddresses& host : seat.replica_hosts) add(network.drill, host.door);
    for (const HostAddresses& bay : seat.door_hosts) add(network.drill, bay.door);
    for (const Address& host : seat.vault_hosts) add(reach->vaults, host, limits::vault_bays);
  }
  for (const Address& host : network.more_replicas) add(reach->replicas, host);
  for (const Address& host : network.more_vaults) add(reach->vaults, host, limits::vault_bays);
  for (const Address& bay : network.more_doors) add(reach->doors, bay);
  return allowed;
}

}  // namespace

std::vector<PortRange> allowed_destinations(const Genesis& genesis, const AgentConfig& config) {
  return destinations_among(genesis.seats, config);
}

std::vector<PortRange> listed_destinations(const AddressList& list, const AgentConfig& config) {
  AgentConfig by_role = config;
  by_role.network = {.drill = config.network.drill};
  return destinations_among(list.seats, by_role);
}

std::vector<PortRange> allowed_destinations(std::vector<PortRange> by_role,
                                            const WitnessContacts& witnesses) {
  for (const WitnessContact& witness : witnesses.contacts) by_role.push_back({witness.address});
  return by_role;
}

std::vector<PortRange> allowed_listeners(const LeaseTerms& lease, const AgentConfig& config) {
  const auto& [peers, door] = lease.addresses;
  if (config.network.drill) return {{{peers.ip, 1}, std::numeric_limits<u16>::max()}};
  std::vector<PortRange> allowed;
  for (const Address& address : {peers, door}) {
    if (address.port != 0) allowed.push_back({address});
  }
  return allowed;
}

}  // namespace keelhold
