#include "client/core/trust.hpp"

#include "protocol/limits.hpp"

namespace keelhold {
namespace {

Time first_expiry(const AttestedHeader& attested) {
  Time first = never;
  for (const Endorsement& endorsement : attested.endorsements) {
    first = std::min(first, endorsement.lease.terms.expires);
  }
  return first;
}

}  // namespace

VerifiedHeader HeaderCache::verify(Verifier& verifier, const AttestedHeader& attested, Time now) {
  const Digest digest = digest_of(attested.header);
  Slot& slot = slots_[attested.header.height.value % slots_.size()];
  // Held while verifying: a block's answers reach all threads at once, and one check does for them all.
  const std::scoped_lock lock(slot.mutex);
  if (slot.header == digest && now < slot.until) return slot.verified;
  if (!verifier.attests(attested.endorsements, digest, verifier.cluster().weak_quorum(), now)) return nullptr;
  slot.header = digest;
  slot.until = first_expiry(attested);
  slot.verified = std::make_shared<const AttestedHeader>(attested);
  return slot.verified;
}

bool Trust::learn(const SignedAddressList& addresses) {
  const u64 before = addresses_.list.number;
  if (!keelhold::learn(cluster(), addresses_, addresses)) return false;
  if (addresses_.list.number > before && on_new_addresses) on_new_addresses(addresses_);
  return true;
}

std::vector<Address> Trust::listed_doors(Seat seat) const {
  std::vector<Address> doors = cluster().given_doors();
  const std::vector<SeatAddresses>& seats = addresses_.list.seats;
  for (std::size_t owner = 0; owner < seats.size(); ++owner) {
    for (const HostAddresses& host : seats[owner].entry_hosts()) {
      std::erase(doors, host.door);
      if (owner == seat) doors.push_back(host.door);
    }
  }
  return doors;
}

bool Trust::believes(const Lease& lease, Time now) {
  return lease.terms.role == Role::replica && verifier_.is_live(lease, now);
}

bool Trust::is_door(const Lease& lease, Time now) {
  if (lease.terms.seat >= cluster().seats()) return false;
  const bool has_doors = cluster().genesis().seats[lease.terms.seat].has_doors();
  return lease.terms.role == (has_doors ? Role::door : Role::replica) && verifier_.is_live(lease, now);
}

VerifiedHeader Trust::verify(const AttestedHeader& attested, Time now) {
  return cache_->verify(verifier_, attested, now);
}

VerifiedHeader Trust::verify(const Answer& answer, Time now) {
  return answer.attested && is_included(answer) ? verify(*answer.attested, now) : nullptr;
}

bool Trust::has_expired(const Answer& answer, Time asked, Time now) {
  if (!answer.attested || !is_included(answer)) return false;
  const AttestedHeader& attested = *answer.attested;
  const Time expiry = first_expiry(attested);
  if (expiry > now || expiry <= asked - 2 * limits::clock_skew) return false;
  return verifier_.attests(attested.endorsements, digest_of(attested.header), cluster().weak_quorum(),
                           expiry - 1us);
}

}  // namespace keelhold
