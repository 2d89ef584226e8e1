#include <gtest/gtest.h>

#include "fakes/test_cluster.hpp"
#include "protocol/verifier.hpp"

namespace keelhold {
namespace {

using fakes::TestCluster;

class ReplacedWardens : public testing::Test {
 protected:
  Endorsement endorsement(Seat seat, const SigningKey& warden, Incarnation incarnation,
                          const SignedWardenList& wardens) const {
    Identity identity = keys.identity(seat);
    identity.lease.terms.incarnation = incarnation;
    identity.lease.terms.wardens = wardens;
    identity.lease = grant_lease(cluster, warden, identity.lease.terms);
    return identity.endorse(cluster, subject);
  }

  // As by a gateway that has slept, and has only the genesis file.
  bool fools_a_stranger(const std::vector<Endorsement>& endorsements) const {
    return Verifier(cluster).attests(endorsements, subject, 2, now);
  }

  TestCluster keys;
  const Cluster& cluster = keys.cluster();
  const Time now = fakes::start_of_time;
  const Digest subject{1};
  const SignedWardenList list = keys.replace_warden(1);
  const SigningKey old_key = TestCluster::warden_key(1);
  const SigningKey new_key = TestCluster::later_warden_key(1, 1);
  const Incarnation first = start_of_term(1) + 1;

  const Endorsement thiefs = endorsement(1, old_key, {7}, {});
  const Endorsement heirs = endorsement(1, new_key, first, list);
  const Endorsement informed = endorsement(2, TestCluster::warden_key(2), {1}, list);
  const Endorsement uninformed = endorsement(3, TestCluster::warden_key(3), {1}, {});
};

TEST_F(ReplacedWardens, TheNewOneCountsFromTheGenesisFileAlone) {
  EXPECT_TRUE(fools_a_stranger({heirs, informed}));
  EXPECT_TRUE(fools_a_stranger({uninformed, heirs}));
}

TEST_F(ReplacedWardens, TheOldKeyIsWorthNothingBesideAnyLeaseThatKnowsOfIt) {
  EXPECT_TRUE(fools_a_stranger({thiefs, uninformed}));
  EXPECT_FALSE(fools_a_stranger({thiefs, informed}));
  EXPECT_FALSE(fools_a_stranger({informed, thiefs}));
  Endorsement stripped = informed;
  stripped.lease.terms.wardens = {};
  EXPECT_FALSE(fools_a_stranger({thiefs, stripped}));
}

TEST_F(ReplacedWardens, ASeatCountsOnce) {
  EXPECT_FALSE(fools_a_stranger({thiefs, heirs}));
}

TEST_F(ReplacedWardens, WhatWasLearnedOrGivenIsKept) {
  Verifier verifier(cluster);
  ASSERT_TRUE(verifier.attests({thiefs, uninformed}, subject, 2, now));
  ASSERT_TRUE(verifier.is_live(informed.lease, now));
  EXPECT_FALSE(verifier.attests({thiefs, uninformed}, subject, 2, now));
  // A lock that was made before the replacement must still hold in a view change.
  EXPECT_TRUE(verifier.is_genuine(thiefs, subject));

  const Cluster told = Cluster::from(cluster.genesis(), list).value();
  EXPECT_FALSE(Verifier(told).attests({thiefs, uninformed}, subject, 2, now));
}

TEST_F(ReplacedWardens, EachLeasesAndSeatsOnlyIncarnationsOfItsOwnTerm) {
  Verifier verifier(cluster);
  EXPECT_FALSE(verifier.is_genuine(endorsement(1, old_key, first, {}).lease));
  EXPECT_FALSE(verifier.is_genuine(endorsement(1, old_key, first, list).lease));
  EXPECT_FALSE(verifier.is_genuine(endorsement(1, new_key, start_of_term(2) + 1, list).lease));
  // The exception is a replica that it resumes.
  LeaseTerms resumed = endorsement(1, new_key, {7}, list).lease.terms;
  EXPECT_TRUE(verifier.is_live(grant_lease(cluster, new_key, resumed), resumed.starts));
  EXPECT_FALSE(verifier.is_genuine(grant_lease(cluster, old_key, resumed)));
  resumed.role = Role::vault;
  EXPECT_FALSE(verifier.is_genuine(grant_lease(cluster, new_key, resumed)));
  const auto hands_over = [&](const SigningKey& key, Incarnation to, const SignedWardenList& wardens) {
    const HandoverOrder order{1, {1}, to};
    return is_authentic(cluster, HandoverRequest{order, cluster.sign(key, digest_of(order)), wardens});
  };
  EXPECT_TRUE(hands_over(new_key, first, list));
  EXPECT_FALSE(hands_over(old_key, first, {}));
  EXPECT_FALSE(hands_over(old_key, first, list));
  EXPECT_FALSE(hands_over(new_key, start_of_term(2) + 1, list));
}

TEST_F(ReplacedWardens, TooFewOperatorsAppointAndOustNobody) {
  SignedWardenList weak = list;
  weak.signatures.pop_back();
  Verifier verifier(cluster);
  EXPECT_FALSE(verifier.is_genuine(endorsement(1, new_key, first, weak).lease));
  EXPECT_FALSE(verifier.is_genuine(endorsement(2, TestCluster::warden_key(2), {1}, weak).lease));
  EXPECT_TRUE(verifier.is_live(thiefs.lease, now));
  EXPECT_FALSE(Cluster::from(cluster.genesis(), weak));
}

TEST_F(ReplacedWardens, ASecondReplacementEndsTheFirst) {
  const SignedWardenList second = keys.replace_warden(1, list.list);
  EXPECT_FALSE(fools_a_stranger({heirs, endorsement(2, TestCluster::warden_key(2), {1}, second)}));
}

class AbandonedWardens : public ReplacedWardens {
 protected:
  SignedWardenList sign(const WardenList& unsigned_list) const {
    SignedWardenList wardens{unsigned_list};
    for (const u16 index : {0, 1})
      wardens.signatures.push_back(
          {index, cluster.sign(TestCluster::operator_key(index), digest_of(unsigned_list))});
    return wardens;
  }

  const SigningKey stolen_key = fakes::test_key("abandoned");
  const SignedWardenList abandoned = sign(WardenList().with_next(1, stolen_key.public_key()));
  const Endorsement forged = endorsement(1, stolen_key, first, abandoned);
};

TEST_F(AbandonedWardens, ARivalForTheSameTermEndsBothKeysInEitherOrder) {
  EXPECT_TRUE(fools_a_stranger({forged, uninformed}));
  EXPECT_FALSE(fools_a_stranger({forged, informed}));
  EXPECT_FALSE(fools_a_stranger({informed, forged}));
  const Cluster with_list = Cluster::from(cluster.genesis(), list).value();
  Verifier verifier(with_list);
  EXPECT_TRUE(verifier.is_live(heirs.lease, now));
  EXPECT_FALSE(verifier.attests({forged, uninformed}, subject, 2, now));
  EXPECT_FALSE(verifier.is_live(heirs.lease, now));
}

TEST_F(AbandonedWardens, AKeyThatTwoListsGiveToTwoSeatsHoldsNeitherUntilOneIsReplaced) {
  const SignedWardenList other = sign(WardenList().with_next(2, stolen_key.public_key()));
  const Endorsement twin = endorsement(2, stolen_key, first, other);
  EXPECT_TRUE(fools_a_stranger({twin, uninformed}));
  EXPECT_FALSE(fools_a_stranger({forged, twin}));
  EXPECT_FALSE(fools_a_stranger({twin, forged}));
  Verifier verifier(cluster);
  ASSERT_TRUE(verifier.learn(abandoned));
  ASSERT_TRUE(verifier.learn(other));
  EXPECT_FALSE(verifier.is_live(forged.lease, now));
  EXPECT_FALSE(verifier.is_live(twin.lease, now));
  ASSERT_TRUE(verifier.learn(sign(other.list.with_next(2, new_key.public_key()))));
  EXPECT_TRUE(verifier.is_live(forged.lease, now));
  EXPECT_FALSE(verifier.is_live(twin.lease, now));
}

TEST_F(AbandonedWardens, AWithdrawalEndsOnlyTheAbandonedKey) {
  const SignedWardenList withdrawal = sign(WardenList().with_next(1, new_key.public_key(), 1));
  const Endorsement successor = endorsement(1, new_key, start_of_term(2) + 1, withdrawal);
  const Endorsement other = endorsement(2, TestCluster::warden_key(2), {1}, withdrawal);
  Verifier verifier(cluster);
  EXPECT_FALSE(verifier.attests({forged, other}, subject, 2, now));
  EXPECT_TRUE(verifier.attests({successor, other}, subject, 2, now));
}

TEST_F(AbandonedWardens, NoListPushesAReplacementOutOfTheLeases) {
  Verifier verifier(cluster);
  ASSERT_TRUE(verifier.learn(list));
  ASSERT_TRUE(verifier.learn(sign(WardenList().with_next(2, stolen_key.public_key(), 5))));
  EXPECT_EQ(verifier.wardens(), list);
}

}  // namespace
}  // namespace keelhold
