#pragma once

#include <map>

#include "protocol/ordering_messages.hpp"
#include "protocol/verifier.hpp"

namespace keelhold {

// Proofs of misbehaviour: for each seat, the one that matters most. A hostile warden can make any number
// against its own seat, under leases of its choice, so none may displace a proof that is more urgent.
class Evidence {
 public:
  // True if the proof holds and is news.
  bool add(Verifier& verifier, const Equivocation& proof, Time now);

  bool accuses(Seat seat, Incarnation incarnation) const;
  std::vector<Equivocation> all() const;

 private:
  std::map<Seat, Equivocation> by_seat_;
};

}  // namespace keelhold
