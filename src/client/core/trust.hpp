#pragma once

#include <functional>
#include <mutex>

#include "protocol/result.hpp"
#include "protocol/verifier.hpp"

namespace keelhold {

// Null if it is not to be believed.
using VerifiedHeader = std::shared_ptr<const AttestedHeader>;

// The last few headers that were found attested, each until the first of its endorsers' leases ends. Threads
// may share one.
class HeaderCache {
 public:
  // The same header, with the endorsements that were checked. On a hit, nobody looks at those of `attested`.
  VerifiedHeader verify(Verifier& verifier, const AttestedHeader& attested, Time now);

 private:
  struct Slot {
    std::mutex mutex;
    Digest header{};
    Time until;
    VerifiedHeader verified;
  };

  std::array<Slot, 64> slots_;
};

// What a caller of doors may believe. For one thread, whose gateways may share it.
class Trust {
 public:
  explicit Trust(const Cluster& cluster, std::shared_ptr<HeaderCache> cache = std::make_shared<HeaderCache>())
      : verifier_(cluster), cache_(std::move(cache)), addresses_(cluster.addresses()) {}

  // Called with each newer list that a door shows, so that it can be saved for the next start.
  std::function<void(const SignedAddressList&)> on_new_addresses;

  const Cluster& cluster() const { return verifier_.cluster(); }

  // The seat's latest in any list that a lease has shown.
  const Appointment& warden(Seat seat) const { return verifier_.warden(seat); }

  // False if the list claims to be newer, and is not authentic.
  bool learn(const SignedAddressList& addresses);
  // Where to look for the seat first: its hosts in the newest list, and the given doors that this lacks.
  std::vector<Address> listed_doors(Seat seat) const;

  // A replica's lease, genuine and live.
  bool believes(const Lease& lease, Time now);
  // The genuine, live lease of a process that serves its seat's gateways. That says where to send requests,
  // and nothing about what comes back.
  bool is_door(const Lease& lease, Time now);
  // The header, if f + 1 seats endorse it under live leases. Only what this returns may be handed on: the
  // endorsements that came with a true header may still be forged.
  VerifiedHeader verify(const AttestedHeader& attested, Time now);
  // As above, if the result is in that header. Whose result it is, is for the caller to check.
  VerifiedHeader verify(const Answer& answer, Time now);
  // It was sound until a lease ended, and an honest door may have sent it before that, in answer to what was
  // `asked` then. That is no reason to believe it.
  bool has_expired(const Answer& answer, Time asked, Time now);

 private:
  Verifier verifier_;
  std::shared_ptr<HeaderCache> cache_;
  SignedAddressList addresses_;
};

}  // namespace keelhold
