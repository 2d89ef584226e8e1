#pragma once

#include <map>

#include "protocol/ordering_messages.hpp"
#include "protocol/verifier.hpp"

namespace keelhold {

// Proofs of misbehaviour: for each seat, one against its latest incarnation that has any.
class Evidence {
 public:
  // True if the proof holds and is news.
  bool add(Verifier& verifier, const Equivocation& proof);

  bool accuses(Seat seat, Incarnation incarnation) const;
  std::vector<Equivocation> all() const;

 private:
  std::map<Seat, Equivocation> by_seat_;
};

}  // namespace keelhold
