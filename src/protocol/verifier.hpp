#pragma once

#include <unordered_set>

#include "protocol/lease.hpp"

namespace keelhold {

// Checks leases and endorsements, and remembers a bounded number of good signatures so that each costs one
// verification however often it is shown. For one thread.
class Verifier {
 public:
  explicit Verifier(const Cluster& cluster) : cluster_(cluster) {}

  const Cluster& cluster() const { return cluster_; }

  // The seat's warden signed it. It may have ended.
  bool is_genuine(const Lease& lease);

  // A replica with a genuine lease signed `subject`. The lease may have ended, so this is enough only for
  // view-change evidence and for proofs of misbehaviour.
  bool is_genuine(const Endorsement& endorsement, const Digest& subject);

  bool is_live(const Endorsement& endorsement, const Digest& subject, Time now);

  // At least `needed` endorsements, all good, under live leases, and each from another seat.
  bool attests(const std::vector<Endorsement>& endorsements, const Digest& subject, std::size_t needed,
               Time now);

  // Saves checking a signature that this process has just made.
  void remember(const Endorsement& own, const Digest& subject);

  // Signatures that it has really had to check.
  u64 checks() const { return checks_; }

 private:
  static constexpr std::size_t generation_size = 4096;

  bool verify(const PublicKey& key, const Digest& subject, const Signature& signature);
  void insert(const Digest& fingerprint);

  const Cluster& cluster_;
  u64 checks_ = 0;
  std::unordered_set<Digest, DigestHash> recent_;
  std::unordered_set<Digest, DigestHash> older_;
};

}  // namespace keelhold
