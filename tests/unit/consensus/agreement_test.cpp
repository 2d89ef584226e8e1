// Each case differs in one way from an input that is accepted, so that no other check can hide a missing one.

#include <gtest/gtest.h>

#include "unit/consensus/voter.hpp"

namespace keelhold {
namespace {

constexpr Height first = Voter::first;
constexpr Height end_of_pipeline = Voter::start + limits::pipeline_depth;

struct Proposals : testing::Test, Voter {
  bool is_prepared(const Proposal& proposal, const std::optional<Identity>& from = std::nullopt) {
    propose(proposal, from);
    return has_prepared(ballot_of(proposal));
  }

  // Whether a proposal is prepared once `change` has been made to it. Each has a view of its own, since a
  // proposal that is not prepared may still take its place.
  bool is_prepared_with(const std::function<void(Proposal&)>& change) {
    const View view = ordering->views().view() + seats;
    deliver(member(0), new_view(view));
    Proposal changed = proposal(first, view);
    change(changed);
    return is_prepared(changed);
  }

  bool is_prepared_with_last_summary_by(const Identity& author,
                                        const std::function<void(Summary&)>& change = {}) {
    return is_prepared_with([&](Proposal& changed) {
      Summary summary = changed.summaries.back()->summary;
      if (change) change(summary);
      changed.summaries.back() = sign(author, summary);
    });
  }
};

SharedSummary with_bad_signature(const SharedSummary& summary) {
  auto forged = std::make_shared<SignedSummary>(*summary);
  forged->endorsement.signature[0] ^= 1;
  return forged;
}

TEST_F(Proposals, CountOnlyFromTheMemberThatLeadsThisView) {
  EXPECT_FALSE(is_prepared(proposal(), member(2)));
  EXPECT_FALSE(is_prepared(proposal(), successor(0)));
  EXPECT_FALSE(is_prepared(proposal(), predecessor(0)));
  EXPECT_FALSE(is_prepared(proposal(), vault(0)));
  EXPECT_FALSE(is_prepared(proposal(), keys.identity(0, Role::door, incarnation)));
  propose(proposal(first, View{seats}));
  EXPECT_TRUE(outlet.sent<Prepare>().empty());
  EXPECT_TRUE(is_prepared(proposal()));
}

TEST_F(Proposals, SayNothingThatTheirProofDoesNot) {
  EXPECT_FALSE(is_prepared_with([](Proposal& bad) { bad.block.tips[0].digest[0] ^= 1; }));
  EXPECT_FALSE(
      is_prepared_with([](Proposal& bad) { bad.block.tips.push_back({{2}, {1, 1}, 1, Digest{1}}); }));
  EXPECT_FALSE(is_prepared_with([](Proposal& bad) { bad.block.tips.push_back(bad.block.tips[0]); }));
  EXPECT_FALSE(is_prepared_with([](Proposal& bad) { bad.block.time += 1s; }));
  EXPECT_FALSE(is_prepared_with([](Proposal& bad) { bad.block.time -= BlockClock::max_age + 1us; }));
  EXPECT_FALSE(is_prepared_with([](Proposal& bad) { bad.block.leader = 3; }));
  EXPECT_FALSE(is_prepared_with([](Proposal& bad) { bad.block.deputy = bad.block.leader; }));
  EXPECT_FALSE(is_prepared_with([](Proposal& bad) { bad.block.deputy = seats; }));
  EXPECT_TRUE(is_prepared_with([](Proposal& good) { good.block.deputy = seats - 1; }));
}

TEST_F(Proposals, NeedSummariesFromFPlusOneMembers) {
  EXPECT_FALSE(is_prepared_with([](Proposal& bad) { bad.summaries.pop_back(); }));
  EXPECT_FALSE(is_prepared_with_last_summary_by(member(last - 1)));
  EXPECT_FALSE(is_prepared_with_last_summary_by(member(last - f)));
  EXPECT_FALSE(is_prepared_with_last_summary_by(successor(last)));
  EXPECT_FALSE(is_prepared_with_last_summary_by(predecessor(last)));
  EXPECT_FALSE(is_prepared_with_last_summary_by(member(last), [](Summary& bad) { bad.epoch = epoch - 1; }));
  const auto is_prepared_with_acks = [&](const std::vector<LaneAck>& acks) {
    return is_prepared_with_last_summary_by(
        member(last), [&](Summary& bad) { bad.lanes.insert(bad.lanes.end(), acks.begin(), acks.end()); });
  };
  const auto full = [](u8 slot) {
    return LaneAck{{2, slot}, {}, 1, std::vector<Digest>(limits::lane_batches)};
  };
  EXPECT_FALSE(is_prepared_with_acks({{{seats}}}));
  EXPECT_FALSE(is_prepared_with_acks({{{2, limits::lanes_per_seat}}}));
  EXPECT_FALSE(is_prepared_with_acks({{{2}}, {{2}}}));
  EXPECT_FALSE(is_prepared_with_acks({{{2}, {}, 0}}));
  EXPECT_FALSE(is_prepared_with_acks({{{2}, {}, 1, std::vector<Digest>(limits::lane_batches + 1)}}));
  EXPECT_FALSE(is_prepared_with_acks({full(0), full(1), full(2), full(3)}));
  EXPECT_TRUE(is_prepared_with_last_summary_by(
      member(last + 1), [&](Summary& good) { good.lanes.insert(good.lanes.end(), {full(0), full(1)}); }));
}

TEST_F(Proposals, NeedEverySummarySignedOrHeardFromItsAuthor) {
  deliver(member(last), sign(member(last), summary()));
  for (std::size_t index = 0; index <= f; ++index) {
    EXPECT_FALSE(is_prepared_with(
        [&](Proposal& bad) { bad.summaries[index] = with_bad_signature(bad.summaries[index]); }));
  }
  const auto is_prepared_if_heard_from = [&](const Identity& sender) {
    return is_prepared_with([&](Proposal& changed) {
      Summary newer = changed.summaries.back()->summary;
      ++newer.serial;
      changed.summaries.back() = with_bad_signature(sign(member(last), newer));
      deliver(sender, changed.summaries.back());
    });
  };
  EXPECT_FALSE(is_prepared_if_heard_from(member(0)));
  EXPECT_TRUE(is_prepared_if_heard_from(member(last)));
}

TEST_F(Proposals, NeedSummariesUnderLiveLeases) {
  for (const Height height : {first, first + 1}) {
    Proposal quoted = proposal(height);
    quoted.summaries.back() = sign(expiring(last), quoted.summaries.back()->summary);
    EXPECT_EQ(is_prepared(quoted), height == first);
    settle(short_lease);
  }

  EXPECT_TRUE(is_prepared(proposal(first + 2)));
  verifier.learn(keys.replace_warden(last));
  EXPECT_FALSE(is_prepared(proposal(first + 3)));
}

TEST_F(Proposals, OnlyTheFirstForAHeightIsPreparedAndTheSecondIsEvidence) {
  EXPECT_TRUE(is_prepared(proposal()));
  EXPECT_TRUE(outlet.equivocations.empty());
  EXPECT_FALSE(is_prepared(proposal()));
  EXPECT_EQ(outlet.equivocations.size(), 1U);
}

TEST_F(Proposals, NoneIsPreparedAtAHeightOfTheEpochBefore) {
  EXPECT_FALSE(is_prepared(proposal(start)));
}

TEST_F(Proposals, BeyondThePipelineWaitUntilAnExecutedBlockIsOnDisk) {
  EXPECT_TRUE(is_prepared(proposal(end_of_pipeline)));
  const Ballot beyond = ballot_of(lock(end_of_pipeline + 1));
  EXPECT_FALSE(has_prepared(beyond));
  EXPECT_FALSE(has_committed(beyond));
  outlet.hold_syncs();
  execute_through(first);
  settle(2 * beat);
  EXPECT_FALSE(has_prepared(beyond));
  outlet.sync();
  settle();
  EXPECT_TRUE(has_prepared(beyond));
  EXPECT_TRUE(has_committed(beyond));
}

TEST_F(Proposals, ADecidedBlockDoesNotMoveThePipelineUntilItIsExecuted) {
  const Ballot ballot = ballot_of(lock());
  for (const Seat seat : others) deliver(member(seat), Commit{ballot});
  ASSERT_EQ(outlet.decided.size(), 1U);
  EXPECT_FALSE(is_prepared(proposal(end_of_pipeline + 1)));
}

TEST(Restarts, NoHeightIsPreparedAgainThatMayHaveBeenPreparedBefore) {
  for (const Voter::Log log : {Voter::Log::appended, Voter::Log::rewritten}) {
    Voter voter;
    voter.execute_through(first);
    voter.propose(voter.proposal(end_of_pipeline + 1));
    voter.propose(voter.proposal(first + 1));
    ASSERT_FALSE(voter.outlet.sent<Prepare>().empty());
    voter.restart(log);
    voter.restart(log);
    voter.execute_through(first + 1);
    voter.propose(voter.proposal(first + 1));
    voter.propose(voter.proposal(end_of_pipeline + 1));
    EXPECT_TRUE(voter.outlet.sent<Prepare>().empty());
    voter.propose(voter.proposal(end_of_pipeline + 2));
    EXPECT_FALSE(voter.outlet.sent<Prepare>().empty());
  }
}

TEST_F(Proposals, AreNotPreparedUnderAFalseSignature) {
  const Proposal unsigned_proposal = proposal();
  deliver(member(0), unsigned_proposal);
  EXPECT_FALSE(has_prepared(ballot_of(unsigned_proposal)));
}

struct Adoption : testing::Test, Voter {
  void prepare_with(const Identity& from, const Ballot& ballot, const Block& block) {
    deliver(from, Prepare{ballot, endorse(from, ballot).signature, block});
  }
  bool is_adopted(const Ballot& ballot, const Block& block, std::size_t votes = f + 1) {
    for (const Seat seat : std::span(others).first(votes)) prepare_with(member(seat), ballot, block);
    send_copies(block);
    return has_prepared(ballot_of(ordering->views().view(), block)) || has_prepared(ballot);
  }
};

TEST_F(Adoption, NeedsTheVotesOfFPlusOneLiveMembers) {
  const Proposal missed = proposal();
  prepare_with(expiring(6), ballot_of(missed), missed.block);
  settle(short_lease);
  prepare_with(successor(5), ballot_of(missed), missed.block);
  prepare(member(4), ballot_of(proposal()));
  EXPECT_FALSE(is_adopted(ballot_of(missed), missed.block, f));
  EXPECT_TRUE(is_adopted(ballot_of(missed), missed.block));
}

TEST_F(Adoption, IsOnlyOfTheBlockThatWasVotedForInThisView) {
  EXPECT_FALSE(is_adopted(ballot_of(proposal()), proposal().block));
  const Proposal of_other_view = proposal(first + 1, View{2});
  EXPECT_FALSE(is_adopted(ballot_of(of_other_view), of_other_view.block));
}

TEST_F(Adoption, NeverMakesASecondVoteForOnePlace) {
  wish_for(View{2});
  const Proposal adopted = proposal(first, View{2});
  ASSERT_TRUE(is_adopted(ballot_of(adopted), adopted.block));
  const Block carried = proposal().block;
  deliver(member(2), new_view(View{2}, {lock_of({}, carried)}));
  ASSERT_TRUE(is_in(View{2}));
  EXPECT_FALSE(has_prepared(ballot_of(View{2}, carried)));
  EXPECT_FALSE(is_adopted(ballot_of(View{2}, carried), carried, quorum));
}

TEST(Followers, SayAndLogNothing) {
  Voter follower(/*votes=*/false);
  follower.deliver(follower.member(0), follower.batch_after(Voter::epoch, follower.opening(0)));
  follower.lock();
  follower.wish_for(View{2});
  EXPECT_TRUE(follower.outlet.messages.empty());
  EXPECT_TRUE(follower.outlet.records.empty());
}

// The leader, this replica and two more have prepared a block: one short of a quorum.
struct Prepares : testing::Test, Voter {
  Prepares() {
    propose(proposed);
    for (const Seat seat : {2, 3}) prepare(member(seat), ballot);
  }

  bool is_committed_after(const Identity& from, const Ballot& vote) {
    prepare(from, vote);
    return has_committed(ballot);
  }

  const Proposal proposed = proposal();
  const Ballot ballot = ballot_of(proposed);
};

TEST_F(Prepares, LockOnAQuorumOfDistinctMembers) {
  EXPECT_FALSE(is_committed_after(member(3), ballot));
  EXPECT_FALSE(is_committed_after(expiring(3), ballot));
  EXPECT_FALSE(is_committed_after(successor(4), ballot));
  EXPECT_FALSE(is_committed_after(predecessor(4), ballot));
  EXPECT_FALSE(is_committed_after(vault(4), ballot));
  EXPECT_FALSE(is_committed_after(keys.identity(4, Role::door, incarnation), ballot));
  EXPECT_TRUE(is_committed_after(member(4), ballot));
  EXPECT_TRUE(is_valid(verifier, terms, ordering->agreement().locks().at(0)));
}

TEST_F(Prepares, CountOnlyForTheirOwnBlockAndViewAndIfSigned) {
  EXPECT_FALSE(is_committed_after(member(4), ballot_of(proposal())));
  EXPECT_FALSE(is_committed_after(member(5), ballot_of(View{1}, proposed.block)));
  deliver(member(6), Prepare{ballot, endorse(member(2), ballot).signature});
  EXPECT_FALSE(has_committed(ballot));
  EXPECT_TRUE(is_committed_after(member(6), ballot));
}

TEST_F(Prepares, CountOnlyWhileTheirLeaseIsLive) {
  const Proposal next = proposal(first + 1);
  prepare(expiring(4), ballot_of(next));
  settle(short_lease);
  propose(next);
  for (const Seat seat : {2, 3}) prepare(member(seat), ballot_of(next));
  EXPECT_FALSE(has_committed(ballot_of(next)));
  prepare(member(4), ballot_of(next));
  EXPECT_TRUE(has_committed(ballot_of(next)));
}

TEST_F(Prepares, TheCommitIsNeitherSentNorCountedUntilTheLockIsSynced) {
  outlet.hold_syncs();
  EXPECT_FALSE(is_committed_after(member(4), ballot));
  for (const Seat seat : {0, 2, 3, 4}) deliver(member(seat), Commit{ballot});
  settle(3 * beat);
  EXPECT_FALSE(has_committed(ballot));
  EXPECT_TRUE(outlet.decided.empty());
  outlet.sync();
  settle();
  EXPECT_TRUE(has_committed(ballot));
  EXPECT_EQ(outlet.decided, std::vector{proposed.block});
}

// This replica and three more have committed a block: one short of a quorum.
struct Commits : testing::Test, Voter {
  void commit_all_but_one() {
    for (const Seat seat : {0, 2, 3}) deliver(member(seat), Commit{ballot});
  }

  bool is_decided_after(const Identity& from, const Ballot& vote) {
    deliver(from, Commit{vote});
    return !outlet.decided.empty();
  }

  const Proposal proposed = lock();
  const Ballot ballot = ballot_of(proposed);
};

TEST_F(Commits, DecideOnAQuorumOfDistinctMembers) {
  commit_all_but_one();
  EXPECT_FALSE(is_decided_after(member(3), ballot));
  EXPECT_FALSE(is_decided_after(expiring(3), ballot));
  EXPECT_FALSE(is_decided_after(successor(4), ballot));
  EXPECT_FALSE(is_decided_after(predecessor(4), ballot));
  EXPECT_FALSE(is_decided_after(vault(4), ballot));
  EXPECT_FALSE(is_decided_after(keys.identity(4, Role::door, incarnation), ballot));
  EXPECT_EQ(ordering->agreement().decided(), start);
  EXPECT_TRUE(is_decided_after(member(4), ballot));
  EXPECT_EQ(ordering->agreement().decided(), first);
}

TEST_F(Commits, CountOnlyForTheirOwnBlockAndView) {
  commit_all_but_one();
  EXPECT_FALSE(is_decided_after(member(4), ballot_of(proposal())));
  EXPECT_FALSE(is_decided_after(member(5), ballot_of(View{1}, proposed.block)));
  EXPECT_TRUE(is_decided_after(member(6), ballot));
}

TEST_F(Commits, OfAnEarlierViewDoNotCountInALaterOne) {
  commit_all_but_one();
  deliver(member(2), new_view(View{2}, {lock_of({}, proposed.block)}));
  const Ballot again = ballot_of(View{2}, proposed.block);
  for (const Seat seat : others) prepare(member(seat), again);
  for (const Seat seat : {4, 5, 6}) EXPECT_FALSE(is_decided_after(member(seat), again));
  EXPECT_TRUE(is_decided_after(member(0), again));
}

TEST_F(Commits, CountOnlyWhileTheirLeaseIsLive) {
  deliver(expiring(4), Commit{ballot});
  settle(short_lease);
  commit_all_but_one();
  EXPECT_TRUE(outlet.decided.empty());
  EXPECT_TRUE(is_decided_after(member(4), ballot));
}

TEST_F(Commits, AnotherProcessOfThisSeatCannotVoteForIt) {
  const Proposal next = proposal(first + 1);
  propose(next);
  for (const Seat seat : {0, 2, 3, 4}) deliver(member(seat), Commit{ballot_of(next)});
  EXPECT_FALSE(is_decided_after(expiring(own_seat), ballot_of(next)));
  EXPECT_TRUE(is_decided_after(member(5), ballot_of(next)));
}

}  // namespace
}  // namespace keelhold
