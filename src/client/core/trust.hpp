#pragma once

#include <mutex>

#include "protocol/result.hpp"
#include "protocol/verifier.hpp"

namespace keelhold {

// The last few headers that were found attested, each until the first of its endorsers' leases ends. Threads
// may share one.
class HeaderCache {
 public:
  bool attests(Verifier& verifier, const AttestedHeader& attested, Time now);

 private:
  struct Slot {
    std::mutex mutex;
    Digest header{};
    Time until;
  };

  std::array<Slot, 64> slots_;
};

// What a caller of doors may believe. For one thread, whose gateways may share it.
class Trust {
 public:
  explicit Trust(const Cluster& cluster, std::shared_ptr<HeaderCache> cache = std::make_shared<HeaderCache>())
      : verifier_(cluster), cache_(std::move(cache)) {}

  const Cluster& cluster() const { return verifier_.cluster(); }

  // A replica's lease, genuine and live.
  bool believes(const Lease& lease, Time now);
  // f + 1 seats endorse it under live leases.
  bool believes(const AttestedHeader& attested, Time now);
  // The result is in a header that can be believed. Whose result it is, is for the caller to check.
  bool believes(const Answer& answer, Time now);

 private:
  Verifier verifier_;
  std::shared_ptr<HeaderCache> cache_;
};

}  // namespace keelhold
