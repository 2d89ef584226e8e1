#pragma once

#include <map>

#include "protocol/witness_messages.hpp"

namespace keelhold {

// The witnesses that serve, by their agents' word, and that replicas have lately failed to reach all the
// same. A hostile replica can make this up, which only changes which of the seat's hosts are preferred.
class UnreachedWitnesses {
 public:
  // The lesser is the better choice. If all have been missed, they are thus tried in turn.
  struct Misses {
    std::optional<Time> from_this_host;
    std::optional<Time> from_any_host;

    auto operator<=>(const Misses&) const = default;
  };

  // From the replica on the host `from`.
  void on_status(HostId from, const WitnessStatus& witness, Time now);
  Misses misses(HostId from, HostId witness, Time now) const;

 private:
  std::map<std::pair<HostId, HostId>, Time> last_missed_;  // by the replica's host and the witness's
};

}  // namespace keelhold
