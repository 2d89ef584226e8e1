#pragma once

#include <map>
#include <unordered_set>

#include "protocol/lease.hpp"

namespace keelhold {

// Checks leases and endorsements, and remembers a bounded number of good signatures so that each costs one
// verification however often it is shown. For one thread.
class Verifier {
 public:
  explicit Verifier(const Cluster& cluster);

  const Cluster& cluster() const { return cluster_; }

  // The seat's warden in the term of its incarnation signed it. It may have ended, and that warden may have
  // been replaced since. Learns the list that it carries.
  bool is_genuine(const Lease& lease);
  // Its warden is known to have been replaced, or to have a rival for its term, which ends it.
  bool is_superseded(const Lease& lease) const;
  // It has run out, or is superseded. For a lease that has been found genuine before.
  bool has_ended(const Lease& lease, Time now) const {
    return now >= lease.terms.expires || is_superseded(lease);
  }
  // Genuine, live, and not superseded.
  bool is_live(const Lease& lease, Time now);

  // False if the list is not authentic. An older one changes nothing.
  bool learn(const SignedWardenList& wardens);
  const SignedWardenList& wardens() const { return wardens_; }
  // What all the lists that were learned say of the seat, combined.
  const Appointment& warden(Seat seat) const { return latest_[seat]; }
  // The list that told it so. If two lists do not know of each other, wardens() is only one of them.
  const SignedWardenList& news_of(Seat seat) const;

  // A replica with a genuine lease signed `subject`. The lease may have ended, so this is enough only for
  // the prepare votes inside a lock, and for proofs of misbehaviour.
  bool is_genuine(const Endorsement& endorsement, const Digest& subject);

  bool is_live(const Endorsement& endorsement, const Digest& subject, Time now);

  // At least `needed` endorsements, all good, under live leases, and each from another seat.
  bool attests(const std::vector<Endorsement>& endorsements, const Digest& subject, std::size_t needed,
               Time now);

  // Saves checking a signature that this process has just made, or has checked on another thread.
  void remember(const Endorsement& endorsement, const Digest& subject);
  bool remembers(const Endorsement& endorsement, const Digest& subject) const;

  // Signatures that it has really had to check.
  u64 checks() const { return checks_; }

 private:
  static constexpr std::size_t generation_size = 4096;

  bool verify(const PublicKey& key, const Digest& subject, const Signature& signature);
  bool check(const SignedWardenList& wardens);
  void insert(const Digest& fingerprint);

  const Cluster& cluster_;
  SignedWardenList wardens_;
  std::vector<Appointment> latest_;  // by seat
  std::map<Seat, SignedWardenList> news_;
  u64 checks_ = 0;
  std::unordered_set<Digest, DigestHash> recent_;
  std::unordered_set<Digest, DigestHash> older_;
};

}  // namespace keelhold
