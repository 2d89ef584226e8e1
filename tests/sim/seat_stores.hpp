#pragma once

#include "sim/seat_machines.hpp"

namespace keelhold::sim {

// One if its vault hosts share it, and otherwise one for each.
inline std::vector<MemoryFiles*> stores_of(SeatMachines& seat) {
  std::vector<MemoryFiles*> stores;
  for (HostId host = 0; host < static_cast<HostId>(seat.settings().hosts.size()); ++host) {
    if (seat.settings().hosts[host].role == Role::vault && (stores.empty() || !seat.settings().shared_store))
      stores.push_back(&seat.store_of(host));
  }
  return stores;
}

}  // namespace keelhold::sim
