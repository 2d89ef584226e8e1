#include "replica/roll_call.hpp"

#include <gtest/gtest.h>

#include "unit/replica/lone_replica.hpp"

namespace keelhold {
namespace {

using Seats = std::vector<Seat>;

Seats everybody() {
  return {0, 2, 3, 4, 5, 6};
}

Seats weak_quorum() {
  return {0, 2, 3};
}

Lock lock_on(const fakes::SevenSeats& keys, View view, const Block& block) {
  Lock lock{view, block};
  for (const Seat seat : LoneReplica::others)
    lock.prepares.push_back(keys.endorse(keys.member(seat), ballot_of(view, block)));
  return lock;
}

// The caller is in seat 1, and the test plays the other six.
struct RollCalls : testing::Test, fakes::FakeProcess {
  void answer(const Identity& from, RollAnswer answer) {
    answer.round = call.question({}).round;
    call.on_answer(from.lease, answer);
  }

  // Twice, since a process's very first answer begins a new round.
  void answer(const Seats& from, const RollAnswer& said) {
    for (int time = 0; time < 2; ++time) {
      for (const Seat seat : from) answer(member(seat), said);
    }
  }

  std::optional<std::vector<Lock>> outcome(u64 view) const { return call.outcome(View{view}, executed, own); }
  Lock lock_at(u64 height, u64 view = 0, Seat variety = 0) const {
    return lock_on(*this, View{view}, {.height = Height{height}, .deputy = variety});
  }

  RollCall call{process, {.roster = Roster(seats, incarnation)}};
  BlockChain executed;
  std::vector<Lock> own;
};

TEST_F(RollCalls, FPlusOneSureMembersSufficeAndFDoNot) {
  answer(weak_quorum(), {.memory = Memory::sure, .view = {4}});
  EXPECT_EQ(call.question({}).wanted, View{5});
  answer(Seats{0, 2}, {.memory = Memory::sure, .view = {5}});
  EXPECT_FALSE(outcome(5));
  answer(Seats{3}, {.memory = Memory::sure, .view = {5}});
  EXPECT_TRUE(outcome(5));
  EXPECT_FALSE(outcome(4));
}

TEST_F(RollCalls, UnsureMembersCountOnlyAllTogether) {
  answer(everybody(), {});
  answer(Seats{0, 2, 3, 4, 5}, {.view = {1}});
  EXPECT_FALSE(outcome(1));
  EXPECT_EQ(call.report(View{1}, executed, own).absent, Seats{6});
  answer(Seats{6}, {.view = {1}});
  EXPECT_TRUE(outcome(1));
}

TEST_F(RollCalls, EachMustHaveAnsweredFromAnEarlierViewToo) {
  answer(Seats{0, 2, 4}, {.memory = Memory::sure});
  answer(weak_quorum(), {.memory = Memory::sure, .view = {1}});
  EXPECT_FALSE(outcome(1));
  answer(weak_quorum(), {.memory = Memory::sure, .view = {2}});
  EXPECT_TRUE(outcome(2));
}

TEST_F(RollCalls, OnlyTheEpochsMembersCount) {
  for (const u64 view : {0, 1}) {
    const RollAnswer said{.memory = Memory::sure, .view = {view}};
    answer(Seats{0, 2}, said);
    answer(successor(3), said);
    answer(predecessor(4), said);
  }
  EXPECT_FALSE(outcome(1));
}

TEST_F(RollCalls, AnUnsureAnswerCountsOnlyIfAllWhoCountWereRunningBeforeIt) {
  answer(Seats{0, 2, 3, 4, 5}, {});
  const u64 round = call.question({}).round;
  answer(Seats{6}, {});
  for (const Seat seat : {0, 2, 3, 4, 5}) call.on_answer(member(seat).lease, {.round = round});
  answer(everybody(), {.view = {1}});
  EXPECT_FALSE(outcome(1));
  answer(everybody(), {.view = {2}});
  EXPECT_TRUE(outcome(2));
}

TEST_F(RollCalls, BothAnswersMustComeFromOneProcess) {
  answer(weak_quorum(), {.memory = Memory::sure});
  settle(2 * silence);
  answer(Seats{0, 2}, {.memory = Memory::sure, .view = {1}});
  Identity restored = member(3);
  restored.lease.terms.key[0] ^= 1;
  answer(restored, {.view = {1}});
  EXPECT_FALSE(outcome(1));
}

TEST_F(RollCalls, AMemberThatHasLostItsVotesNeedEnterNoView) {
  answer(Seats{6}, {.memory = Memory::lost});
  answer(Seats{0, 2, 3, 4, 5}, {});
  answer(Seats{6}, {.memory = Memory::lost});
  answer(Seats{0, 2, 3, 4, 5}, {.view = {1}});
  EXPECT_TRUE(outcome(1));
}

TEST_F(RollCalls, TheLatestLockOfEachHeightIsAdded) {
  own = {lock_at(1, 2, 2), lock_at(2)};
  answer(weak_quorum(), {.memory = Memory::sure, .view = {2}});
  answer(Seats{0}, {.memory = Memory::sure, .view = {3}, .locks = {lock_at(1, 1), lock_at(2, 1, 2)}});
  answer(Seats{2, 3}, {.memory = Memory::sure, .view = {3}, .locks = {lock_at(2)}});
  EXPECT_EQ(encode(outcome(3)), encode(std::optional(std::vector{lock_at(2, 1, 2)})));
}

TEST_F(RollCalls, ALiarNeitherPlantsALockNorHoldsUpTheHonest) {
  Lock forged = lock_at(1);
  forged.block.deputy = 2;
  answer(Seats{0, 2, 3, 4, 5}, {.memory = Memory::sure});
  answer(Seats{6}, {.memory = Memory::sure, .view = {1'000'000}});
  EXPECT_EQ(call.question({}).wanted, View{1});
  answer(Seats{4}, {.memory = Memory::sure, .view = {1}, .locks = {forged}});
  answer(Seats{5}, {.memory = Memory::sure, .view = {1}, .executed = {1'000'000}});
  answer(weak_quorum(), {.memory = Memory::sure, .view = {1}});
  EXPECT_TRUE(outcome(1).value().empty());
}

TEST_F(RollCalls, TheLocksMustLeadToWhatEachMemberHasExecuted) {
  const Lock decided = lock_at(1, 1, 2);
  const Digest chain = extend_chain({}, digest_of(decided.block));
  answer(everybody(), {});
  answer(Seats{6}, {.view = {2}, .executed = {1}, .chain = chain});
  answer(Seats{0, 2, 3, 4, 5}, {.view = {2}});
  EXPECT_FALSE(outcome(2));
  answer(Seats{0}, {.view = {2}, .locks = {lock_at(1)}});
  EXPECT_FALSE(outcome(2));
  EXPECT_EQ(call.report(View{2}, executed, own).ahead, Seats{6});
  answer(Seats{2}, {.view = {2}, .locks = {decided}});
  EXPECT_TRUE(outcome(2));
}

TEST_F(RollCalls, TheyMustCoverWhatTheCallerHasExecuted) {
  executed = {Height{2}};
  answer(everybody(), {});
  answer(everybody(), {.view = {1}, .locks = {lock_at(2)}});
  EXPECT_FALSE(outcome(1));
  own = {lock_at(1)};
  EXPECT_TRUE(outcome(1));
}

// One whole replica, sure at first. The test plays its peers.
struct CallingReplicas : testing::Test, LoneReplica {
  void lose_the_marks() {
    shows_marks = false;
    resume();
  }

  void answer(const RollAnswer& said) {
    for (const Seat seat : weak_quorum()) deliver(member(seat), said);
  }

  void wish_for(View view) {
    for (const Seat seat : others) deliver(member(seat), Progress{.wish = view});
  }

  // All but the second answers.
  void call_until_view_two() {
    lose_the_marks();
    answer({.memory = Memory::sure});
    wish_for(View{2});
  }

  View own_wish() const { return peers.sent<OrderingMessage, Progress>().back().wish; }
  std::vector<SignedViewChange> changes() const { return peers.sent<OrderingMessage, SignedViewChange>(); }
  std::vector<RollAnswer> answers() const { return peers.sent<RecoveryMessage, RollAnswer>(); }
  bool is_sure() const { return replica->report().disk.is_sure.value; }
};

TEST_F(CallingReplicas, CastNoVoteButEnterViews) {
  lose_the_marks();
  execute({keys.request(0, {MakeTransfer{0, 1, 1}})});
  propose(Height{1} + limits::pipeline_depth);  // beyond the last process's reservation
  wish_for(View{2});
  EXPECT_EQ(replica->report().view, View{2});
  EXPECT_EQ(replica->phase(), ReplicaPhase::catching_up);
  EXPECT_TRUE((peers.sent<OrderingMessage, Prepare>().empty()));
  EXPECT_TRUE(changes().empty());
}

TEST_F(CallingReplicas, VoteOnlyOnceTheLocksThatTheyWereShownAreSaved) {
  call_until_view_two();
  const Lock lock = lock_on(*this, {}, next_block({}));
  runtime->stall_log(1s);
  answer({.memory = Memory::sure, .view = {2}, .locks = {lock}});
  EXPECT_TRUE(changes().empty());
  settle(1s);
  EXPECT_EQ(changes().at(0).change.locks.at(0).block, lock.block);
}

TEST_F(CallingReplicas, AreSureOnlyOnceThoseLocksAreExecutedAndThatIsSynced) {
  call_until_view_two();
  const Block block = next_block({keys.request(0, {MakeTransfer{0, 1, 1}})});
  answer({.memory = Memory::sure, .view = {2}, .locks = {lock_on(*this, {}, block)}});
  ASSERT_EQ(replica->phase(), ReplicaPhase::voting);
  EXPECT_FALSE(is_sure());
  runtime->stall_log(1s);
  for (const Seat seat : weak_quorum()) deliver(member(seat), Blocks{{block}});
  ASSERT_EQ(replica->report().executed, block.height);
  EXPECT_FALSE(is_sure());
  settle(1s);
  EXPECT_TRUE(is_sure());
}

TEST_F(CallingReplicas, CallAgainIfALockEndsTheEpoch) {
  call_until_view_two();
  const HandoverOrder order{6, incarnation, incarnation + 1, PublicKey{1}};
  const Block block =
      next_block({HandoverRequest{order, cluster.sign(fakes::TestCluster::warden_key(6), digest_of(order))}});
  answer({.memory = Memory::sure, .view = {2}, .locks = {lock_on(*this, {}, block)}});
  for (const Seat seat : weak_quorum()) deliver(member(seat), Blocks{{block}});
  ASSERT_EQ(replica->report().epoch, Epoch{1});
  EXPECT_EQ(replica->phase(), ReplicaPhase::catching_up);
  EXPECT_EQ((peers.sent<RecoveryMessage, CallRoll>().back().epoch), Epoch{1});

  // The next process finds both epochs open, and passes in the later alone.
  resume();
  answer({.epoch = {1}, .memory = Memory::sure});
  for (const Seat seat : others) deliver(member(seat), Progress{.epoch = {1}, .wish = {1}});
  answer({.epoch = {1}, .memory = Memory::sure, .view = {1}});
  EXPECT_EQ(replica->phase(), ReplicaPhase::voting);
  EXPECT_FALSE(is_sure());
}

TEST_F(CallingReplicas, TakeTheOperatorsWordOnlyForTheirOwnProcess) {
  lose_the_marks();
  EXPECT_TRUE(replica->report().disk.awaits_confirmation());
  replica->on_control(DisksAreTrue{member(0).lease.terms.key});
  settle();
  EXPECT_EQ(replica->phase(), ReplicaPhase::catching_up);
  replica->on_control(DisksAreTrue{member(own_seat).lease.terms.key});
  settle();
  EXPECT_EQ(replica->phase(), ReplicaPhase::voting);
  resume();
  EXPECT_EQ(replica->phase(), ReplicaPhase::catching_up);
}

TEST_F(CallingReplicas, RefuseTheWordIfALockHoldsAVoteThatTheyHaveForgotten) {
  const auto takes_the_word = [&](Height height, Seat voter) {
    lose_the_marks();
    Lock lock = lock_on(*this, {}, {.height = height});
    lock.prepares[1] = endorse(member(voter), ballot_of({}, lock.block));
    deliver(member(0), RollAnswer{.memory = Memory::sure});
    deliver(member(0), RollAnswer{.memory = Memory::sure, .view = {1}, .locks = {lock}});
    const bool asks = replica->report().disk.awaits_confirmation();
    replica->on_control(DisksAreTrue{member(own_seat).lease.terms.key});
    EXPECT_EQ(is_sure(), asks);
    return is_sure();
  };
  const Height reserved{limits::pipeline_depth};
  EXPECT_FALSE(takes_the_word(reserved + 1, own_seat));
  EXPECT_TRUE(takes_the_word(reserved, own_seat));
  EXPECT_TRUE(takes_the_word(reserved + 1, 2));
}

TEST_F(CallingReplicas, AreAnsweredOnlyFromAViewThatIsSaved) {
  deliver(member(0), CallRoll{.round = 7});
  EXPECT_EQ(answers().at(0).round, 7U);
  EXPECT_EQ(answers().at(0).memory, Memory::sure);
  runtime->stall_log(150ms);
  wish_for(View{1});
  deliver(member(0), CallRoll{.round = 7});
  EXPECT_EQ(answers().back().view, View{0});
  settle(100ms);
  EXPECT_EQ(answers().back().view, View{1});
  lose_the_marks();
  deliver(member(0), CallRoll{});
  EXPECT_EQ(answers().at(0).memory, Memory::unsure);
}

TEST_F(CallingReplicas, GetNoVoterToWishForAnotherView) {
  deliver(member(6), CallRoll{.wanted = {1}});
  settle(1s);
  EXPECT_FALSE(answers().empty());
  EXPECT_EQ(own_wish(), View{0});
}

TEST_F(CallingReplicas, WishForAnotherViewOnceTheOtherCallersHaveTheirFirstAnswers) {
  lose_the_marks();
  deliver(member(6), CallRoll{});
  answer({.memory = Memory::sure});
  settle(1s);
  EXPECT_EQ(own_wish(), View{0});
  answer({.memory = Memory::sure});
  deliver(member(6), CallRoll{.wanted = {1}});
  settle(2 * beat);
  EXPECT_EQ(own_wish(), View{1});
}

TEST_F(CallingReplicas, DoNotWaitLongForOneThatClaimsToLackThem) {
  lose_the_marks();
  for (int beats = 0; beats < 50; ++beats) {
    deliver(member(6), CallRoll{});
    answer({.memory = Memory::sure});
    settle(beat);
  }
  EXPECT_EQ(own_wish(), View{1});
}

TEST_F(CallingReplicas, GetFewAnswersHoweverOftenTheyAsk) {
  deliver(member(0), CallRoll{});
  for (u64 round = 0; round < 1000; ++round) {
    replica->on_peer_message(1, CallRoll{.round = round});
    settle(100us);
  }
  EXPECT_LT(answers().size(), 30U);
}

}  // namespace
}  // namespace keelhold
