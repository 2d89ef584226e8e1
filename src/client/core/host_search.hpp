#pragma once

#include "client/core/jitter.hpp"
#include "protocol/lease.hpp"

namespace keelhold {

// Where to look for a door of one seat. A sweep tries the successor that the last door named, then the hosts
// that leases have named, then every host of the genesis file. After a sweep that found nothing the search
// rests, for longer each time.
class HostSearch {
 public:
  HostSearch(const SeatCharter& charter, Runtime& runtime) : charter_(charter), runtime_(runtime) {}

  // From a genuine, live lease of this seat.
  void learn(const LeaseTerms& terms);
  // Likewise. The next host to try is this one.
  void follow(const LeaseTerms& successor) { successor_ = successor.addresses.door; }

  // The sweep's next host; nothing once it is over.
  std::optional<Address> next();
  void end_sweep() { sweep_.reset(); }
  void rest();
  // The seat kept a connection open for a good while, so its earlier failures no longer count.
  void forgive() { failures_ = 0; }

  u32 failures() const { return failures_; }
  // A gateway that has its two doors is in no hurry to find a better one.
  Time rests_until(bool in_need) const { return in_need ? short_rest_ends_ : long_rest_ends_; }

 private:
  std::vector<Address> plan_sweep();

  const SeatCharter& charter_;
  Runtime& runtime_;
  std::vector<std::pair<Time, Address>> leased_;  // by expiry
  std::optional<std::vector<Address>> sweep_;     // tried from the back
  std::optional<Address> successor_;
  u32 failures_ = 0;
  Time short_rest_ends_;
  Time long_rest_ends_;
};

}  // namespace keelhold
