#include "execution/attestations.hpp"

#include <gtest/gtest.h>

#include "fakes/fake_process.hpp"
#include "replica/epochs.hpp"

namespace keelhold {
namespace {

struct Attesting : testing::Test, fakes::FakeProcess {
  Attesting() { attestations.restart_at(header); }

  bool is_attested_after(const Identity& from, const BlockHeader& claimed) {
    attestations.on_attestation(from.lease, {claimed, {}, endorse(from, claimed).signature});
    return attestations.attested(header.height).has_value();
  }

  const BlockHeader header{.height = {5}};
  const BlockHeader rival{.height = {5}, .journal_size = 1};
  Attestations attestations{process};
};

TEST_F(Attesting, TakesFOtherSeatsThatSignedTheSameHeader) {
  for (const Identity& signer : {member(0), successor(0), successor(own_seat)})
    EXPECT_FALSE(is_attested_after(signer, header));
  EXPECT_FALSE(is_attested_after(member(2), rival));
  attestations.on_attestation(member(3).lease, {header, {}, endorse(member(3), rival).signature});
  EXPECT_FALSE(attestations.attested(header.height));
  ASSERT_TRUE(is_attested_after(member(4), header));
  EXPECT_TRUE(verifier.attests(attestations.attested(header.height)->endorsements, digest_of(header), f + 1,
                               runtime.now()));
}

TEST_F(Attesting, ShowsNoEndorsementUnderAnEndedLease) {
  for (const Seat seat : {0, 2, 3}) is_attested_after(expiring(seat), header);
  ASSERT_TRUE(is_attested_after(member(4), header));
  settle(short_lease);
  EXPECT_FALSE(attestations.attested(header.height));
}

TEST_F(Attesting, HasDivergedOnlyIfFPlusOneLiveSeatsSignAnotherHeader) {
  is_attested_after(expiring(0), rival);
  settle(short_lease);
  for (const Identity& signer : {member(2), member(3), successor(3)}) is_attested_after(signer, rival);
  is_attested_after(member(5), header);
  EXPECT_FALSE(attestations.has_diverged());
  is_attested_after(member(4), rival);
  EXPECT_TRUE(attestations.has_diverged());
}

TEST_F(Attesting, FindsADivergenceThatPeersAttestedBeforeTheBlockWasExecutedHere) {
  for (const Seat seat : {0, 2, 3}) is_attested_after(member(seat), {.height = {6}, .journal_size = 1});
  attestations.on_executed({.height = {6}}, {}, 1);
  EXPECT_TRUE(attestations.has_diverged());
}

TEST_F(Attesting, GoesOnFromTheHeaderOfAnInstalledCheckpoint) {
  const BlockHeader installed{.height = {50}};
  attestations.restart_at(installed);
  EXPECT_EQ(attestations.oldest(), installed.height);
  EXPECT_EQ(attestations.attestation(installed.height).header, installed);
}

// The replica is in epoch 3, which a handover of one seat is about to end.
struct EpochChanges : testing::Test, fakes::FakeProcess {
  static constexpr Epoch old_epoch{3};
  static constexpr Epoch new_epoch{4};

  EpochChanges() {
    chain.header.height = {10};
    chain.terms = {old_epoch, Height{10}, Roster(seats, incarnation), 0, std::vector<PublicKey>(seats)};
    epochs.follow(chain, chain.tips);
  }

  void hand_over(Seat seat) {
    chain.previous_terms = chain.terms;
    chain.terms.epoch = new_epoch;
    chain.terms.start = ++chain.header.height;
    ++chain.terms.roster[seat];
    epochs.follow(chain, chain.tips);
  }

  void prepare(const Identity& from, Epoch epoch) {
    epochs.on_message(from.lease, Prepare{{epoch, {}, Height{12}}});
  }
  // A vote for another block is an equivocation only if the first has been recorded.
  bool has_vote(Seat seat, Epoch epoch) {
    Agreement probe = epochs.find(epoch)->agreement();
    probe.on_prepare(member(seat).lease, Prepare{{epoch, {}, Height{12}, Digest{1}}});
    return !outlet.queue.take().equivocations.empty();
  }
  bool speaks_in(Epoch epoch) {
    outlet.take_effects(process);
    outlet.messages.clear();
    settle(2 * beat);
    epochs.poll();
    outlet.take_effects(process);
    return std::ranges::any_of(outlet.messages,
                               [&](const auto& message) { return epoch_of(message) == epoch; });
  }

  fakes::FakeOutlet outlet;
  Epochs epochs{process, outlet.queue};
  Chain chain;
};

TEST_F(EpochChanges, AMessageCountsOnlyInItsOwnEpochAndFromThatEpochsRoster) {
  epochs.start_voting({});
  prepare(member(0), old_epoch - 1);
  prepare(member(0), new_epoch + 1);
  EXPECT_FALSE(has_vote(0, old_epoch));
  hand_over(2);
  EXPECT_FALSE(has_vote(0, new_epoch));
  prepare(successor(2), old_epoch);
  prepare(member(2), new_epoch);
  EXPECT_FALSE(has_vote(2, old_epoch));
  EXPECT_FALSE(has_vote(2, new_epoch));
  prepare(member(2), old_epoch);
  EXPECT_TRUE(has_vote(2, old_epoch));
  EXPECT_FALSE(has_vote(2, new_epoch));
}

TEST_F(EpochChanges, AnEarlyMessageWaitsForItsEpochButNotBeyondItsLease) {
  epochs.start_voting({});
  prepare(member(0), new_epoch);
  prepare(expiring(3), new_epoch);
  EXPECT_FALSE(has_vote(0, old_epoch));
  settle(short_lease);
  hand_over(2);
  EXPECT_TRUE(has_vote(0, new_epoch));
  EXPECT_FALSE(has_vote(3, new_epoch));
}

TEST_F(EpochChanges, AReplacedReplicaVotesOnlyInTheOldEpoch) {
  epochs.start_voting({});
  hand_over(own_seat);
  EXPECT_TRUE(speaks_in(old_epoch));
  EXPECT_FALSE(speaks_in(new_epoch));
  epochs.start_voting({});
  EXPECT_FALSE(speaks_in(new_epoch));
  EXPECT_FALSE(epochs.is_voting());
}

TEST_F(EpochChanges, ANewEpochDoesNotLetAReplicaVoteThatMayNot) {
  hand_over(2);
  EXPECT_FALSE(speaks_in(new_epoch));
  epochs.start_voting({});
  EXPECT_TRUE(speaks_in(new_epoch));
}

TEST_F(EpochChanges, TheOldEpochsVotesAreKeptWhileTheReplicaMayStillVoteInIt) {
  epochs.restore(Lock{{}, {old_epoch, Height{11}}});
  hand_over(2);
  Epochs restarted(process, outlet.queue);
  restarted.follow(chain, chain.tips);
  for (const OrderingRecord& record : epochs.records()) restarted.restore(record);
  EXPECT_EQ(restarted.find(old_epoch)->agreement().locks().size(), 1U);
  EXPECT_TRUE(restarted.find(new_epoch)->agreement().locks().empty());
}

TEST_F(EpochChanges, OnlyTheDiskThatTheHandoverNamedVotesInEitherEpoch) {
  epochs.start_voting({1});
  hand_over(2);
  EXPECT_FALSE(speaks_in(old_epoch) || speaks_in(new_epoch));
  epochs.start_voting({});
  EXPECT_TRUE(speaks_in(new_epoch));
  epochs.stop_voting();
  EXPECT_FALSE(speaks_in(old_epoch) || speaks_in(new_epoch));
}

}  // namespace
}  // namespace keelhold
