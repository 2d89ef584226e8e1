#include "protocol/verifier.hpp"

#include <bitset>

#include "protocol/limits.hpp"

namespace keelhold {

bool Verifier::is_genuine(const Lease& lease) {
  return lease.terms.seat < cluster_.seats() &&
         verify(cluster_.genesis().seats[lease.terms.seat].warden, digest_of(lease.terms), lease.signature);
}

bool Verifier::is_genuine(const Endorsement& endorsement, const Digest& subject) {
  return endorsement.lease.terms.role == Role::replica && is_genuine(endorsement.lease) &&
         verify(endorsement.lease.terms.key, subject, endorsement.signature);
}

bool Verifier::is_live(const Endorsement& endorsement, const Digest& subject, Time now) {
  return keelhold::is_live(cluster_, endorsement.lease, now) && is_genuine(endorsement, subject);
}

bool Verifier::attests(const std::vector<Endorsement>& endorsements, const Digest& subject,
                       std::size_t needed, Time now) {
  if (endorsements.size() < needed) return false;
  std::bitset<limits::seats> seen;
  for (const Endorsement& endorsement : endorsements) {
    if (!is_live(endorsement, subject, now) || seen[endorsement.seat()]) return false;
    seen.set(endorsement.seat());
  }
  return true;
}

void Verifier::remember(const Endorsement& own, const Digest& subject) {
  insert(sha256({own.lease.terms.key, subject, own.signature}));
}

bool Verifier::verify(const PublicKey& key, const Digest& subject, const Signature& signature) {
  const Digest fingerprint = sha256({key, subject, signature});
  if (recent_.contains(fingerprint)) return true;
  if (!older_.contains(fingerprint)) {
    ++checks_;
    if (!cluster_.verify(key, subject, signature)) return false;
  }
  insert(fingerprint);
  return true;
}

void Verifier::insert(const Digest& fingerprint) {
  if (recent_.size() >= generation_size) {
    std::swap(recent_, older_);
    recent_.clear();
  }
  recent_.insert(fingerprint);
}

}  // namespace keelhold
