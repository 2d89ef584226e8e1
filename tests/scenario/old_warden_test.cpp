// A warden comes back without something that it had saved, or its bays with something that it had wiped.

#include "scenario/scenario.hpp"
#include "warden/state.hpp"

namespace keelhold::sim {
namespace {

class OldWardens : public Scenario {
 protected:
  void rebuild_fully(Seat seat) {
    const Incarnation before = seated(seat);
    rebuild(seat);
    ASSERT_TRUE(eventually([&] { return seated(seat) > before && machines(seat).is_voting(); }));
    stage().run_for(3s);
  }

  bool has_alarm(Seat seat, std::string_view name) {
    return std::ranges::count(machines(seat).warden()->status().alarms, name, &Alarm::name) > 0;
  }
};

// A seat's first warden that runs on, honestly, after it has been cut off. It can only answer warden 3.
class CutOffWarden : WardenLinks {
 public:
  CutOffWarden(Stage& stage, SeatMachines& machines)
      : stage_(stage),
        seat_(machines.seat()),
        runtime_(stage.scheduler, stage.runtime_options("the warden that is cut off", 0s)) {
    disk_.copy_from(machines.warden_disk());
    const WardenState state = load_state(machines.settings(), disk_).value();
    warden_ = Warden::open(stage.cluster(), machines.settings(), key_, runtime_, disk_, *this).value();
    // The last that it heard from its agents.
    const WardenRecord record{state.term, state.generation, sha256({encode(state)}), state.wardens};
    for (HostId host = 0; host < state.hosts; ++host) warden_->on_agent_report(host, {}, {.record = record});
    runtime_.drive([this] { return warden_->poll(); });
  }

  void on_message(Seat from, const PublicKey& key, const ClockMessage& message) {
    runtime_.post(1ms, [=, this] { warden_->on_warden_message(from, key, message); });
  }

  int answers = 0;

 private:
  void send_to_agent(HostId /*host*/, const ToAgent& /*message*/) override {}
  void send_to_door(const Address& /*door*/, const ToDoor& /*message*/) override {}
  void send_to_warden(Seat to, const ClockMessage& message) override {
    if (to != 3 || !std::holds_alternative<ClockReading>(message)) return;
    ++answers;
    stage_.wardens.at(to)(seat_, key_.public_key(), message);
  }

  Stage& stage_;
  Seat seat_;
  SigningKey key_ = TestCluster::warden_key(seat_);
  MemoryFiles disk_;
  FakeRuntime runtime_;
  std::unique_ptr<Warden> warden_;
};

// Seat 0's warden is replaced while warden 3 is down, and the seat is whole again. Then the thief of its
// first key agrees with the clock of whoever asks, and seats 0 and 2 are away.
class ForgottenNews : public OldWardens {
 protected:
  void make_seat_zero_whole() {
    begin(4, 60s);
    stage().run_for(20s);
    machines(3).stop_warden();
    state_without_news.copy_from(machines(1).warden_disk());
    machines(0).replace_warden(TestCluster::later_warden_key(0, 1), stage().keys.replace_warden(0));
    leave_seat_zero_to_the_thief();
  }

  void leave_seat_zero_to_the_thief() {
    ASSERT_TRUE(eventually([&] { return machines(0).warden()->window_of_vulnerability().length.has_value(); },
                           3 * lease()));
    for (const Seat seat : {0, 1, 2}) machines(seat).cut_power();
    stage().wardens[0] = [this](Seat from, const PublicKey& /*key*/, const ClockMessage& message) {
      if (const auto* query = std::get_if<ClockQuery>(&message))
        stage().wardens[from](0, TestCluster::warden_key(0).public_key(),
                              ClockReading{query->nonce, stage().now()});
    };
    for (const Seat seat : {1, 3}) {
      machines(seat).on_lease = [this, seat](const Lease& lease) {
        EXPECT_EQ(warden_of(stage().cluster(), lease.terms.wardens.list, 0).term, 1)
            << "seat " << seat << " has signed a lease without the news";
      };
    }
  }

  MemoryFiles state_without_news;
};

TEST_F(ForgottenNews, AnOldStateSignsNothingAndConfirmsNobody) {
  ASSERT_NO_FATAL_FAILURE(make_seat_zero_whole());
  machines(1).warden_disk().copy_from(state_without_news);
  machines(1).boot_warden();
  machines(3).boot();
  stage().run_for(10s);
  EXPECT_TRUE(has_alarm(1, "state_unwitnessed"));
  EXPECT_TRUE(has_alarm(3, "clock_unconfirmed"));
  machines(1).boot();
  stage().run_for(10s);
  EXPECT_EQ(warden_of(stage().cluster(), machines(1).warden()->wardens().list, 0).term, 1);
  EXPECT_FALSE(has_alarm(1, "state_unwitnessed"));
}

TEST_F(ForgottenNews, NorDoesASuccessorWhoseMotionWasWrittenBeforeTheNews) {
  ASSERT_NO_FATAL_FAILURE(make_seat_zero_whole());
  machines(1).replace_warden(TestCluster::later_warden_key(1, 1), stage().keys.replace_warden(1));
  for (const Seat seat : {1, 3}) machines(seat).boot();
  stage().run_for(10s);
  EXPECT_TRUE(has_alarm(1, "warden_lists_differ"));
  EXPECT_TRUE(has_alarm(3, "clock_unconfirmed"));
}

TEST_F(ForgottenNews, NorDoesAWardenThatHeardOfAnotherReplacementFirst) {
  ASSERT_NO_FATAL_FAILURE(make_seat_zero_whole());
  machines(3).boot();
  machines(3).warden()->learn(stage().keys.replace_warden(2));
  stage().run_for(1s);
  for (const Seat seat : {0, 1}) machines(seat).boot();
  stage().wardens[0] = [this](Seat from, const PublicKey& key, const ClockMessage& message) {
    machines(0).warden()->on_warden_message(from, key, message);
  };
  stage().run_for(10s);
  EXPECT_TRUE(has_alarm(3, "warden_lists_differ"));
  EXPECT_TRUE(has_alarm(3, "clock_unconfirmed"));
}

// Only one key is ever stolen. Seat 1's warden was replaced because nobody could reach it.
TEST_F(ForgottenNews, AReplacedWardenThatRunsOnConfirmsNobody) {
  begin(4, 60s);
  stage().run_for(20s);
  machines(3).stop_warden();
  CutOffWarden cut_off(stage(), machines(1));
  const SignedWardenList first = stage().keys.replace_warden(1);
  machines(1).replace_warden(TestCluster::later_warden_key(1, 1), first);
  ASSERT_TRUE(eventually([&] { return term_of(seated(1)) == 1 && machines(1).is_voting(); }));
  machines(0).replace_warden(TestCluster::later_warden_key(0, 1), stage().keys.replace_warden(0, first.list));
  ASSERT_NO_FATAL_FAILURE(leave_seat_zero_to_the_thief());
  stage().wardens[1] = std::bind_front(&CutOffWarden::on_message, &cut_off);
  machines(3).boot();
  stage().run_for(10s);
  EXPECT_GT(cut_off.answers, 0);
  EXPECT_TRUE(has_alarm(3, "clock_unconfirmed"));
  machines(3).stop_warden();
}

// Seat 2's successor signs no lease, so only the other wardens can tell the replicas of it. Until they do,
// whoever knows both lists believes no header, and the operators cannot propose the motion that mends it.
TEST_F(OldWardens, ReplicasHearOfAReplacementThatNoLeaseCanCarry) {
  begin();
  drop([](Seat from, Seat, const PeerMessage& message) { return from != 2 && is<Attestation>(message); });
  machines(1).replace_warden(TestCluster::later_warden_key(1, 1), stage().keys.replace_warden(1));
  ASSERT_TRUE(eventually([&] { return term_of(seated(1)) == 1 && machines(1).is_voting(); }));
  stage().run_for(2s);
  heal();
  machines(2).replace_warden(TestCluster::later_warden_key(2, 1), stage().keys.replace_warden(2));
  stage().run_for(10s);
  EXPECT_TRUE(has_alarm(0, "warden_lists_differ"));
  EXPECT_FALSE(has_alarm(0, "cluster_silent"));
}

TEST_F(OldWardens, AreFoundOutWhileTheHostsThatHadLaterOrdersAreDown) {
  begin();
  stage().run_for(3s);
  MemoryFiles old;
  old.copy_from(machines(1).warden_disk());
  Host* first = machines(1).incumbent()->host;
  rebuild_fully(1);
  Host* second = machines(1).incumbent()->host;
  machines(1).stop_warden();
  const WardenState latest = load_state(machines(1).settings(), machines(1).warden_disk()).value();
  for (Host* host : {first, second}) host->cut_power();
  machines(1).warden_disk().copy_from(old);
  machines(1).on_lease = [latest](const Lease& lease) {
    EXPECT_GT(lease.terms.number, latest.last_serial) << name_of(lease) << " is leased on an old state";
    if (lease.terms.role == Role::replica) {
      EXPECT_GE(lease.terms.incarnation, latest.seated);
    }
  };
  machines(1).boot_warden();
  EXPECT_TRUE(eventually([&] { return seated(1) > latest.seated && machines(1).is_voting(); }));
}

TEST_F(OldWardens, AllCatchUpFromLostDisksAfterEveryLeaseHasEnded) {
  begin(4, 60s);
  pay();
  ASSERT_TRUE(settles());
  for (Seat seat = 0; seat < 4; ++seat) {
    machines(seat).cut_power();
    machines(seat).warden_disk().wipe();
  }
  stage().run_for(2 * lease());
  for (Seat seat = 0; seat < 4; ++seat) machines(seat).boot();
  pay();
  EXPECT_TRUE(eventually([&] { return member().is_answered(never); }));
  for (Seat seat = 0; seat < 4; ++seat)
    EXPECT_GT(machines(seat).warden()->status().resumes, 0U) << "it has caught up";
  EXPECT_TRUE(settles());
}

TEST_F(OldWardens, TwoServeOnOldDirectoriesAndThenOnTheTrueOnes) {
  begin();
  std::array<MemoryFiles, 2> old;
  std::array<MemoryFiles, 2> latest;
  for (const Seat seat : {0, 1}) old[seat].copy_from(machines(seat).warden_disk());
  stage().run_for(12s);
  ASSERT_TRUE(settles());
  for (Seat seat = 0; seat < 4; ++seat) machines(seat).cut_power();
  for (const Seat seat : {0, 1}) latest[seat].copy_from(machines(seat).warden_disk());
  for (auto* disks : {&old, &latest}) {
    for (Seat seat = 0; seat < 4; ++seat) machines(seat).cut_power();
    for (const Seat seat : {0, 1}) machines(seat).warden_disk().copy_from((*disks)[seat]);
    for (Seat seat = 0; seat < 4; ++seat) machines(seat).boot();
    ASSERT_TRUE(settles());
  }
}

TEST_F(OldWardens, BelieveNoIncarnationThatAnAgentHasMadeUp) {
  begin();
  Lease forged = replica(1).lease();
  forged.terms.incarnation = {1000};
  machines(1).warden()->on_agent_report(1, {},
                                        {.witness = {.owners = {{{forged.terms.incarnation}, {}, forged}}}});
  machines(1).warden()->poll();
  rebuild_fully(1);
  EXPECT_EQ(seated(1), Incarnation{2});
}

TEST_F(OldWardens, OneCatchesUpFromALostDiskAfterEveryLeaseHasEnded) {
  begin(4, 60s);
  ASSERT_TRUE(settles());
  for (Seat seat = 0; seat < 4; ++seat) machines(seat).cut_power();
  machines(1).warden_disk().wipe();
  stage().run_for(2 * lease());
  for (Seat seat = 0; seat < 4; ++seat) machines(seat).boot();
  pay();
  EXPECT_TRUE(eventually([&] { return seated(1) > Incarnation{1} && machines(1).is_voting(); }));
  EXPECT_TRUE(settles());
}

TEST_F(OldWardens, AllLoseTheirDisksWhileTheReplicasRunOn) {
  begin();
  ASSERT_TRUE(settles());
  for (Seat seat = 0; seat < 4; ++seat) {
    machines(seat).stop_warden();
    machines(seat).warden_disk().wipe();
    machines(seat).boot_warden();
  }
  stage().run_for(15s);
  for (Seat seat = 0; seat < 4; ++seat) machines(seat).cut_power();
  for (Seat seat = 0; seat < 4; ++seat) machines(seat).boot();
  pay();
  EXPECT_TRUE(settles());
}

TEST_F(OldWardens, OneThatHasNoStateYetBlamesNoReplica) {
  begin();
  ASSERT_TRUE(settles());
  machines(1).cut_power();
  machines(1).warden_disk().wipe();
  machines(1).boot_warden();
  stage().run_for(2s);
  EXPECT_FALSE(has_alarm(1, "replica_faulty"));
}

// Seat 1's successor has voted. Then its hosts and its warden's state go back to before its first lease, and
// only the witnesses remember it. No other seat is up to say so.
class ForgottenSuccessor : public OldWardens {
 protected:
  void roll_back(bool to_its_start) {
    begin();
    ASSERT_TRUE(settles());
    SeatMachines& seat = machines(1);
    Bytes old_state = *seat.warden_disk().peek("state");
    if (loses_copies_too) rebuild_fully(1);
    const Incarnation before = seated(1);
    rebuild(1);
    if (to_its_start) {
      const auto is_saved = [&] {
        return load_state(seat.settings(), seat.warden_disk()).value().replicas.size() > 1;
      };
      ASSERT_TRUE(stage().scheduler.run_until(is_saved, 10s));
      ASSERT_FALSE(load_state(seat.settings(), seat.warden_disk()).value().replicas.back().disk.leased);
      old_state = *seat.warden_disk().peek("state");
    }
    ASSERT_TRUE(eventually([&] { return seated(1) > before && seat.is_voting(); }));
    voter = seated(1);
    pay();
    ASSERT_TRUE(settles());
    stage().run_for(2s);
    const SeatMachines::Room room = *seat.incumbent();
    for (Seat one = 0; one < 4; ++one) machines(one).cut_power();
    real_disk.copy_from(room.disk().files);
    room.disk().files.wipe();
    room.disk().spoiled = true;
    its_room = room;
    for (const auto& host : seat.hosts()) {
      host->lose_record();
      if (loses_copies_too) host->witness().files.wipe();
    }
    seat.warden_disk().put("state", old_state);
    seat.boot();
    for (const Seat one : {0, 2}) machines(one).boot_all_but(*machines(one).incumbent()->host);
  }

  // The first that the warden saves, of the voter or a later incarnation.
  std::optional<Grant> next_grant() {
    std::optional<Grant> grant;
    const auto is_saved = [&] {
      const WardenState state = load_state(machines(1).settings(), machines(1).warden_disk()).value();
      for (const ReplicaDisk& replica : state.replicas) {
        if (!grant && replica.disk.incarnation >= voter) grant = replica.disk.grant;
      }
      return grant.has_value();
    };
    stage().scheduler.run_until(is_saved, 10s);
    return grant;
  }

  bool loses_copies_too = false;
  Incarnation voter;
  SeatMachines::Room its_room;
  MemoryFiles real_disk;
};

TEST_F(ForgottenSuccessor, IsNotMadeAgain) {
  ASSERT_NO_FATAL_FAILURE(roll_back(false));
  const auto grant = next_grant();
  ASSERT_TRUE(grant);
  EXPECT_FALSE(grant->lease.terms.incarnation == voter && grant->first_start);
}

TEST_F(ForgottenSuccessor, IsUnfitOnAnOldDiskAndVotesOnceTheRealOneIsBack) {
  ASSERT_NO_FATAL_FAILURE(roll_back(false));
  for (const Seat seat : {0, 2}) machines(seat).boot();
  pay();
  stage().run_for(10s);
  EXPECT_FALSE(member().is_answered(never));
  EXPECT_TRUE(has_alarm(1, "replica_faulty"));
  its_room.host->cut_power();
  its_room.disk().files.copy_from(real_disk);
  its_room.disk().spoiled = false;
  its_room.host->boot();
  ASSERT_TRUE(waits_for_the_word({0, 1, 2}));
  EXPECT_TRUE(eventually([&] { return member().is_answered(never); })) << world().describe_seats();
}

// The roster may have moved past it, and a disk that never filled the seat is then wiped with no heir.
TEST_F(ForgottenSuccessor, IsKeptLikeOneThatHasFilledTheSeat) {
  ASSERT_NO_FATAL_FAILURE(roll_back(false));
  ASSERT_TRUE(next_grant());
  const WardenState state = load_state(machines(1).settings(), machines(1).warden_disk()).value();
  ASSERT_LT(state.seated, voter);
  ASSERT_NE(state.replica(voter), nullptr);
  EXPECT_TRUE(state.replica(voter)->seated);
}

TEST_F(ForgottenSuccessor, RaisesAnAlarmWhileTheClusterStandsStill) {
  loses_copies_too = true;
  ASSERT_NO_FATAL_FAILURE(roll_back(false));
  for (const Seat seat : {0, 2}) machines(seat).boot();
  const auto all_say_so = [&] {
    return has_alarm(1, "replica_faulty") && machines(0).awaits_seats() && machines(2).awaits_seats();
  };
  EXPECT_TRUE(eventually(all_say_so, 25s));
  EXPECT_FALSE(has_alarm(1, "votes_lost")) << "one seat's lost votes need no `recover`";
  machines(3).boot();
  EXPECT_TRUE(eventually([&] { return seated(1) > voter && !has_alarm(1, "replica_faulty"); }));
}

// A first start would take the empty disk for its own.
TEST_F(ForgottenSuccessor, GetsNoSecondFirstStart) {
  ASSERT_NO_FATAL_FAILURE(roll_back(true));
  const auto grant = next_grant();
  ASSERT_TRUE(grant);
  EXPECT_EQ(grant->lease.terms.incarnation, voter);
  EXPECT_FALSE(grant->first_start);
}

TEST_F(OldWardens, OneIsReplacedAfterEveryLeaseHasEnded) {
  begin(4, 60s);
  ASSERT_TRUE(settles());
  for (Seat seat = 0; seat < 4; ++seat) machines(seat).cut_power();
  stage().run_for(2 * lease());
  machines(1).replace_warden(TestCluster::later_warden_key(1, 1), stage().keys.replace_warden(1));
  for (Seat seat = 0; seat < 4; ++seat) machines(seat).boot();
  pay();
  EXPECT_TRUE(eventually([&] { return term_of(seated(1)) == 1 && machines(1).is_voting(); }));
  EXPECT_TRUE(settles());
}

// The new wardens were started in the same moment, so neither knew that the other had been.
TEST_F(OldWardens, TwoAreReplacedAtOnce) {
  begin(4, 60s);
  ASSERT_TRUE(settles());
  const SignedWardenList first = stage().keys.replace_warden(1);
  machines(1).replace_warden(TestCluster::later_warden_key(1, 1), first);
  machines(2).replace_warden(TestCluster::later_warden_key(2, 1), stage().keys.replace_warden(2, first.list));
  EXPECT_TRUE(eventually([&] { return term_of(seated(1)) == 1 && term_of(seated(2)) == 1; }));
  EXPECT_TRUE(settles());
}

TEST_F(OldWardens, AnAlarmNamesTheStepOnlyOnceTooManyAreReplaced) {
  begin();
  const SignedWardenList first = stage().keys.replace_warden(1);
  machines(1).cut_power();
  machines(1).replace_warden(TestCluster::later_warden_key(1, 1), first);
  stage().run_for(10s);
  EXPECT_FALSE(has_alarm(0, "too_many_wardens_replaced"));
  machines(2).replace_warden(TestCluster::later_warden_key(2, 1), stage().keys.replace_warden(2, first.list));
  EXPECT_TRUE(eventually([&] { return has_alarm(0, "too_many_wardens_replaced"); }, 10s));
}

TEST_F(OldWardens, EverySeatComesBackFromAPowerCutWithOneDeadHost) {
  begin();
  ASSERT_TRUE(settles());
  for (Seat seat = 0; seat < 4; ++seat) {
    machines(seat).cut_power();
    machines(seat).boot_all_but(*machines(seat).hosts()[seat]);
  }
  pay();
  ASSERT_TRUE(waits_for_the_word({1, 2, 3}));
  EXPECT_TRUE(settles());
  EXPECT_TRUE(eventually([&] { return seated(0) > Incarnation{1} && machines(0).is_voting(); }));
}

class StrayDisks : public OldWardens {
 protected:
  // Each replica host of seat 1 comes back with the disk that it had when the seat was last there.
  void restore_old_disks(bool also_the_incumbents) {
    begin();
    std::map<Host*, MemoryFiles> old;
    for (int turn = 0; turn < (also_the_incumbents ? 3 : 2); ++turn) {
      old[machines(1).incumbent()->host].copy_from(machines(1).incumbent()->disk().files);
      ASSERT_NO_FATAL_FAILURE(rebuild_fully(1));
    }
    machines(1).cut_power();
    for (auto& [host, files] : old) host->disk(0).files.copy_from(files);
    machines(1).boot();
  }

  bool is_rebuilt() {
    const Incarnation before = seated(1);
    return eventually([&] { return seated(1) > before && machines(1).is_voting(); });
  }
};

TEST_F(StrayDisks, InEverySpareBayAreWipedOnceTheSeatVotes) {
  ASSERT_NO_FATAL_FAILURE(restore_old_disks(false));
  EXPECT_TRUE(is_rebuilt());
}

TEST_F(StrayDisks, DoNotKeepAnUnfitReplicaInItsSeat) {
  ASSERT_NO_FATAL_FAILURE(restore_old_disks(true));
  EXPECT_TRUE(is_rebuilt());
  EXPECT_TRUE(eventually([&] { return machines(1).warden()->status().kept.empty(); }));
}

TEST_F(StrayDisks, InABayThatTheWardenNeverUsedAreLeftAlone) {
  begin();
  Host& host = *machines(1).hosts()[2];
  host.stop();
  ASSERT_TRUE(write_atomically(host.disk(0).files, "another cluster's", Bytes{1}));
  host.boot();
  rebuild_fully(1);
  stage().run_for(10s);
  EXPECT_EQ(host.disk(0).files.names().size(), 1);
  EXPECT_TRUE(has_alarm(1, "unknown_disk"));
}

}  // namespace
}  // namespace keelhold::sim
