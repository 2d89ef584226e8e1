#include "consensus/view_change.hpp"
#include "protocol/limits.hpp"
#include "scenario/prompt_word.hpp"
#include "scenario/scenario.hpp"
#include "sim/mutation.hpp"

namespace keelhold::sim {
namespace {

using ViewChanges = Scenario;

template <class Vote>
bool is_of_view_zero(const PeerMessage& message) {
  const Vote* vote = as<Vote>(message);
  return vote != nullptr && vote->ballot.view == View{};
}

// For drop(): only seat 1 hears what seat 0 proposes, and nobody hears that it has prepared.
bool keeps_the_proposal_to_seat_one(Seat from, Seat to, const PeerMessage& message) {
  return from == 0 ? to != 1 && is<Proposal>(message) : is<Prepare>(message);
}

// Another block for the same place, and just as valid.
PeerMessage rival_of(Proposal proposal, const Cluster& cluster, const Identity& leader) {
  ++proposal.block.deputy;
  PeerMessage message = OrderingMessage(std::move(proposal));
  sign_again(message, cluster, leader);
  return message;
}

// For after the wait for an alarm, when the first block's date is too old for anybody to prepare it.
PeerMessage later_rival_of(Proposal proposal, const Stage& stage, const Identity& leader) {
  proposal.block.time = stage.now();
  return rival_of(std::move(proposal), stage.cluster(), leader);
}

TEST_F(ViewChanges, ASilentLeaderIsReplaced) {
  begin();
  silence(0);
  EXPECT_TRUE(settles());
  EXPECT_EQ(report(2).leader, 1);
}

TEST_F(ViewChanges, SoIsTheNextOne) {
  begin(7);
  silence(0);
  silence(1);
  EXPECT_TRUE(settles());
  EXPECT_EQ(report(3).leader, 2);
}

TEST_F(ViewChanges, ASeatThatHasLongBeenSilentIsNotWaitedFor) {
  begin(7);
  silence(1);
  stage().run_for(1s);
  silence(0);
  pay();
  ASSERT_TRUE(stage().run_until([&] { return report(3).view >= View{1}; }, 1s));
  stage().run_for(10ms);  // less than the shortest bound
  EXPECT_EQ(report(3).view, View{2});
  EXPECT_TRUE(settles());
}

TEST_F(ViewChanges, OneReplicaAloneCannotDeposeTheLeader) {
  begin();
  drop([](Seat from, Seat to, const PeerMessage& message) {
    return from == 0 && to == 3 && is<Proposal>(message);
  });
  pay();
  stage().run_for(3s);
  EXPECT_TRUE(settles());
  EXPECT_EQ(report(1).view, View{});
}

// Seat 0 leads, and holds back each proposal, counting from the first summary since the one before.
class LateLeaders : public Scenario {
 protected:
  void run_with_delay_while(Duration beyond_bound, const std::function<bool()>& is_late) {
    begin();
    stage().run_for(1s);  // for the bound to settle
    Process& leader = take_over(0);
    Time owed_since = never;
    std::map<Height, Time> due;
    leader.hooks.from_peer = [&](PeerId /*from*/, PeerMessage& message) {
      if (is<SharedSummary>(message)) owed_since = std::min(owed_since, stage().now());
      return !is<Reminder>(message);
    };
    leader.hooks.send_to_peer = [&](PeerId peer, const PeerMessage& message) {
      const auto* proposal = as<Proposal>(message);
      if (proposal == nullptr) return leader.node().send_to(peer, message);
      const auto [entry, is_new] = due.try_emplace(proposal->block.height, stage().now());
      const Time since = is_new ? std::min(std::exchange(owed_since, never), stage().now()) : never;
      if (is_new && is_late()) entry->second = since + report(1).leader_bound + beyond_bound;
      leader.runtime().post(std::max(entry->second - stage().now(), Duration{}),
                            [&leader, peer, message] { leader.node().send_to(peer, message); });
    };
    for (Seat round = 0; round < 400; ++round) {
      for (Seat door = 1; door < 4; ++door) {
        submit(door, TestCluster::gateway_key(1),
               stage().keys.read_request(1, {ReadBalance{u64{4} * round + door}}));
      }
      stage().run_for(4ms);
    }
    leader.hooks = {};
  }
};

TEST_F(LateLeaders, OneThatIsAlwaysJustBeyondTheBoundIsReplaced) {
  run_with_delay_while(2ms, [] { return true; });
  EXPECT_EQ(report(1).view, View{1});
  EXPECT_TRUE(settles());
}

TEST_F(LateLeaders, OneThatKeepsWithinTheBoundStaysAndTheBoundIsAFewMilliseconds) {
  run_with_delay_while(-500us, [] { return true; });
  EXPECT_EQ(report(1).view, View{});
  EXPECT_LT(report(1).leader_bound, 8ms);
  EXPECT_TRUE(settles());
}

TEST_F(LateLeaders, OneThatIsLateNowAndThenStays) {
  run_with_delay_while(20ms, [&] { return stage().now().time_since_epoch() / 4ms % 200 == 0; });
  EXPECT_EQ(report(1).view, View{});
  EXPECT_TRUE(settles());
}

// Seat 3's complaint alone is not enough, and the leader could then hold up every block with its own vote.
TEST_F(ViewChanges, AReplicaThatIsSentNoProposalAndNoNewViewStillVotes) {
  begin();
  drop([](Seat from, Seat to, const PeerMessage& message) {
    if (from == 0) return is<Proposal>(message);
    return from == 1 &&
           (is<Commit>(message) || (to == 3 && std::holds_alternative<OrderingMessage>(message)));
  });
  EXPECT_TRUE(settles());
  EXPECT_EQ(report(1).view, View{1});
}

TEST_F(ViewChanges, SlowDisksDeposeNobody) {
  begin();
  stage().run_for(1s);
  for (int round = 0; round < 20; ++round) {
    for (Seat seat = 0; seat < 4; ++seat) replica(seat).runtime().stall_log(40ms);
    for (int count = 0; count < 20; ++count, stage().run_for(5ms)) pay();
  }
  EXPECT_EQ(report(1).view, View{});
  EXPECT_TRUE(settles());
}

// Nobody is faulty.
class HonestLeaders : public Scenario {
 protected:
  void read_through_each_door_in_turn(u64 reads, Duration gap) {
    for (u64 read = 0; read < reads; ++read) {
      submit(read % 4, TestCluster::gateway_key(1), stage().keys.read_request(1, {ReadBalance{read}}));
      stage().run_for(gap);
    }
  }
};

TEST_F(HonestLeaders, OneThatDecidesBeforeItsJudgesLookStays) {
  begin();
  stage().network.weather = {.shortest_delay = 20us, .longest_delay = 50us};
  for (Seat seat = 0; seat < 4; ++seat) replica(seat).runtime().options().longest_job = 100us;
  read_through_each_door_in_turn(500, 31ms);
  EXPECT_EQ(report(1).view, View{});
}

TEST_F(HonestLeaders, OneStaysThoughEveryDiskIsSlow) {
  begin();
  for (Seat seat = 0; seat < 4; ++seat) replica(seat).runtime().options().log_sync = 15ms;
  read_through_each_door_in_turn(500, 4ms);  // while the change is being measured
  const View settled = report(1).view;
  read_through_each_door_in_turn(1000, 4ms);
  EXPECT_EQ(report(1).view, settled);
}

// A complaint stands until the view or the epoch ends, so the two need not be behind at the same time.
TEST_F(HonestLeaders, OneStaysThoughItsFollowersFallBehindInTurn) {
  begin();
  stage().run_for(1s);  // for the bound to settle
  for (const Seat laggard : {2, 3}) {
    // It misses the proposals beyond its window, and stays behind for a second.
    FakeRuntime& slow = replica(laggard).runtime();
    const fakes::RuntimeOptions usual = slow.options();
    slow.stall_execution(250ms);
    slow.options().shortest_job = slow.options().longest_job = 5ms;
    for (u64 read = 0; read < 500; ++read, stage().run_for(4ms)) {
      // Enough for a block to be executed in a job.
      const std::vector<LedgerRead> reads(8, ReadBalance{1000 * u64{laggard} + read});
      submit(1, TestCluster::gateway_key(1), stage().keys.read_request(1, reads));
      if (read == 250) slow.options() = usual;
      if (read == 60) {
        ASSERT_GT(report(1).executed, report(laggard).executed + 4 * limits::pipeline_depth);
      }
    }
  }
  EXPECT_EQ(report(1).view, View{});
  EXPECT_TRUE(settles());
}

// As when two processes have dialled each other at once.
TEST_F(HonestLeaders, OneStaysWhenANewLinkClosesButNotWhenAnOldOneDoes) {
  begin();
  const auto close_all_links = [&](Duration then) {
    stage().network.reset_links([](const FakeNode& /*one*/, const FakeNode& /*other*/) { return true; });
    stage().run_for(then);
  };
  close_all_links(200ms);
  const View view = report(1).view;
  EXPECT_GT(view, View{});
  close_all_links(1s);
  EXPECT_EQ(report(1).view, view);
}

TEST_F(HonestLeaders, OneMakesHalfAsManyBlocksWhileSyncsAreSlow) {
  begin();
  const auto blocks_a_second = [&](Duration sync, Duration settling) {
    for (Seat seat = 0; seat < 4; ++seat) replica(seat).runtime().options().log_sync = sync;
    read_through_each_door_in_turn(settling / 20ms, 20ms);
    read_through_each_door_in_turn(400, 250us);  // until the lanes are steady
    const Height before = report(1).executed;
    read_through_each_door_in_turn(1000, 250us);
    return 4 * static_cast<double>(report(1).executed.value - before.value);
  };
  EXPECT_NEAR(blocks_a_second(2ms, 2s), 250, 25);
  EXPECT_NEAR(blocks_a_second(0ms, 14s), 500, 50);
  EXPECT_EQ(report(1).view, View{});
}

TEST_F(ViewChanges, ABlockLockedAtOneReplicaSurvives) {
  begin();
  drop(
      [](Seat, Seat to, const PeerMessage& message) { return to != 2 && is_of_view_zero<Prepare>(message); });
  pay();
  const Block block = next_from<Proposal>(0).value().block;
  ASSERT_TRUE(next_from<Commit>(2));
  silence(0);
  EXPECT_TRUE(settles());
  EXPECT_GT(report(2).view, View{});
  EXPECT_TRUE(was_executed(block));
}

TEST_F(ViewChanges, ABlockExecutedAtOneReplicaSurvivesWithoutIt) {
  begin();
  drop([](Seat, Seat to, const PeerMessage& message) { return to != 3 && is_of_view_zero<Commit>(message); });
  pay();
  const Block block = next_from<Proposal>(0).value().block;
  ASSERT_TRUE(eventually([&] { return report(3).executed == block.height; }));
  ASSERT_LT(report(1).executed, block.height);
  silence(3);
  EXPECT_TRUE(settles());
  EXPECT_GT(report(1).view, View{});
  EXPECT_TRUE(was_executed(block));
}

TEST_F(ViewChanges, OfTwoLocksForOnePlaceTheLaterSurvives) {
  begin();
  drop(
      [](Seat, Seat to, const PeerMessage& message) { return to != 3 && is_of_view_zero<Prepare>(message); });
  pay();
  ASSERT_TRUE(next_from<Commit>(3));
  drop([](Seat from, Seat to, const PeerMessage&) { return from == 3 || to == 3; });
  drop([](Seat, Seat to, const PeerMessage& message) { return to != 0 && is<Commit>(message); });
  const Block later = next_from<Proposal>(1).value().block;
  ASSERT_TRUE(eventually([&] { return was_executed(later); }));

  // Seat 3 comes back with its old lock, and never hears of view 1.
  heal();
  silence(0);
  drop([](Seat from, Seat to, const PeerMessage& message) {
    const auto* prepare = as<Prepare>(message);
    return to == 3 &&
           ((from == 1 && is<NewView>(message)) || (prepare != nullptr && prepare->ballot.view == View{1}));
  });
  EXPECT_TRUE(settles());
  EXPECT_GT(report(3).view, View{1});
}

TEST_F(ViewChanges, ALeaderThatEquivocatesIsProvedFaultyAndRebuilt) {
  begin();
  Process& leader = take_over(0);
  leader.hooks.send_to_peer = [&](PeerId peer, const PeerMessage& message) {
    const Proposal* proposal = as<Proposal>(message);
    const FakeNode* to = leader.node().peer(peer);
    const bool deceives = proposal != nullptr && to != nullptr && to->lease().terms.seat == 3;
    leader.node().send_to(peer,
                          deceives ? rival_of(*proposal, stage().cluster(), leader.identity()) : message);
  };
  EXPECT_TRUE(settles());
  EXPECT_TRUE(eventually([&] { return seated(0) == Incarnation{2}; }));
  EXPECT_EQ(report(1).evidence.size(), 1U);
}

// With the lowest height proposed last, a whole pipeline is decided at once. To a follower that looks as if
// the leader were waiting for execution.
TEST_F(ViewChanges, ALeaderThatFillsThePipelineBackwardsWithNothingIsReplaced) {
  begin();
  pay();
  const Proposal stale = next_from<Proposal>(0).value();
  ASSERT_TRUE(eventually([&] { return member().is_answered(never); }));
  Process& leader = take_over(0);
  leader.hooks.send_to_peer = [](PeerId, const PeerMessage&) {};
  const auto propose = [&](Height height) {
    Proposal proposal = stale;
    proposal.block.height = height;
    PeerMessage message = OrderingMessage(std::move(proposal));
    sign_again(message, stage().cluster(), leader.identity());
    leader.node().send(leader.node().peers(), message);
  };
  const auto executed = [&] {
    return std::min({report(1).executed, report(2).executed, report(3).executed});
  };
  const auto fill_backwards = [&] {
    const Height last = executed();
    for (u64 ahead = 2; ahead <= limits::pipeline_depth; ++ahead) propose(last + ahead);
    stage().run_for(3ms);
    propose(last + 1);
    return eventually([&] { return executed() >= last + limits::pipeline_depth; }, 100ms);
  };
  stage().run_for(10ms);
  ASSERT_TRUE(fill_backwards());

  pay();
  const Time deadline = stage().now() + 2s;
  while (stage().now() < deadline && !stage().failure() && !member().is_answered(never)) fill_backwards();
  EXPECT_TRUE(member().is_answered(never));
  EXPECT_GT(report(1).view, View{});
  EXPECT_TRUE(report(1).evidence.empty()) << "it must be replaced for its delay alone";
  EXPECT_TRUE(settles());
}

// The new leader must pass on the faulty seats' view changes, and every follower must check each lock in
// them.
TEST_F(ViewChanges, ALeaderIsNotMutedForTheLocksThatOthersPutInItsNewView) {
  constexpr Seat seats = limits::seats;
  begin(seats);
  const Cluster& cluster = stage().cluster();
  // Stands for a real lock, so old that no replica remembers having checked it.
  auto old_lock = [&, time = Time{}]() mutable {
    Lock lock{View{}, Block{.epoch = report(1).epoch, .time = time += 1us}};
    const Digest subject = digest_of(ballot_of(lock.view, lock.block));
    for (Seat seat = 0; seat < cluster.quorum(); ++seat)
      lock.prepares.push_back(replica(seat).identity().endorse(cluster, subject));
    return lock;
  };
  drop([](Seat, Seat, const PeerMessage& message) { return is_of_view_zero<Commit>(message); });
  drop([&](Seat from, Seat, const PeerMessage& message) {
    return from >= cluster.quorum() && is<SignedViewChange>(message);
  });
  // They vote no more, so the block that is carried over needs the new leader's own vote.
  for (Seat seat = 2; seat < 2 + cluster.f(); ++seat) {
    Process& faulty = take_over(seat);
    std::vector<Lock> locks(limits::pipeline_depth);
    std::ranges::generate(locks, std::ref(old_lock));
    faulty.hooks.send_to_peer = [&, locks](PeerId peer, PeerMessage message) {
      if (is<Prepare>(message) || is<Commit>(message)) return;
      if (const auto* real = as<SignedViewChange>(message)) {
        message = OrderingMessage(
            SignedViewChange{{real->change.epoch, real->change.view, locks}, real->endorsement});
        sign_again(message, cluster, faulty.identity());
      }
      faulty.node().send_to(peer, message);
    };
  }
  pay();
  const NewView stuffed = next_from<NewView>(1).value();
  ASSERT_EQ(stuffed.changes[2].change.locks.size(), limits::pipeline_depth);
  EXPECT_TRUE(settles());
  EXPECT_EQ(report(0).view, View{1});
}

TEST_F(ViewChanges, ALeaderThatCrashesBetweenVoteAndSendProposesNoRival) {
  begin();
  drop([](Seat, Seat, const PeerMessage& message) { return is<Proposal>(message); });
  pay();
  ASSERT_TRUE(next_from<Proposal>(0));
  restart({0, 1, 2, 3});
  heal();
  // A second block for that place would fail the simulator's watch.
  EXPECT_TRUE(settles());
}

TEST_F(ViewChanges, AReplicaThatCrashesBetweenVoteAndSendPreparesNoRival) {
  begin();
  drop(keeps_the_proposal_to_seat_one);
  pay();
  const Proposal first = next_from<Proposal>(0).value();
  ASSERT_TRUE(next_from<Prepare>(1));
  Process& leader = take_over(0);
  leader.hooks.send_to_peer = [](PeerId, const PeerMessage&) {};
  restart({1, 3});
  heal();
  drop([](Seat, Seat, const PeerMessage& message) { return is<Progress>(message); });
  ASSERT_TRUE(waits_for_the_word({1, 3}));
  ASSERT_TRUE(eventually([&] { return machines(1).is_voting() && machines(3).is_voting(); }));
  ASSERT_EQ(report(1).view, first.view);

  // Without batches, so that nothing but its reservation keeps a restarted replica from preparing it.
  Proposal empty = first;
  empty.block.tips.clear();
  leader.node().send(leader.node().peers(), later_rival_of(empty, stage(), leader.identity()));
  // Seat 2 never saw the first, and takes the rival. The watch sees to it that seat 1 does not.
  const Ballot taken = next_from<Prepare>(2).value().ballot;
  EXPECT_EQ(std::pair(taken.view, taken.height), std::pair(first.view, first.block.height));
  stage().run_for(100ms);
  heal();
  EXPECT_TRUE(settles());
}

// A proposal at the end of the pipeline renews the reservation, and the new one spans heights of the old.
TEST_F(ViewChanges, NorDoesOneThatHasCaughtUpSince) {
  begin();
  drop([](Seat, Seat, const PeerMessage& message) { return is<Progress>(message); });
  drop([](Seat, Seat to, const PeerMessage& message) {
    return to == 1 && (is<Commit>(message) || is<Attestation>(message) || is<Blocks>(message));
  });
  pay();
  const Height missed = next_from<Proposal>(0).value().block.height;
  ASSERT_TRUE(eventually([&] { return report(2).executed == missed && report(3).executed == missed; }));
  drop(keeps_the_proposal_to_seat_one);
  submit(2, TestCluster::gateway_key(1), stage().keys.read_request(1, {ReadBalance{1}}));
  const Proposal first = next_from<Proposal>(0).value();
  ASSERT_EQ(next_from<Prepare>(1).value().ballot.height, missed + 1);
  ASSERT_LT(report(1).executed, missed);
  Process& leader = take_over(0);
  leader.hooks.send_to_peer = [](PeerId, const PeerMessage&) {};
  restart({1, 3});
  heal();
  drop([](Seat, Seat, const PeerMessage& message) { return is<Progress>(message); });
  ASSERT_TRUE(waits_for_the_word({1, 3}));
  ASSERT_TRUE(eventually([&] { return machines(1).is_voting() && report(1).executed == missed; }));

  leader.node().send(leader.node().peers(), later_rival_of(first, stage(), leader.identity()));
  EXPECT_EQ(next_from<Prepare>(2).value().ballot.height, first.block.height);
  Proposal far = first;
  far.block.height = missed + limits::pipeline_depth;
  leader.node().send(leader.node().peers(), later_rival_of(far, stage(), leader.identity()));
  EXPECT_EQ(next_from<Prepare>(1).value().ballot.height, far.block.height);
  stage().run_for(100ms);
  heal();
  EXPECT_TRUE(settles());
}

// One log file holds the votes of several epochs. Those of an epoch that the replay does not reach must wait
// for it.
TEST_F(ViewChanges, AReplicaWhoseReplayStopsShortOfItsEpochPreparesNoRival) {
  begin();
  rebuild(3);
  ASSERT_TRUE(eventually([&] { return seated(3) == Incarnation{2} && machines(3).is_voting(); }));
  stage().run_for(100ms);
  drop(keeps_the_proposal_to_seat_one);
  pay();
  const Proposal first = next_from<Proposal>(0).value();
  ASSERT_TRUE(next_from<Prepare>(1));
  Process& leader = take_over(0);
  leader.hooks.send_to_peer = [](PeerId /*peer*/, const PeerMessage& /*message*/) {};
  drop([](Seat, Seat, const PeerMessage& message) { return is<Progress>(message); });
  MemoryFiles& disk = replica(1).disk();
  machines(1).cut_power();
  disk.fail_reads([](ByteView bytes) { return decode<SharedBatch>(bytes).has_value(); });
  machines(1).boot();
  ASSERT_TRUE(eventually([&] { return machines(1).incumbent()->process() != nullptr; }));
  disk.repair();
  ASSERT_TRUE(eventually([&] { return report(1).epoch == first.block.epoch; }));
  ASSERT_EQ(give_the_word_at_once(world()), std::set<Seat>{1});
  stage().run_for(200ms);

  leader.node().send(leader.node().peers(), later_rival_of(first, stage(), leader.identity()));
  stage().on_send = [&](const FakeNode& from, const PeerMessage& message) {
    const Prepare* vote = as<Prepare>(message);
    if (vote == nullptr || from.lease().terms.seat != 1) return;
    EXPECT_FALSE(vote->ballot.view == first.view && vote->ballot.height == first.block.height);
  };
  stage().run_for(100ms);
  stage().on_send = nullptr;
  EXPECT_EQ(report(1).phase, ReplicaPhase::voting);
}

}  // namespace
}  // namespace keelhold::sim
