// Replicas' disks come back old, by any amount, and their witnesses give the votes back. The simulator's
// watch fails a test in which any replica forgets a lock, or votes against itself.

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

class Witnessed : public Scenario {
 protected:
  void cut_all_power() {
    for (Seat seat = 0; seat < 4; ++seat) machines(seat).cut_power();
  }

  bool is_answered_within(Duration limit) {
    return eventually([&] { return member().is_answered(never); }, limit);
  }

  bool has_alarm(Seat seat, std::string_view name) {
    return std::ranges::count(machines(seat).warden()->status().alarms, name, &Alarm::name) > 0;
  }

  MemoryFiles& disk(Seat seat) { return machines(seat).incumbent()->disk().files; }
  std::vector<Host*> witnesses(Seat seat) { return machines(seat).witnesses(); }

  // Its replica's pieces get no further, until the cut is removed.
  u64 cut_off_witnesses(Seat seat, std::size_t but = 0) {
    std::set<Site> lost;
    for (const Host* host : witnesses(seat)) lost.insert(host->site());
    for (std::size_t spared = 0; spared < but; ++spared) lost.erase(lost.begin());
    return stage().add_cut([lost, own = machines(seat).incumbent()->host->site()](Site from, Site to) {
      return from == own && lost.contains(to);
    });
  }

  template <class Kind>
  int count_from(Seat seat, Duration duration) {
    int sent = 0;
    stage().on_send = [&](const FakeNode& from, const PeerMessage& message) {
      if (is<Kind>(message) && from.lease().terms.seat == seat) ++sent;
    };
    stage().run_for(duration);
    stage().on_send = nullptr;
    return sent;
  }

  void isolate_seat_three() {
    ASSERT_TRUE(settles());
    stage().run_for(2s);
    drop([](Seat from, Seat to, const PeerMessage& /*message*/) { return from == 3 || to == 3; });
  }

  // Seat 2 alone has the transfer's block. Nothing is answered until it is back, and then all goes on
  // unaided.
  void expect_to_wait_for_seat_two() {
    member().read(0);
    EXPECT_FALSE(is_answered_within(30s));
    machines(2).boot();
    EXPECT_TRUE(settles());
  }

  // W94. Seats 0 to 2 confirm a transfer that seat 3 misses, while the wardens hear nothing of seats 0 and 1.
  // The power fails, and the disks of those two come back from before the transfer.
  void roll_back_two_disks(u64 further_blocks, Duration until_the_cut) {
    ASSERT_NO_FATAL_FAILURE(isolate_seat_three());
    std::array<MemoryFiles, 2> old;
    for (const Seat seat : {0, 1}) {
      old.at(seat).copy_from(disk(seat));
      stage().add_cut([seat, host = machines(seat).incumbent()->host->site()](Site from, Site to) {
        return from == host && to == warden_site(seat);
      });
    }
    pay();
    ASSERT_TRUE(stage().scheduler.run_until([&] { return member().is_answered(never); }, 2500ms));
    order_blocks_through(report(1).executed + further_blocks);
    stage().run_for(until_the_cut);
    cut_all_power();
    heal();
    stage().remove_cuts();
    for (const Seat seat : {0, 1}) disk(seat).copy_from(old.at(seat));
    for (const Seat seat : {0, 1, 3}) machines(seat).boot();
    expect_to_wait_for_seat_two();
  }

  void rebuild_fully(Seat seat) {
    const Incarnation before = seated(seat);
    rebuild(seat);
    ASSERT_TRUE(eventually([&] { return seated(seat) > before && machines(seat).is_voting(); }));
    stage().run_for(3s);
  }
};

TEST_F(Witnessed, TwoDisksThatLackTheLastMoment) {
  begin();
  roll_back_two_disks(0, 0s);
}

TEST_F(Witnessed, TwoDisksBehindSilentAgents) {
  begin();
  roll_back_two_disks(0, 1500ms);
}

TEST_F(Witnessed, TwoDisksThatLackMoreThanThePipeline) {
  begin();
  roll_back_two_disks(20, 100ms);
}

TEST_F(Witnessed, TwoDisksOfSuccessors) {
  begin();
  for (const Seat seat : {0, 1}) ASSERT_NO_FATAL_FAILURE(rebuild_fully(seat));
  roll_back_two_disks(0, 0s);
}

// Seats 0 and 1 are restored from a backup, but for one witness each. That boots after their replicas have
// read the other three, and have begun to vote.
TEST_F(Witnessed, ACopyThatComesLateStopsAResumedReplica) {
  begin();
  ASSERT_NO_FATAL_FAILURE(isolate_seat_three());
  std::map<MemoryFiles*, MemoryFiles> backup;
  for (const Seat seat : {0, 1}) {
    backup[&disk(seat)].copy_from(disk(seat));
    for (Host* host : witnesses(seat)) {
      if (host != witnesses(seat).back()) backup[&host->witness().files].copy_from(host->witness().files);
    }
  }
  pay();
  ASSERT_TRUE(is_answered_within(3s));
  stage().run_for(1s);
  cut_all_power();
  heal();
  for (auto& [files, old] : backup) files->copy_from(old);
  for (const Seat seat : {0, 1}) machines(seat).boot_all_but(*witnesses(seat).back());
  machines(3).boot_all_but(*machines(3).incumbent()->host);
  // The operators are mistaken.
  ASSERT_TRUE(waits_for_the_word({0, 1}));
  ASSERT_TRUE(eventually([&] { return machines(0).is_voting() && machines(1).is_voting(); }));
  for (const Seat seat : {0, 1}) machines(seat).boot();
  stage().run_for(3s);
  machines(3).boot();
  expect_to_wait_for_seat_two();
}

// The warden has forgotten that it ever granted a lease, and the disk is as `join` wrote it.
TEST_F(Witnessed, AFirstIncarnationReadsItsWitnessesAtASecondFirstStart) {
  begin();
  ASSERT_NO_FATAL_FAILURE(isolate_seat_three());
  pay();
  ASSERT_TRUE(is_answered_within(3s));
  const Grant grant = replica(1).grant();
  ASSERT_TRUE(grant.first_start);
  Host& host = *machines(1).incumbent()->host;
  machines(1).stop_warden();
  host.stop();
  drop([](Seat /*from*/, Seat to, const PeerMessage& /*message*/) { return to == 1; });
  MemoryFiles unused;
  format_first_disk(stage(), 1, unused);
  const SigningKey key = test_key("a second first process");
  Grant again = grant;
  again.lease.terms.key = key.public_key();
  again.lease = grant_lease(stage().cluster(), TestCluster::warden_key(1), again.lease.terms);
  // Two witnesses are as if they had never been reached, and the two that have the votes are slow to show
  // them.
  for (const std::size_t index : {2, 3}) {
    witnesses(1)[index]->crash_witness();
    ASSERT_TRUE(format_founding_copy(stage().cluster(), 1, witnesses(1)[index]->witness().files));
  }
  for (const std::size_t index : {0, 1}) witnesses(1)[index]->witness().runtime()->pause_for(1s);
  Process second(stage(), key, again, unused,
                 {.site = host.site(), .witnesses = [&](const WitnessContact& one) {
                    return FakeWitnessLinks::Route{&host.find_witness(one.address)->witness()};
                  }});
  EXPECT_FALSE(eventually([&] { return second.is_voting(); }, 8s));
  EXPECT_TRUE(second.replica()->report().disk.missing_block);
}

// No disk has the batch. The cluster answers nothing until one true disk is back, and says why.
TEST_F(Witnessed, AllFourDisksAreOld) {
  begin();
  ASSERT_TRUE(settles());
  stage().run_for(2s);
  std::array<MemoryFiles, 4> old;
  for (Seat seat = 0; seat < 4; ++seat) old.at(seat).copy_from(disk(seat));
  pay();
  ASSERT_TRUE(is_answered_within(1s));
  cut_all_power();
  MemoryFiles real;
  real.copy_from(disk(2));
  for (Seat seat = 0; seat < 4; ++seat) {
    disk(seat).copy_from(old.at(seat));
    machines(seat).boot();
  }
  member().read(0);
  EXPECT_FALSE(is_answered_within(20s));
  for (Seat seat = 0; seat < 4; ++seat) EXPECT_TRUE(has_alarm(seat, "batches_lost")) << seat;
  machines(2).cut_power();
  disk(2).copy_from(real);
  machines(2).boot();
  EXPECT_TRUE(settles());
  for (Seat seat = 0; seat < 4; ++seat) EXPECT_FALSE(has_alarm(seat, "batches_lost")) << seat;
}

// Whether a handover is under way, and which 10 ms of it. Under the sanitizers all at once took 11 minutes.
class WitnessedMoments : public Witnessed, public testing::WithParamInterface<std::tuple<bool, int>> {};

INSTANTIATE_TEST_SUITE_P(Quarters, WitnessedMoments, testing::Combine(testing::Bool(), testing::Range(0, 4)));

// The witnesses are quicker than the replicas' own disks, so they run ahead. One seat never comes back, nor
// does one witness of each other seat.
TEST_P(WitnessedMoments, ThreeSeatsResumeAfterAPowerCutAtAnyMomentOfATransferOrHandover) {
  const auto [in_handover, quarter] = GetParam();
  for (Duration after = quarter * 10ms; after < (quarter + 1) * 10ms; after += 400us) {
    SCOPED_TRACE(fmt::format("{} after {:.4f} s", in_handover ? "handover" : "transfer", in_seconds(after)));
    begin();
    ASSERT_TRUE(settles());
    for (Seat seat = 0; seat < 4; ++seat) replica(seat).runtime().options().log_sync = 4ms;
    if (in_handover) {
      rebuild(3);
      ASSERT_TRUE(eventually([&] { return report(0).epoch > Epoch{}; }));
    }
    for (Duration waited{}; waited < after; waited += 400us) {
      pay();
      stage().run_for(400us);
    }
    cut_all_power();
    for (Seat seat = 0; seat < 3; ++seat) machines(seat).boot_all_but(*witnesses(seat)[seat]);
    pay();
    ASSERT_TRUE(waits_for_the_word({0, 1, 2}));
    ASSERT_TRUE(is_answered_within(60s)) << world().describe_seats() << stage().failure().value_or("");
    ASSERT_EQ(stage().failure(), std::nullopt);
  }
}

TEST_F(Witnessed, NoCommitLeavesBeforeTwoWitnessesHaveItsLock) {
  begin();
  ASSERT_TRUE(settles());
  stage().run_for(1s);
  const Height before = report(1).executed;
  cut_off_witnesses(1, 1);
  stage().on_send = [&](const FakeNode& from, const PeerMessage& message) {
    if (const auto* vote = as<Commit>(message); vote != nullptr && from.lease().terms.seat == 1) {
      EXPECT_LE(vote->ballot.height, before);
    }
  };
  pay();
  stage().run_for(1s);
  stage().on_send = nullptr;
  EXPECT_GT(report(1).executed, before);
}

// The reservation that the witnesses have covers one pipeline at most.
TEST_F(Witnessed, NoPrepareLeavesBeyondTheReservationThatTheyHave) {
  begin();
  ASSERT_TRUE(settles());
  cut_off_witnesses(1, 1);
  const Height before = report(1).executed;
  Height prepared;
  stage().on_send = [&](const FakeNode& from, const PeerMessage& message) {
    if (const auto* vote = as<Prepare>(message); vote != nullptr && from.lease().terms.seat == 1)
      prepared = std::max(prepared, vote->ballot.height);
  };
  order_blocks_through(before + 3 * limits::pipeline_depth);
  stage().on_send = nullptr;
  EXPECT_GT(prepared, before);
  EXPECT_LE(prepared, before + limits::pipeline_depth);
}

TEST_F(Witnessed, NoViewChangeLeavesBeforeTwoWitnessesHaveItsView) {
  begin();
  ASSERT_TRUE(settles());
  const u64 cut = cut_off_witnesses(2, 1);
  machines(0).cut_power();
  pay();
  EXPECT_EQ(count_from<SignedViewChange>(2, 2s), 0);
  EXPECT_GT(report(2).view, View{});
  stage().remove_cut(cut);
  EXPECT_TRUE(is_answered_within(10s));
}

TEST_F(Witnessed, EverySeatVotesWithoutTwoOfItsFourWitnesses) {
  begin();
  for (Seat seat = 0; seat < 4; ++seat) {
    for (const std::size_t lost : {0, 1}) witnesses(seat)[lost]->cut_power();
  }
  pay();
  EXPECT_TRUE(is_answered_within(50ms));
}

TEST_F(Witnessed, SlowWitnessesDelayNoTransferForLong) {
  begin();
  for (Seat seat = 0; seat < 4; ++seat) {
    witnesses(seat)[0]->witness().runtime()->options().log_sync = 500ms;
    witnesses(seat)[1]->witness().runtime()->pause();
  }
  for (int transfer = 0; transfer < 100; ++transfer) {
    pay();
    ASSERT_TRUE(is_answered_within(20ms)) << transfer;
    stage().run_for(70ms);
  }
  for (Seat seat = 0; seat < 4; ++seat) EXPECT_EQ(seated(seat), first_incarnation);
}

TEST_F(Witnessed, ASeatWhoseReplicaReachesOnlyOneWitnessIsRebuilt) {
  begin();
  cut_off_witnesses(1, 1);
  EXPECT_TRUE(settles());
  EXPECT_TRUE(eventually([&] { return seated(1) > first_incarnation && machines(1).is_voting(); }));
}

TEST_F(Witnessed, AWitnessThatHasLostItsCopyProvesNothing) {
  begin();
  ASSERT_TRUE(settles());
  cut_all_power();
  const std::vector<Host*> hosts = witnesses(1);
  hosts[0]->witness().files.wipe();
  machines(1).boot_all_but(*hosts[1]);
  for (const Seat seat : {0, 2}) machines(seat).boot();
  pay();
  EXPECT_FALSE(is_answered_within(10s));
  hosts[1]->boot();
  ASSERT_TRUE(waits_for_the_word({0, 1, 2}));
  EXPECT_TRUE(is_answered_within(30s));
  EXPECT_FALSE(hosts[0]->witness().files.names().empty());
}

TEST_F(Witnessed, TheWardenChoosesOtherHostsWhoseWitnessesServe) {
  begin();
  const auto& hosts = machines(1).hosts();
  hosts[5]->cut_power();
  hosts[4]->witness().stop();
  stage().run_for(5s);
  EXPECT_TRUE(has_alarm(1, "witness_down"));
  ASSERT_NO_FATAL_FAILURE(rebuild_fully(1));
  ASSERT_EQ(machines(1).incumbent()->host, hosts[1].get());
  EXPECT_EQ(witnesses(1), (std::vector{hosts[0].get(), hosts[2].get(), hosts[3].get()}));
}

// As when a firewall lacks the witnesses' port.
TEST_F(Witnessed, AWitnessThatRunsOutOfItsReplicasReachRaisesAnAlarm) {
  begin();
  const u64 cut = cut_off_witnesses(1, 3);
  ASSERT_TRUE(settles());
  EXPECT_TRUE(eventually([&] { return has_alarm(1, "witness_down"); }, 10s));
  stage().remove_cut(cut);
  EXPECT_TRUE(eventually([&] { return !has_alarm(1, "witness_down"); }, 10s));
  EXPECT_EQ(seated(1), first_incarnation);
}

}  // namespace
}  // namespace keelhold::sim
