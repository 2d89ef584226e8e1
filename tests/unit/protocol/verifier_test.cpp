#include "protocol/verifier.hpp"

#include <gtest/gtest.h>

#include "fakes/test_cluster.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

class Verifiers : public testing::Test {
 protected:
  Endorsement endorsement(Seat seat, Role role = Role::replica, u64 incarnation = 1) const {
    return keys.identity(seat, role, {incarnation}).endorse(cluster, subject);
  }

  fakes::TestCluster keys;
  const Cluster& cluster = keys.cluster();
  Verifier verifier{cluster};
  Time now = fakes::start_of_time;
  Digest subject{1};
};

TEST_F(Verifiers, ALeaseIsLiveUntilItsEndAndNeverIfTooLong) {
  const Lease lease = keys.identity(0).lease;
  const Time end = lease.terms.expires;
  EXPECT_TRUE(is_live(cluster, lease, end - 1us));
  EXPECT_FALSE(is_live(cluster, lease, end));
  const Time earliest = end - cluster.genesis().max_lease - 2 * limits::clock_skew;
  EXPECT_TRUE(is_live(cluster, lease, earliest));
  EXPECT_FALSE(is_live(cluster, lease, earliest - 1us));
}

TEST_F(Verifiers, AShortLeaseIsNotLiveBeforeItsStart) {
  Lease lease = keys.identity(0).lease;
  lease.terms.starts = lease.terms.expires - 1min;
  EXPECT_TRUE(is_live(cluster, lease, lease.terms.starts - 2 * limits::clock_skew));
  EXPECT_FALSE(is_live(cluster, lease, lease.terms.starts - 2 * limits::clock_skew - 1us));
}

TEST_F(Verifiers, ALaterGrantOutranksALeaseThatEndsLater) {
  const Lease postdated = keys.identity(0).lease;
  Lease later = postdated;
  ++later.terms.number;
  later.terms.expires -= 1min;
  EXPECT_TRUE(is_older(postdated, later));
  EXPECT_FALSE(is_older(later, postdated));
}

TEST_F(Verifiers, EveryByteOfALeaseIsCoveredEvenOnceItIsRemembered) {
  const Lease lease = keys.identity(1).lease;
  ASSERT_TRUE(verifier.is_genuine(lease));
  for (std::size_t place = 0; place < encoded_size(lease); ++place) {
    Bytes changed = encode(lease);
    changed[place] ^= 1;
    const auto decoded = decode<Lease>(changed);
    EXPECT_FALSE(decoded && verifier.is_genuine(*decoded)) << place;
  }
}

TEST_F(Verifiers, OnlyTheSeatsOwnWardenInThisClusterCanGrantALease) {
  const LeaseTerms terms = keys.identity(1).lease.terms;
  EXPECT_FALSE(verifier.is_genuine(grant_lease(cluster, keys.warden_key(2), terms)));
  Genesis other = cluster.genesis();
  other.salt[0] ^= 1;
  EXPECT_FALSE(verifier.is_genuine(grant_lease(Cluster::from(other).value(), keys.warden_key(1), terms)));
}

TEST_F(Verifiers, AnEndedLeaseIsEvidenceButAttestsNothing) {
  const std::vector both{endorsement(0), endorsement(1)};
  ASSERT_TRUE(verifier.attests(both, subject, 2, now));
  const Time end = both[0].lease.terms.expires;
  EXPECT_FALSE(verifier.attests(both, subject, 2, end));
  EXPECT_FALSE(verifier.is_live(both[0], subject, end));
  EXPECT_TRUE(verifier.is_genuine(both[0], subject));
}

TEST_F(Verifiers, AttestingTakesReplicasOfEnoughDistinctSeatsOnThatSubject) {
  EXPECT_TRUE(verifier.attests({endorsement(3), endorsement(0)}, subject, 2, now));
  EXPECT_FALSE(verifier.attests({endorsement(3), endorsement(0)}, Digest{2}, 2, now));
  EXPECT_FALSE(verifier.attests({endorsement(0)}, subject, 2, now));
  EXPECT_FALSE(verifier.attests({endorsement(0), endorsement(0, Role::replica, 2)}, subject, 2, now));
  EXPECT_FALSE(verifier.attests({endorsement(0), endorsement(1, Role::vault)}, subject, 2, now));
  const Endorsement borrowed{endorsement(1).lease, endorsement(0).signature};
  EXPECT_FALSE(verifier.attests({endorsement(0), borrowed}, subject, 2, now));
  Endorsement no_such_seat = endorsement(1);
  no_such_seat.lease.terms.seat = 60'000;
  EXPECT_FALSE(verifier.attests({endorsement(0), no_such_seat}, subject, 2, now));
}

}  // namespace
}  // namespace keelhold
