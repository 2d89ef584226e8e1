// A door is trusted with nothing, so its lease must count nowhere as a replica's or a vault's.

#include <gtest/gtest.h>

#include "fakes/test_cluster.hpp"
#include "protocol/evidence.hpp"
#include "protocol/limits.hpp"
#include "protocol/verifier.hpp"

namespace keelhold {
namespace {

class DoorLeases : public testing::Test {
 protected:
  fakes::TestCluster keys;
  const Cluster& cluster = keys.cluster();
  Verifier verifier{cluster};
  // It has the same seat and incarnation as a member of the roster.
  const Identity door = keys.identity(1, Role::door);
  const Digest subject = sha256({bytes_of("anything")});
  const Time now = fakes::start_of_time;
};

TEST_F(DoorLeases, EndorseNothing) {
  ASSERT_TRUE(verifier.is_live(door.lease, now));
  const Endorsement endorsement = door.endorse(cluster, subject);
  verifier.remember(endorsement, subject);
  EXPECT_FALSE(verifier.is_genuine(endorsement, subject));
  EXPECT_FALSE(verifier.attests({keys.identity(0).endorse(cluster, subject), endorsement}, subject, 2, now));
}

// Or the thief of a door could have its seat's replica replaced again and again.
TEST_F(DoorLeases, AccuseNobodyByVotingTwice) {
  const auto vote = [&](u8 block) {
    const Ballot ballot{.block = {block}};
    return SignedBallot{ballot, door.endorse(cluster, digest_of(ballot))};
  };
  EXPECT_FALSE(Evidence().add(verifier, {vote(1), vote(2)}, fakes::start_of_time));
}

TEST_F(DoorLeases, AreVoidWithTheReplicasSlotOrOneOutOfRange) {
  const auto is_genuine = [&](Role role, std::size_t slot) {
    LeaseTerms terms = door.lease.terms;
    terms.role = role;
    terms.slot = static_cast<u8>(slot);
    return verifier.is_genuine(grant_lease(cluster, fakes::TestCluster::warden_key(1), terms));
  };
  EXPECT_TRUE(is_genuine(Role::door, limits::lanes_per_seat - 1));
  EXPECT_FALSE(is_genuine(Role::door, limits::lanes_per_seat));
  EXPECT_FALSE(is_genuine(Role::door, 0));
  EXPECT_FALSE(is_genuine(Role::replica, 1));
  EXPECT_FALSE(is_genuine(Role::vault, 1));
}

}  // namespace
}  // namespace keelhold
