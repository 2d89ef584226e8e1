#include "protocol/lease.hpp"

#include "protocol/limits.hpp"

namespace keelhold {

Lease grant_lease(const Cluster& cluster, const SigningKey& warden, const LeaseTerms& terms) {
  return {terms, cluster.sign(warden, digest_of(terms))};
}

bool is_live(const Cluster& cluster, const Lease& lease, Time now) {
  const Time latest = now + cluster.genesis().max_lease + 2 * limits::clock_skew;
  return now < lease.terms.expires && lease.terms.expires <= latest;
}

}  // namespace keelhold
