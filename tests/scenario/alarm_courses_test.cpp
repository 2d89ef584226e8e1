// The alarms whose trouble takes a whole cluster to make.

#include "cluster/diagnosis.hpp"
#include "fakes/alarm_course.hpp"
#include "scenario/stores.hpp"
#include "storage/numbered_files.hpp"

namespace keelhold::sim {
namespace {

// Of seat 1, as `keelhold status` shows them.
class ClusterAlarms : public StoreScenario {
 protected:
  std::vector<Alarm> alarms() {
    std::vector<SeatSurvey> seats(4);
    for (Seat seat = 0; seat < 4; ++seat) {
      seats[seat].config.settings = machines(seat).settings();
      seats[seat].answered = machines(seat).warden() != nullptr;
      seats[seat].status = seats[seat].answered ? status(seat) : WardenStatus{.seat = seat};
    }
    add_alarms(diagnose(stage().cluster(), seats), seats);
    return seats[1].status.alarms;
  }

  fakes::AlarmCourse course() {
    return {stage().scheduler, [this] { return alarms(); }};
  }

  fakes::AlarmCourse under_load(const std::function<void()>& at_each_look = [] {}) {
    return {stage().scheduler,
            [=, this] {
              pay();
              at_each_look();
              return alarms();
            },
            20s};
  }

  MemoryFiles& disk(Seat seat) { return machines(seat).incumbent().value().disk().files; }
  Host& host(HostId number) { return *machines(1).hosts().at(number); }

  void while_all_are_off(const std::function<void()>& act) {
    for (const auto& seat : world().seats) seat->cut_power();
    act();
    for (const auto& seat : world().seats) seat->boot();
  }

  void run_a_year_ahead() {
    for (const Duration skew : {Duration(365 * 24h), Duration()}) {
      for (const auto& seat : world().seats) {
        seat->set_warden_clock(skew);
        for (const auto& one : seat->hosts()) one->set_clock(skew);
      }
      member().set_clock(skew);
      stage().run_for(15s);
    }
  }

  SignedWardenList replace_warden(Seat seat, const WardenList& before = {}) {
    SignedWardenList after = stage().keys.replace_warden(seat, before);
    const Term term = warden_of(stage().cluster(), after.list, seat).term;
    machines(seat).replace_warden(TestCluster::later_warden_key(seat, term), after);
    return after;
  }

  void wait_for_a_new_wardens_replica(Seat seat) {
    ASSERT_TRUE(eventually([&] { return term_of(seated(seat)) == 1 && machines(seat).is_voting(); }));
    stage().run_for(2s);
  }
};

TEST_F(ClusterAlarms, DiskSlow) {
  begin();
  under_load().begins_and_ends(
      "disk_slow", [&](bool is_on) { replica(1).runtime().options().log_sync = is_on ? 500ms : 0ms; });
}

TEST_F(ClusterAlarms, ReplicaStarved) {
  begin();
  Time next_pause = never;
  const auto stutter = [&] {
    if (stage().now() < next_pause) return;
    for (const Seat seat : {1, 2}) replica(seat).runtime().pause_for(450ms);
    next_pause = stage().now() + 500ms;
  };
  under_load(stutter).begins_and_ends("replica_starved",
                                      [&](bool is_on) { next_pause = is_on ? stage().now() : never; });
}

TEST_F(ClusterAlarms, ReplicaLagging) {
  begin();
  const auto hold_back_blocks = [&] {
    drop([](Seat /*from*/, Seat to, const PeerMessage& message) {
      return to == 1 && !is<Standing>(message) && !is<Echo>(message);
    });
  };
  under_load().begins_and_ends("replica_lagging", hold_back_blocks, [&] { heal(); });
}

TEST_F(ClusterAlarms, ReplicaUnreached) {
  begin();
  const auto mute = [&] {
    drop([](Seat from, Seat /*to*/, const PeerMessage& /*message*/) { return from == 1; });
  };
  course().begins_and_ends("replica_unreached", mute, [&] { heal(); });
}

TEST_F(ClusterAlarms, ReplicaUnreachedByOneSeat) {
  begin();
  const auto cut = [&] {
    drop([](Seat from, Seat to, const PeerMessage& /*message*/) {
      return std::set{from, to} == std::set<Seat>{1, 2};
    });
  };
  course().begins_and_ends("replica_unreached", cut, [&] { heal(); });
}

TEST_F(ClusterAlarms, ClockWrong) {
  begin();
  for (const Duration skew : {4200ms, -4200ms, 600'000ms}) {
    course().begins_and_ends("clock_wrong", [&](bool is_on) {
      for (const HostId spare : {0, 1, 2}) {
        if (!is_on || &host(spare) != machines(1).incumbent().value().host)
          host(spare).set_clock(is_on ? skew : 0s);
      }
      if (is_on) rebuild(1);
    });
  }
  course().begins_and_ends("clock_wrong", [&](bool is_on) { machines(1).set_warden_clock(is_on ? 2h : 0h); });
}

TEST_F(ClusterAlarms, PostdatedLease) {
  begin(4, 20s);
  course().begins_and_ends("postdated_lease", [&] { run_a_year_ahead(); }, [&] { replace_warden(1); });
}

TEST_F(ClusterAlarms, LedgerTimeAhead) {
  begin(4, period);
  const auto set_time = [&] {
    submit(0, TestCluster::operator_key(0),
           stage().keys.request(numbered_command(1, SetTime{stage().now()})));
    stage().run_for(1s);
    pay();
  };
  course().begins_and_ends("ledger_time_ahead", [&] { run_a_year_ahead(); }, set_time);
}

TEST_F(ClusterAlarms, VotesLost) {
  begin();
  std::array<MemoryFiles, 2> real;
  course().begins_and_ends("votes_lost", [&](bool is_on) {
    while_all_are_off([&] {
      for (const Seat seat : {0, 1}) {
        is_on ? real.at(seat).copy_from(disk(seat)) : disk(seat).copy_from(real.at(seat));
        for (const std::string& name : disk(seat).names()) {
          if (is_on && number_in(name, log_prefix)) ASSERT_TRUE(disk(seat).remove(name));
        }
      }
    });
  });
}

TEST_F(ClusterAlarms, BatchesLost) {
  begin();
  std::array<MemoryFiles, 4> old;
  MemoryFiles real;
  const auto restore_every_disk = [&] {
    for (Seat seat = 0; seat < 4; ++seat) old.at(seat).copy_from(disk(seat));
    ASSERT_TRUE(settles());
    while_all_are_off([&] {
      real.copy_from(disk(2));
      for (Seat seat = 0; seat < 4; ++seat) disk(seat).copy_from(old.at(seat));
    });
  };
  course().begins_and_ends("batches_lost", restore_every_disk, [&] {
    machines(2).cut_power();
    disk(2).copy_from(real);
    machines(2).boot();
  });
}

TEST_F(ClusterAlarms, SeatsAwaited) {
  begin();
  const auto restart_without_one_seat = [&] {
    for (const auto& seat : world().seats) seat->cut_power();
    for (const Seat seat : {0, 1, 3}) machines(seat).boot();
  };
  course().begins_and_ends("seats_awaited", restart_without_one_seat, [&] { machines(2).boot(); });
}

TEST_F(ClusterAlarms, WitnessDown) {
  begin();
  const auto cut_off = [&] {
    stage().add_cut([own = host(0).site(), lost = machines(1).witnesses().at(0)->site()](Site from, Site to) {
      return from == own && to == lost;
    });
  };
  under_load().begins_and_ends("witness_down", cut_off, [&] { stage().remove_cuts(); });
}

TEST_F(ClusterAlarms, DiskDamaged) {
  begin();
  const auto serve_a_damaged_checkpoint = [&] {
    for (const std::string& name : disk(1).names()) {
      if (number_in(name, checkpoint_prefix)) disk(1).flip_bit(name, 400);
    }
    drop([](Seat from, Seat /*to*/, const PeerMessage& message) { return from != 1 && is<Piece>(message); });
    rebuild(3);
  };
  course().begins_and_ends("disk_damaged", serve_a_damaged_checkpoint, [&] { heal(); });
}

TEST_F(ClusterAlarms, UnknownDisk) {
  begin();
  course().begins_and_ends("unknown_disk", [&](bool is_on) {
    host(2).stop();
    is_on ? host(2).disk(0).files.put("another cluster's", {1}) : host(2).disk(0).files.wipe();
    host(2).boot();
  });
}

TEST_F(ClusterAlarms, StoreFull) {
  begin_with_segments(4);
  course().begins_and_ends("store_full", [&](bool is_on) {
    set_full(1, is_on);
    seal(1);
  });
}

TEST_F(ClusterAlarms, StoreFailingToRead) {
  begin_with_segments(4);
  course().begins_and_ends("store_failing",
                           [&](bool is_on) { store(1).set_unreadable([is_on] { return is_on; }); });
}

TEST_F(ClusterAlarms, StoreFailingToWrite) {
  begin_with_segments(4);
  course().begins_and_ends("store_failing", [&](bool is_on) {
    is_on ? store(1).fail_after(0) : store(1).repair();
    seal(1);
  });
}

TEST_F(ClusterAlarms, StoreFailingToWriteOneObject) {
  begin_with_segments(calm_plan({.opening = opening}), 4);
  const auto refuse_it = [&] {
    vault(1).process()->store()->tamper = [this, unlucky = NodeId{0, world().sealed()}](const Offer& offer) {
      offer.node == unlucky ? store(1).fail_after(0) : store(1).repair();
    };
  };
  const auto mend = [&] {
    vault(1).process()->store()->tamper = nullptr;
    store(1).repair();
  };
  int looks = 0;
  const auto seal_now_and_then = [&] {
    if (++looks % 100 == 0) seal(1);
  };
  under_load(seal_now_and_then).begins_and_ends("store_failing", refuse_it, mend);
  mend();
}

TEST_F(ClusterAlarms, StoreIncomplete) {
  begin_with_segments(8);
  const auto lose_the_store = [&] {
    drop([](Seat /*from*/, Seat to, const PeerMessage& message) { return to == 1 && is<Chunks>(message); });
    store(1).wipe();
  };
  course().begins_and_ends("store_incomplete", lose_the_store, [&] { heal(); });
}

class DamageAlarms : public ClusterAlarms {
 protected:
  void SetUp() override { begin_with_segments(8); }

  std::string file(Seat seat) { return segment_file(store(seat), 2).value(); }

  void damage(Seat seat) {
    const auto extent = chunk_extent(TreeShape(stage().cluster()), store(seat), file(seat), 0).value();
    store(seat).flip_bit(file(seat), 8 * (extent.offset + extent.size / 2));
  }
};

TEST_F(DamageAlarms, SegmentDamaged) {
  course().begins_and_ends("segment_damaged", [&](bool is_on) {
    set_full(1, is_on);
    if (is_on) damage(1);
  });
}

TEST_F(DamageAlarms, HistoryLost) {
  const Bytes intact = *store(3).peek(file(3));
  const auto damage_every_copy = [&] {
    for (Seat seat = 0; seat < 4; ++seat) damage(seat);
  };
  course().begins_and_ends("history_lost", damage_every_copy, [&] { store(3).put(file(3), intact); });
}

TEST_F(ClusterAlarms, TooManyWardensReplaced) {
  begin();
  const auto replace_two = [&] {
    for (const Seat seat : {2, 3}) machines(seat).cut_power();
    replace_warden(3, replace_warden(2).list);
  };
  course().begins_and_ends("too_many_wardens_replaced", replace_two, [&] {
    for (const Seat seat : {2, 3}) machines(seat).boot();
  });
}

TEST_F(ClusterAlarms, WardenListsDiffer) {
  begin();
  const WardenList first = replace_warden(2).list;
  wait_for_a_new_wardens_replica(2);
  const PublicKey second = TestCluster::later_warden_key(3, 1).public_key();
  course().begins_and_ends(
      "warden_lists_differ", [&] { replace_warden(3); },
      [&] { replace_warden(3, first.with_next(3, second)); });
}

TEST_F(ClusterAlarms, WardenKeyShared) {
  begin();
  const WardenList first = replace_warden(2).list;
  wait_for_a_new_wardens_replica(2);
  const auto appoint = [&](const SigningKey& key, const WardenList& before, Term after) {
    SignedWardenList wardens{before.with_next(3, key.public_key(), after)};
    for (u16 one = 0; one < stage().cluster().genesis().operator_threshold; ++one)
      wardens.signatures.push_back(
          {one, stage().cluster().sign(TestCluster::operator_key(one), digest_of(wardens.list))});
    machines(3).replace_warden(key, wardens);
  };
  course().begins_and_ends(
      "warden_key_shared", [&] { appoint(TestCluster::later_warden_key(2, 1), {}, 0); },
      [&] { appoint(TestCluster::later_warden_key(3, 2), first, 1); });
}

}  // namespace
}  // namespace keelhold::sim
