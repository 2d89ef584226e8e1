#include "protocol/witness_messages.hpp"

namespace keelhold {

// The genesis file lists the replica hosts and then the vault hosts, as the warden numbers them.
std::vector<HostId> founding_witnesses(const SeatCharter& charter) {
  const std::size_t hosts = charter.replica_hosts.size() + charter.vault_hosts.size();
  std::vector<HostId> chosen;
  for (HostId host = 1; host < static_cast<HostId>(std::min(hosts, 1 + WitnessLimits::max_witnesses)); ++host)
    chosen.push_back(host);
  return chosen;
}

}  // namespace keelhold
