#include <gtest/gtest.h>

#include "fakes/test_cluster.hpp"
#include "protocol/evidence.hpp"
#include "protocol/limits.hpp"
#include "protocol/tags.hpp"

namespace keelhold {
namespace {

using fakes::TestCluster;

struct Checks : testing::Test {
  Cluster other_cluster() const {
    Genesis other = cluster.genesis();
    other.salt[0] ^= 1;
    return Cluster::from(other).value();
  }

  SignedWardenList signed_list(std::vector<Appointment> appointments) const {
    SignedWardenList wardens{{std::move(appointments)}};
    for (u16 index = 0; index < cluster.genesis().operator_threshold; ++index)
      wardens.signatures.push_back({index, cluster.sign(keys.operator_key(index), digest_of(wardens.list))});
    return wardens;
  }

  TestCluster keys;
  const Cluster& cluster = keys.cluster();
  Verifier verifier{cluster};
  const Time now = fakes::start_of_time;
  const Digest subject{1};
};

TEST_F(Checks, QuorumsAreRightAtEverySize) {
  for (Seat f = 1; 3U * f < limits::seats; ++f) {
    const TestCluster sized({.seats = static_cast<Seat>(3 * f + 1)});
    EXPECT_EQ(sized.cluster().f(), f);
    EXPECT_EQ(sized.cluster().weak_quorum(), f + 1U);
    EXPECT_EQ(sized.cluster().quorum(), 2U * f + 1);
  }
  // Seats, f, k, a quorum, and those that meet every quorum.
  for (const auto& [seats, f, spares, quorum, blocking] : std::initializer_list<std::array<Seat, 5>>{
           {6, 1, 1, 4, 3}, {8, 1, 2, 5, 4}, {9, 2, 1, 6, 4}, {11, 2, 2, 7, 5}, {15, 4, 1, 10, 6}}) {
    const TestCluster sized({.seats = seats});
    EXPECT_EQ(sized.cluster().f(), f);
    EXPECT_EQ(sized.cluster().spares(), spares);
    EXPECT_EQ(sized.cluster().weak_quorum(), f + 1U);
    EXPECT_EQ(sized.cluster().quorum(), quorum);
    EXPECT_EQ(sized.cluster().blocking_set(), blocking);
  }
  EXPECT_EQ(Thresholds::of(12, 1)->quorum(), 7U);
  for (const auto& [seats, f] : {std::pair(5, 1), {8, 2}, {9, 1}, {7, 1}, {7, 0}, {6, 2}, {4, 256}})
    EXPECT_FALSE(Thresholds::of(seats, f)) << seats << " seats, f " << f;
}

TEST_F(Checks, OnlyAGenesisWithSpareSeatsStatesF) {
  constexpr std::size_t salt_bytes = sizeof(Digest);
  EXPECT_EQ(encode(cluster.genesis()).at(salt_bytes), 4);
  Genesis spare = TestCluster({.seats = 10, .faults = 1}).cluster().genesis();
  const Bytes file = encode(spare);
  EXPECT_EQ(Cluster::from(decode<Genesis>(file).value())->quorum(), 6U);
  // What a reader that knows no spares takes for the number of seats.
  EXPECT_GT(decode<u32>(ByteView(file).subspan(salt_bytes, sizeof(u32))).value(), file.size());
  spare.faults.f = 3;
  EXPECT_FALSE(Cluster::from(spare));
}

TEST_F(Checks, AGenesisThatWouldVoidAPromiseIsRefused) {
  const auto is_accepted = [&](const std::function<void(Genesis&)>& change) {
    Genesis genesis = cluster.genesis();
    change(genesis);
    return Cluster::from(genesis).has_value();
  };
  for (const std::size_t seats : {1, 3, 5, 6, 34})
    EXPECT_FALSE(is_accepted([&](Genesis& bad) { bad.seats.resize(seats); })) << seats;
  EXPECT_FALSE(is_accepted([](Genesis& bad) { bad.operators[2] = bad.operators[0]; }));
  EXPECT_FALSE(is_accepted([](Genesis& bad) { bad.operator_threshold = 0; }));
  EXPECT_FALSE(is_accepted([](Genesis& bad) { bad.operator_threshold = 4; }));
  EXPECT_FALSE(is_accepted([](Genesis& bad) { bad.max_lease = 20min + 1us; }));
  EXPECT_FALSE(
      is_accepted([](Genesis& bad) { bad.opening.balance = limits::money / bad.opening.accounts + 1; }));
  EXPECT_TRUE(
      is_accepted([](Genesis& good) { good.opening.balance = limits::money / good.opening.accounts; }));
}

TEST_F(Checks, ARememberedSignatureHoldsOnlyForItsOwnKeySubjectAndBytes) {
  const Endorsement good = keys.identity(0).endorse(cluster, subject);
  Endorsement changed = good;
  changed.signature[0] ^= 1;
  const Endorsement borrowed{keys.identity(1).lease, good.signature};
  verifier.remember(good, subject);
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_TRUE(verifier.is_genuine(good, subject));
    EXPECT_FALSE(verifier.is_genuine(good, Digest{2}));
    EXPECT_FALSE(verifier.is_genuine(changed, subject));
    EXPECT_FALSE(verifier.is_genuine(borrowed, subject));
  }
}

TEST_F(Checks, AProcessCannotSignItsOwnLease) {
  Identity identity = keys.identity(0);
  identity.lease = grant_lease(cluster, identity.key, identity.lease.terms);
  EXPECT_FALSE(verifier.is_live(identity.lease, now));
  EXPECT_FALSE(verifier.is_genuine(identity.endorse(cluster, subject), subject));
}

TEST_F(Checks, TheSeatAfterTheLastHasNoLeaseAndNoHandover) {
  Lease lease = keys.identity(0).lease;
  lease.terms.seat = cluster.seats();
  EXPECT_FALSE(verifier.is_genuine(lease));
  EXPECT_FALSE(is_authentic(cluster, keys.request(HandoverOrder{cluster.seats(), {1}, {2}})));
}

TEST_F(Checks, ALeaseThatIsTooLongIsNeverLive) {
  Lease lease = keys.identity(0).lease;
  lease.terms.expires += 1us;
  EXPECT_FALSE(is_live(cluster, lease, now));
}

TEST_F(Checks, ALeaseEndsWithItsTimeOrItsWarden) {
  const Endorsement endorsement = keys.identity(0).endorse(cluster, subject);
  EXPECT_TRUE(verifier.is_live(endorsement.lease, now));
  EXPECT_TRUE(verifier.is_live(endorsement, subject, now));
  EXPECT_FALSE(verifier.is_live(endorsement.lease, endorsement.lease.terms.expires));
  ASSERT_TRUE(verifier.learn(keys.replace_warden(0)));
  EXPECT_FALSE(verifier.is_live(endorsement.lease, now));
  EXPECT_FALSE(verifier.is_live(endorsement, subject, now));
}

TEST_F(Checks, AnOlderListOfWardensBringsNoneBack) {
  const SignedWardenList older = keys.replace_warden(0);
  const SignedWardenList newer = keys.replace_warden(0, older.list);
  ASSERT_TRUE(verifier.learn(newer));
  ASSERT_TRUE(verifier.learn(older));
  EXPECT_EQ(verifier.warden(0).term, 2U);
  EXPECT_EQ(verifier.wardens(), newer);
}

TEST_F(Checks, AListOfWardensMustBeSignedAndInOrder) {
  const PublicKey key = fakes::test_key("new").public_key();
  const PublicKey other = fakes::test_key("other").public_key();
  const SignedWardenList good = signed_list({{0, 1, key}, {1, 1, other}});
  EXPECT_TRUE(verifier.learn(good));
  SignedWardenList changed = good;
  changed.list.appointments[0].term = 2;
  for (const SignedWardenList& bad :
       {changed, changed, SignedWardenList{changed.list}, signed_list({{0, 1, key}, {0, 2, other}}),
        signed_list({{0, 0, key}}), signed_list({{0, 1, key}, {cluster.seats(), 1, other}})}) {
    EXPECT_FALSE(verifier.learn(bad));
  }
}

TEST_F(Checks, OnlyTheOperatorsOrderOfSerialZeroNeedsNoSignature) {
  EXPECT_TRUE(is_authentic(cluster, NumberedRequest{numbered_command(0, FundAccount{1, 1})}));
  EXPECT_FALSE(is_authentic(cluster, NumberedRequest{numbered_command(1, FundAccount{1, 1})}));
}

TEST_F(Checks, TheOperatorAfterTheLastSignsNothing) {
  NumberedRequest request = keys.request(numbered_command(1, FundAccount{1, 1}));
  request.signatures.back().index = static_cast<u16>(cluster.genesis().operators.size());
  EXPECT_FALSE(is_authentic(cluster, request));
}

TEST_F(Checks, AHandoverCannotAppointItsOwnSigner) {
  const SigningKey thief = fakes::test_key("thief");
  const HandoverOrder order{1, {1}, start_of_term(1) + 1};
  HandoverRequest request{order, cluster.sign(thief, digest_of(order)),
                          signed_list({{1, 1, thief.public_key()}})};
  EXPECT_TRUE(is_authentic(cluster, request));
  request.wardens.signatures.pop_back();
  EXPECT_FALSE(is_authentic(cluster, request));
}

TEST_F(Checks, ATagKeyIsASecretOfTwoKeysInOneCluster) {
  const SigningKey gateway = keys.gateway_key(0);
  const SigningKey replica = keys.identity(0).key;
  const TagKey key = derive_tag_key(cluster, gateway, replica.public_key()).value();
  EXPECT_EQ(derive_tag_key(cluster, replica, gateway.public_key()), key);
  EXPECT_NE(derive_tag_key(other_cluster(), gateway, replica.public_key()), key);
  EXPECT_EQ(derive_tag_key(cluster, gateway, PublicKey{}), std::nullopt);
  // No behaviour shows whether the shared secret goes in, so this states the derivation again.
  const auto [lower, higher] = std::minmax(gateway.public_key(), replica.public_key());
  const Digest expected = sha256(
      {bytes_of("keelhold/tag-key"), cluster.id(), lower, higher, *gateway.agree(replica.public_key())});
  EXPECT_TRUE(std::equal(key.begin(), key.end(), expected.begin()));
}

TEST_F(Checks, ABatchsDigestCoversEveryByte) {
  const SharedBatch batch =
      make_batch({{1}, {2, 3}, {4, 5}, 6, Digest{7}}, {keys.request(0, {MakeTransfer{2, 3, 4}})});
  const Bytes bytes = encode(batch);
  EXPECT_EQ(decode<SharedBatch>(bytes).value()->digest(), batch->digest());
  for (std::size_t place = 0; place < bytes.size(); ++place) {
    Bytes changed = bytes;
    changed[place] ^= 1;
    const auto decoded = decode<SharedBatch>(changed);
    EXPECT_FALSE(decoded && (*decoded)->digest() == batch->digest()) << place;
  }
}

TEST_F(Checks, AnAnswerIsIncludedOnlyAsItWasExecuted) {
  const Result result{Digest{1}, OperatorResult{.verdict = Verdict::invalid}};
  MerkleTree tree;
  for (const Digest& leaf : {digest_of(result), Digest{2}, Digest{3}}) tree.append(leaf);
  const auto attested =
      std::make_shared<const AttestedHeader>(keys.attest({.result_count = 3, .results_root = tree.root()}));
  Answer answer{result, 0, MerklePaths(tree).of(0), {}, attested};
  EXPECT_TRUE(is_included(answer));
  answer.result.body = OperatorResult{.verdict = Verdict::ok};
  EXPECT_FALSE(is_included(answer));
}

TEST_F(Checks, OnlyTwoSignedVotesOfOneIncarnationForOnePlaceAreEvidence) {
  const auto vote = [&](const Identity& voter, const Ballot& ballot) {
    return SignedBallot{ballot, voter.endorse(cluster, digest_of(ballot))};
  };
  const Identity voter = keys.identity(1);
  const SignedBallot one = vote(voter, {{1}, {1}, {1}, Digest{1}});
  const Ballot rival{{1}, {1}, {1}, Digest{2}};
  const SignedBallot unsigned_rival{rival, one.endorsement};
  const auto accuses = [&](const SignedBallot& first, const SignedBallot& second) {
    return Evidence().add(verifier, {first, second}, fakes::start_of_time);
  };
  for (const SignedBallot& other :
       {one, unsigned_rival, vote(voter, {{2}, {1}, {1}, rival.block}),
        vote(voter, {{1}, {2}, {1}, rival.block}), vote(voter, {{1}, {1}, {2}, rival.block}),
        vote(keys.identity(2), rival), vote(keys.identity(1, Role::replica, {2}), rival)}) {
    EXPECT_FALSE(accuses(one, other));
    EXPECT_FALSE(accuses(other, one));
  }
  EXPECT_TRUE(accuses(one, vote(voter, rival)));
}

}  // namespace
}  // namespace keelhold
