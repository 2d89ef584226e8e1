// A follower shows the leader's vote to a seat that has prepared another block.

#include <gtest/gtest.h>

#include "unit/consensus/voter.hpp"

namespace keelhold {
namespace {

struct ShownVotes : testing::Test, Voter {
  ShownVotes() { propose(accepted); }

  SignedBallot vote(Seat signer, const Ballot& ballot) const {
    return {ballot, endorse(member(signer), ballot)};
  }

  bool complains_of(const SignedBallot& shown) {
    ordering->on_message(member(4).lease, shown);
    ordering->poll();
    return ordering->views().has_complained();
  }

  void SetUp() override { ASSERT_FALSE(ordering->views().has_complained()); }

  const Proposal accepted = proposal();
  const Ballot rival = ballot_of(proposal());
};

TEST_F(ShownVotes, TheLeadersForAnotherBlockIsCauseToComplain) {
  EXPECT_TRUE(complains_of(vote(0, rival)));
}

TEST_F(ShownVotes, OneForTheSameBlockIsNot) {
  EXPECT_FALSE(complains_of(vote(0, ballot_of(accepted))));
}

TEST_F(ShownVotes, NorIsAFollowers) {
  EXPECT_FALSE(complains_of(vote(4, rival)));
}

TEST_F(ShownVotes, NorOneOfTheLeadersPredecessor) {
  EXPECT_FALSE(complains_of({rival, endorse(predecessor(0), rival)}));
}

TEST_F(ShownVotes, NorOneOfAnotherView) {
  Ballot later = rival;
  later.view = View{seats};
  EXPECT_FALSE(complains_of(vote(0, later)));
}

TEST_F(ShownVotes, NorAForgedOne) {
  EXPECT_FALSE(complains_of({rival, {member(0).lease}}));
}

// A faulty seat could otherwise have it shown before the honest ones have a block to compare.
TEST_F(ShownVotes, EachSeatThatPreparesAnotherBlockIsShownTheCheckedVoteOnce) {
  deliver(member(0), Prepare{Ballot{epoch, View{1000}, first}});
  for (const Seat seat : {2, 3, 3}) prepare(member(seat), rival);
  const std::vector<SignedBallot> shown = outlet.sent<SignedBallot>();
  ASSERT_EQ(shown.size(), 2U);
  EXPECT_EQ(shown.back().ballot, ballot_of(accepted));
  EXPECT_TRUE(verifier.is_genuine(shown.back().endorsement, digest_of(ballot_of(accepted))));
}

}  // namespace
}  // namespace keelhold
