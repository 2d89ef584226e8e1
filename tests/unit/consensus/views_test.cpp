#include <gtest/gtest.h>

#include "unit/consensus/voter.hpp"

namespace keelhold {
namespace {

constexpr Height first = Voter::first;
constexpr View next_view{2};  // led by seat 2
constexpr View own_view{1};   // led by the replica under test
constexpr std::array logs{Voter::Log::appended, Voter::Log::rewritten};

std::vector<Ballot> locked_in(const SignedViewChange& sent) {
  std::vector<Ballot> ballots;
  for (const Lock& lock : sent.change.locks) ballots.push_back(ballot_of(lock.view, lock.block));
  return ballots;
}

struct ViewChanges : testing::Test, Voter {};

TEST_F(ViewChanges, FWishesMoveNobodyAndItTakesAQuorumToLeave) {
  const auto own_wish = [&] { return outlet.sent<Progress>().back().wish; };
  wish_for(View{1}, f);
  EXPECT_EQ(own_wish(), View{0});
  wish_for(View{1}, f + 1);
  EXPECT_EQ(own_wish(), View{1});
  EXPECT_TRUE(is_in(View{0}));

  const View far{30};
  wish_for(far, f);
  EXPECT_LT(own_wish(), far);
  EXPECT_TRUE(is_in(View{0}));
  // One of these is honest, and so has seen a quorum leave for the view before.
  wish_for(far, f + 1);
  EXPECT_EQ(own_wish(), far);
  EXPECT_EQ(ordering->views().view(), far - 1);
  wish_for(far, quorum - 1);
  EXPECT_EQ(ordering->views().view(), far);
}

TEST_F(ViewChanges, AWishLeavesOnlyOnceTheViewBeforeIsSaved) {
  const View far{30};
  outlet.hold_syncs();
  wish_for(far, quorum - 1);
  settle(2 * beat);
  for (const Progress& sent : outlet.sent<Progress>()) EXPECT_LT(sent.wish, far);
  EXPECT_LT(ordering->views().view(), far);
  outlet.sync();
  settle(1ms);
  EXPECT_GE(outlet.sent<Progress>().back().wish, far);
  EXPECT_EQ(ordering->views().view(), far);
}

TEST_F(ViewChanges, AreSentOnlyOnceLeavingTheViewIsSynced) {
  outlet.hold_syncs();
  wish_for(next_view);
  settle(2 * beat);
  EXPECT_TRUE(outlet.sent<SignedViewChange>().empty());
  outlet.sync();
  settle();
  EXPECT_EQ(outlet.sent<SignedViewChange>().at(0).change.view, next_view);
}

TEST_F(ViewChanges, EndAllVotingInTheOldView) {
  const Proposal begun = proposal();
  propose(begun);
  wish_for(next_view);
  outlet.messages.clear();
  for (const Seat seat : others) prepare(member(seat), ballot_of(begun));
  propose(proposal(first + 1));
  propose(proposal(first + 2, next_view));
  EXPECT_TRUE(outlet.sent<Commit>().empty());
  EXPECT_TRUE(outlet.sent<Prepare>().empty());

  deliver(member(2), new_view(next_view));
  propose(proposal(first + 3));
  EXPECT_TRUE(outlet.sent<Prepare>().empty());
  const Proposal in_time = proposal(first + 4, next_view);
  propose(in_time);
  EXPECT_TRUE(has_prepared(ballot_of(in_time)));
}

TEST_F(ViewChanges, HoldEveryLockOfTheLastPipelineEvenIfExecuted) {
  std::vector<Ballot> expected;
  for (Height height = first; height <= first + limits::pipeline_depth; ++height) {
    const Ballot ballot = ballot_of(lock(height));
    if (height != first) expected.push_back(ballot);
    execute_through(height);
  }
  wish_for(next_view);
  EXPECT_EQ(locked_in(outlet.sent<SignedViewChange>().at(0)), expected);
}

TEST_F(ViewChanges, HoldTheLatestLockOfEachHeightThroughAnyNumberOfViews) {
  lock(first);
  const Proposal kept = lock(first + 1);
  wish_for(next_view);
  deliver(member(2), new_view(next_view));
  const Proposal later = lock(first, next_view);
  wish_for(next_view + 1);
  const SignedViewChange sent = outlet.sent<SignedViewChange>().back();
  EXPECT_EQ(sent.change.view, next_view + 1);
  EXPECT_EQ(locked_in(sent), (std::vector{ballot_of(later), ballot_of(kept)}));
}

TEST(Restarts, KeepEveryLock) {
  for (const Voter::Log log : logs) {
    Voter voter;
    const std::vector locked{ballot_of(voter.lock(first)), ballot_of(voter.lock(first + 1))};
    voter.restart(log);
    voter.wish_for(next_view);
    EXPECT_EQ(locked_in(voter.outlet.sent<SignedViewChange>().at(0)), locked);
  }
}

TEST(Restarts, NeverReturnToAViewThatWasLeft) {
  for (const Voter::Log log : logs) {
    for (const bool by_new_view : {false, true}) {
      Voter voter;
      if (by_new_view) voter.deliver(voter.member(3), voter.new_view(View{3}));
      if (!by_new_view) voter.wish_for(View{3});
      voter.restart(log);
      voter.deliver(voter.member(2), voter.new_view(next_view));
      EXPECT_EQ(voter.ordering->views().view(), View{3});
      EXPECT_FALSE(voter.ordering->views().in_view());
    }
  }
}

struct NewViews : testing::Test, Voter {
  bool starts(const NewView& sent) {
    deliver(member(terms.leader_of(sent.view)), sent);
    return is_in(sent.view);
  }

  bool starts_with_last(const SignedViewChange& change) {
    NewView sent = new_view(next_view);
    sent.changes.back() = change;
    return starts(sent);
  }

  // The doubtful lock comes after a good one.
  bool starts_with(const Lock& lock) {
    return starts(new_view(next_view, {lock_of({}, proposal().block), lock}));
  }

  bool starts_with_last_prepare(const Endorsement& prepare) {
    Lock lock = lock_of({}, block);
    lock.prepares.back() = prepare;
    return starts_with(lock);
  }

  const ViewChange plain{epoch, next_view};
  const Block block = proposal(first + 1).block;
  const Ballot ballot = ballot_of({}, block);
};

TEST_F(NewViews, CountOnlyFromTheirLeader) {
  for (const Identity& sender : {member(3), successor(2)}) deliver(sender, new_view(next_view));
  EXPECT_TRUE(is_in(View{0}));
  EXPECT_TRUE(starts(new_view(next_view)));
}

TEST_F(NewViews, NeedAQuorumOfDistinctMembers) {
  NewView too_few = new_view(next_view);
  too_few.changes.pop_back();
  EXPECT_FALSE(starts(too_few));
  EXPECT_FALSE(starts_with_last(sign(member(last - 1), plain)));
  EXPECT_FALSE(starts_with_last(sign(member(0), plain)));
  EXPECT_FALSE(starts_with_last(sign(successor(last), plain)));
  EXPECT_FALSE(starts_with_last(sign(predecessor(last), plain)));
  EXPECT_TRUE(starts_with_last(sign(member(last + 1), plain)));
}

TEST_F(NewViews, NeedViewChangesSignedForThisVeryViewWithAllTheirLocks) {
  EXPECT_FALSE(starts_with_last(sign(member(last), ViewChange{epoch, next_view - 1})));
  EXPECT_FALSE(starts_with_last(sign(member(last), ViewChange{epoch, next_view + 1})));
  EXPECT_FALSE(starts_with_last(sign(member(last), ViewChange{epoch - 1, next_view})));
  SignedViewChange stripped = sign(member(last), ViewChange{epoch, next_view, {lock_of({}, block)}});
  stripped.change.locks.clear();
  EXPECT_FALSE(starts_with_last(stripped));
  EXPECT_TRUE(starts_with_last(sign(member(last), plain)));
}

TEST_F(NewViews, NeedEachLockPreparedByAQuorumOfDistinctMembers) {
  Lock too_few = lock_of({}, block);
  too_few.prepares.pop_back();
  EXPECT_FALSE(starts_with(too_few));
  EXPECT_FALSE(starts_with_last_prepare(endorse(member(last - 1), ballot)));
  EXPECT_FALSE(starts_with_last_prepare(endorse(member(0), ballot)));
  EXPECT_FALSE(starts_with_last_prepare(endorse(successor(last), ballot)));
  EXPECT_FALSE(starts_with_last_prepare(endorse(predecessor(last), ballot)));
  EXPECT_FALSE(starts_with_last_prepare(endorse(member(last), ballot_of(View{1}, block))));
  EXPECT_FALSE(starts_with_last_prepare(endorse(member(last), ballot_of(proposal(first + 1)))));
  settle(short_lease);
  EXPECT_TRUE(starts_with_last_prepare(endorse(expiring(last), ballot)));
}

TEST_F(NewViews, HoldNoLockOfAnotherEpochOrALaterViewAndAtMostAPipeline) {
  Block foreign = block;
  foreign.epoch = epoch - 1;
  EXPECT_FALSE(starts_with(lock_of({}, foreign)));
  EXPECT_FALSE(starts_with(lock_of(next_view + 1, block)));
  Lock relabelled = lock_of({}, block);
  relabelled.view = View{1};
  EXPECT_FALSE(starts_with(relabelled));
  std::vector<Lock> locks;
  while (locks.size() <= limits::pipeline_depth) locks.push_back(lock_of({}, {epoch, first + locks.size()}));
  EXPECT_FALSE(starts(new_view(next_view, locks)));
  locks.pop_back();
  EXPECT_TRUE(starts(new_view(next_view, locks)));
}

TEST_F(NewViews, NeedLiveViewChangesAndNoTieBetweenLocks) {
  settle(short_lease);
  EXPECT_FALSE(starts_with_last(sign(expiring(last), plain)));
  const auto starts_beside = [&](const Block& other) {
    NewView sent = new_view(next_view, {lock_of({}, block)});
    sent.changes.front() = sign(member(0), ViewChange{epoch, next_view, {lock_of({}, other)}});
    return starts(sent);
  };
  EXPECT_FALSE(starts_beside(proposal(block.height).block));
  EXPECT_TRUE(starts_beside(block));
}

TEST_F(NewViews, ALockedBlockIsPreparedAgainAndNoRivalOfIt) {
  ASSERT_TRUE(starts(new_view(next_view, {lock_of({}, block)})));
  EXPECT_TRUE(has_prepared(ballot_of(next_view, block)));
  for (const Height height : {first, first + 1, first + 2}) {
    const Proposal rival = proposal(height, next_view);
    propose(rival);
    EXPECT_EQ(has_prepared(ballot_of(rival)), height > block.height);
  }
}

// Those heights are decided, though no view change says with what.
TEST_F(NewViews, NothingIsPreparedBelowWhatTheyCarryOver) {
  ASSERT_TRUE(starts(new_view(next_view, {lock_of({}, proposal(first + limits::pipeline_depth).block)})));
  const Proposal rival = proposal(first, next_view);
  propose(rival);
  EXPECT_FALSE(has_prepared(ballot_of(rival)));
}

TEST_F(NewViews, NothingIsPreparedInThemUntilTheNewReservationIsSynced) {
  outlet.hold_syncs();
  ASSERT_TRUE(starts(new_view(next_view, {lock_of({}, block)})));
  EXPECT_TRUE(outlet.sent<Prepare>().empty());
  outlet.sync();
  settle();
  EXPECT_TRUE(has_prepared(ballot_of(next_view, block)));
}

TEST_F(NewViews, ASecondForTheSameOrAnEarlierViewChangesNothing) {
  ASSERT_TRUE(starts(new_view(View{3})));
  for (const View view : {View{3}, next_view}) starts(new_view(view, {lock_of({}, block)}));
  EXPECT_TRUE(is_in(View{3}));
  EXPECT_TRUE(outlet.sent<Prepare>().empty());
}

// The replica is to lead, and has its own view change and three more: one short of a quorum.
struct NewLeaders : testing::Test, Voter {
  NewLeaders() {
    wish_for(own_view);
    for (const Seat seat : {0, 2, 3}) deliver(member(seat), sign(member(seat), plain));
  }

  bool leads_after(const Identity& from, const SignedViewChange& change) {
    deliver(from, change);
    return !outlet.sent<NewView>().empty();
  }

  const ViewChange plain{epoch, own_view};
};

TEST_F(NewLeaders, WaitForAQuorumOfValidViewChangesFromTheirAuthors) {
  EXPECT_FALSE(leads_after(member(4), sign(member(3), plain)));
  EXPECT_FALSE(leads_after(member(4), {plain, endorse(member(4), ViewChange{})}));
  EXPECT_FALSE(leads_after(member(4), sign(member(4), {epoch, own_view, {Lock{{}, proposal().block}}})));
  EXPECT_FALSE(leads_after(member(5), sign(member(5), ViewChange{epoch, own_view + seats})));
  EXPECT_TRUE(leads_after(member(4), sign(member(4), plain)));
}

TEST_F(NewLeaders, WaitForASeatThatIsHeardRatherThanUseALeaseThatIsEnding) {
  EXPECT_FALSE(leads_after(expiring(4), sign(expiring(4), plain)));
  ASSERT_TRUE(leads_after(member(5), sign(member(5), plain)));
  const NewView sent = outlet.sent<NewView>().front();
  for (const SignedViewChange& change : sent.changes) EXPECT_NE(change.endorsement.seat(), 4);
}

TEST_F(NewLeaders, ProposeOnlyAboveWhatIsCarriedOver) {
  const Block locked = proposal().block;
  const Summary listing = proposal().summaries.front()->summary;
  for (const Seat seat : others) deliver(member(seat), sign(member(seat), listing));
  EXPECT_TRUE(outlet.sent<Proposal>().empty());
  ASSERT_TRUE(leads_after(member(4), sign(member(4), {epoch, own_view, {lock_of({}, locked)}})));
  EXPECT_TRUE(has_prepared(ballot_of(own_view, locked)));
  EXPECT_EQ(outlet.sent<Proposal>().at(0).block.height, first + 1);
}

}  // namespace
}  // namespace keelhold
