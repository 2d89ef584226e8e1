#pragma once

#include "client/core/jitter.hpp"
#include "protocol/lease.hpp"

namespace keelhold {

// Where to look for a door of one seat. A sweep tries the successor that the last door named, then the hosts
// that are listed or that leases have named, and then the rest of the genesis file's.
class EndpointDiscovery {
 public:
  EndpointDiscovery(const SeatCharter& charter, Runtime& runtime) : charter_(charter), runtime_(runtime) {}

  // From a genuine, live lease of this seat.
  void learn(const LeaseTerms& terms);
  // Likewise. The next host to try is this one.
  void follow(const LeaseTerms& successor) { successor_ = successor.addresses.door; }
  // See Trust::listed_doors(). A change ends the sweep.
  void set_listed(std::vector<Address> doors);

  // The sweep's next host; nothing once it is over.
  std::optional<Address> next();
  void end_sweep() { sweep_.reset(); }

  void on_greeted(const Address& host) { last_greeted_ = host; }
  // Sweeps try the host that last greeted after all others, since an honest door may stand beside a hostile
  // one.
  void pass_over_last_host();

 private:
  std::vector<Address> plan_sweep();

  const SeatCharter& charter_;
  Runtime& runtime_;
  std::vector<Address> listed_;
  std::vector<std::pair<Time, Address>> leased_;  // by expiry
  std::optional<std::vector<Address>> sweep_;     // tried from the back
  std::optional<Address> successor_;
  std::optional<Address> last_greeted_;
  std::vector<Address> passed_over_;  // the latest last
};

}  // namespace keelhold
