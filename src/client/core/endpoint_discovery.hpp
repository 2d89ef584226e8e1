#pragma once

#include <map>

#include "client/core/jitter.hpp"
#include "protocol/lease.hpp"

namespace keelhold {

// Where to look for a door of one seat. A sweep tries the successor that the last door named, then the hosts
// of the genesis file and those that leases have named.
class EndpointDiscovery {
 public:
  EndpointDiscovery(const SeatCharter& charter, Runtime& runtime) : charter_(charter), runtime_(runtime) {}

  // From a genuine, live lease of this seat.
  void learn(const LeaseTerms& terms);
  // Likewise. The next host to try is this one.
  void follow(const LeaseTerms& successor) { successor_ = successor.addresses.door; }

  // The sweep's next host; nothing once it is over.
  std::optional<Address> next();
  void end_sweep() { sweep_.reset(); }

  // For ConnectionPool::visit_next(), whose `stamp`s rise. Sweeps have no part in this.
  void on_visited(const Address& address, u64 stamp) { visited_[address] = stamp; }
  // The host that was visited longest ago, unless every one has been since `stamp`.
  std::optional<Address> unvisited_since(u64 stamp);

 private:
  std::vector<Address> plan_sweep();

  const SeatCharter& charter_;
  Runtime& runtime_;
  std::vector<std::pair<Time, Address>> leased_;  // by expiry
  std::optional<std::vector<Address>> sweep_;     // tried from the back
  std::optional<Address> successor_;
  std::map<Address, u64> visited_;
};

}  // namespace keelhold
