// Vault hosts whose agents answer, and on which no copy of a shard is ever finished.

#include <gtest/gtest.h>

#include "fakes/known_bug.hpp"
#include "unit/warden/seat_rig.hpp"

namespace keelhold {
namespace {

class BadVaultHosts : public testing::Test {
 protected:
  void begin(int vault_hosts, SegmentNumber shard_segments = 8) {
    rig.emplace([&](WardenSettings& settings) {
      settings.shard_segments = shard_segments;
      for (int count = 2; count < vault_hosts; ++count) settings.hosts.push_back(settings.hosts.back());
    });
    rig->sealed = 5;
    // As a real vault reports.
    rig->tamper_bay = [](BayReport& bay) {
      if (bay.process && bay.process->vault)
        bay.process->vault->present_below = bay.process->vault->held_below;
    };
  }

  RigHost& host(HostId index) { return *rig->hosts[rig->settings.first_shard_place(0).host + index]; }

  bool is_rebuilt(u64 times, Duration limit, const std::function<void()>& fault) {
    return rig->run_until(
        [&] {
          fault();
          return rig->warden->status().shard_rebuilds >= times;
        },
        limit);
  }

  static void crash_all(RigHost& host) {
    for (auto& [bay, disk] : host.disks) disk.crashes = true;
  }

  static void fill_none(RigHost& host) {
    for (auto& [bay, disk] : host.disks) disk.fills = false;
  }

  std::optional<SeatRig> rig;
};

// Its disk is full, its clock is wrong, or it lacks the programs.
TEST_F(BadVaultHosts, NothingRunsOnTheOtherHost) {
  begin(2);
  EXPECT_TRUE(is_rebuilt(3, 3min, [&] { crash_all(host(1)); }));
}

TEST_F(BadVaultHosts, TheOtherHostHasBecomeReadOnly) {
  begin(2);
  ASSERT_TRUE(rig->run_until([&] { return !host(1).disks.empty(); }, 20s));
  host(1).wipes_fail = true;
  EXPECT_TRUE(is_rebuilt(4, 3min, [] {}));
  EXPECT_TRUE(rig->has_alarm("wipe_delayed"));
  host(1).wipes_fail = false;
  EXPECT_TRUE(rig->run_until([&] { return !rig->has_alarm("wipe_delayed"); }, 15s));
}

// No other seat's word is to be had, as while one is down.
TEST_F(BadVaultHosts, NothingRunsOnEitherOtherHost) {
  begin(3);
  EXPECT_TRUE(is_rebuilt(2, 3min, [&] {
    crash_all(host(1));
    crash_all(host(2));
  }));
}

// It reaches the replicas and no vault, or an intruder takes each process there and does not fill the copy.
TEST_F(BadVaultHosts, NoCopyFillsOnTheOtherHost) {
  begin(2);
  EXPECT_TRUE(is_rebuilt(2, 4min, [&] { fill_none(host(1)); }));
}

// An intruder has filled the disk, and spoiled the segment that is checked last.
TEST_F(BadVaultHosts, EachProcessOfANewCopyCrashesAfterAWhile) {
  begin(3);
  EXPECT_TRUE(is_rebuilt(1, 2min, [&] {
    fill_none(host(1));
    for (auto& [bay, process] : host(1).processes)
      host(1).disks.at(bay).crashes = process.grant && rig->scheduler.now() > process.granted + 12s;
  }));
}

TEST_F(BadVaultHosts, ACopyThatGainsOneSegmentInEachLeaseIsFinished) {
  begin(3);
  Time next = rig->scheduler.now();
  EXPECT_TRUE(is_rebuilt(1, 4min, [&] {
    fill_none(host(1));
    if (host(1).disks.empty() || rig->scheduler.now() < next) return;
    ++host(1).disks.at(0).held_below;
    next = rig->scheduler.now() + 35s;
  }));
  EXPECT_EQ(rig->warden->status().shards.back().incarnation, Incarnation{2});
}

// With no room on any host, the copy that is whole is worth more than a rebuild.
TEST_F(BadVaultHosts, TheWholeCopyStaysWhileNoNewOneRunsAnywhere) {
  begin(2);
  rig->held_elsewhere_below = rig->sealed;
  EXPECT_FALSE(is_rebuilt(1, 3min, [&] {
    crash_all(host(1));
    for (auto& [bay, disk] : host(0).disks) disk.crashes = bay != 0;
  }));
}

// One shard of 100 segments, whole on the first host, which has room for half as much again.
class TightVaultHosts : public BadVaultHosts {
 protected:
  TightVaultHosts() {
    begin(2, 1000);
    rig->sealed = 100;
    host(0).disks[0].held_below = 100;
    host(0).capacity = 150;
  }

  bool fills_up(Duration limit) {
    return rig->run_until([&] { return host(0).free_segments() == 0; }, limit);
  }
};

TEST_F(TightVaultHosts, NoCopyIsBegunThatDoesNotFitBesideTheWholeOne) {
  host(1).capacity = 1;
  EXPECT_FALSE(rig->run_until([&] { return host(0).disks.size() > 1; }, 1min));
  EXPECT_TRUE(rig->has_alarm("no_free_host"));
  EXPECT_TRUE(rig->warden->status().history_complete);
  host(0).capacity = 250;
  EXPECT_TRUE(is_rebuilt(2, 1min, [] {}));
}

TEST_F(TightVaultHosts, OnTheLastHostTheNewCopyWaitsUntilAnotherHostIsBack) {
  host(1).power_off();
  EXPECT_FALSE(rig->run_until([&] { return host(0).disks.size() > 1; }, 90s));
  EXPECT_TRUE(rig->has_alarm("no_free_host"));
  EXPECT_TRUE(rig->warden->status().history_complete);
  host(1).power_on();
  EXPECT_TRUE(is_rebuilt(1, 20s, [] {}));
}

TEST_F(TightVaultHosts, JunkOnTheLastHostStillGoesOnOtherSeatsWord) {
  host(1).power_off();
  host(0).disks[0].junk = 49;
  rig->held_elsewhere_below = rig->sealed;
  ASSERT_TRUE(is_rebuilt(1, 2min, [] {}));
  EXPECT_TRUE(rig->run_until([&] { return host(0).free_segments() == 50; }, 15s));
}

// The other host answers, and is full too.
TEST_F(TightVaultHosts, JunkOnEveryHostGoesOnlyOnOtherSeatsWord) {
  host(1).capacity = 1;
  host(0).disks[0].junk = 49;
  host(0).disks[0].crashes = true;
  const auto is_wiped = [&] { return !host(0).disks.contains(0) || host(0).disks.at(0).junk == 0; };
  EXPECT_FALSE(rig->run_until(is_wiped, 90s));
  rig->held_elsewhere_below = rig->sealed;
  ASSERT_TRUE(rig->run_until(is_wiped, 2min));
  EXPECT_FALSE(rig->warden->window_of_vulnerability().length.has_value());
  EXPECT_TRUE(rig->run_until([&] { return rig->warden->status().history_complete; }, 30s));
}

TEST_F(TightVaultHosts, JunkOnEveryHostGoesThoughItLeavesTheCopyRoomToRun) {
  host(1).capacity = 1;
  host(0).disks[0].junk = 5;
  rig->held_elsewhere_below = rig->sealed;
  rig->run_for(10s);
  ASSERT_TRUE(rig->warden->status().history_complete);
  const KnownBug known("R81");
  EXPECT_TRUE(
      rig->run_until([&] { return !host(0).disks.contains(0) || host(0).disks.at(0).junk == 0; }, 2min));
}

TEST_F(TightVaultHosts, ACopyThatRunsStaysWhileTheOtherHostIsMerelyFull) {
  host(1).capacity = 1;
  rig->held_elsewhere_below = rig->sealed;
  EXPECT_FALSE(is_rebuilt(1, 2min, [] {}));
  EXPECT_TRUE(rig->warden->status().history_complete);
}

// Each fetch takes 25 s, so the shard's next turn has come by the time that it ends.
TEST_F(TightVaultHosts, ACopyOnALostHostIsWrittenOffWhileTheNextWaitsForRoom) {
  rig->sealed = rig->held_elsewhere_below = host(0).disks[0].held_below = 250;
  host(0).capacity = 375;
  ASSERT_TRUE(is_rebuilt(1, 2min, [] {}));
  host(1).power_off();
  ASSERT_TRUE(is_rebuilt(5, 10min, [] {}));
  ASSERT_TRUE(
      rig->run_until([&] { return rig->warden->window_of_vulnerability().length.has_value(); }, 1min));
  const KnownBug known("R63");
  EXPECT_LT(in_seconds(*rig->warden->window_of_vulnerability().length), 120);
}

// Another seat is as tight, and stops its copy whenever this one does. So each takes away the other's word.
TEST_F(TightVaultHosts, TwoSeatsDoNotKeepStoppingTheirWholeCopiesInStep) {
  host(1).power_off();
  int down = 0;
  for (int step = 0; step < 1800; ++step) {
    const bool runs = host(0).processes.contains(0);
    rig->held_elsewhere_below = runs ? rig->sealed : 0;
    down += runs ? 0 : 1;
    rig->run_for(100ms);
  }
  EXPECT_LT(down, 300) << "of 1800";
}

// Three such seats, each with its own warden. Each needs the word of the others, which is half a second old,
// and of the fourth seat, whose vault comes back when all three are waiting.
TEST(TightSeats, TakeTurnsToStopTheirWholeCopies) {
  std::array<std::optional<SeatRig>, 3> rigs;
  const auto vault_host = [](SeatRig& rig, HostId index) -> RigHost& {
    return *rig.hosts[rig.settings.first_shard_place(0).host + index];
  };
  for (Seat seat = 0; seat < 3; ++seat) {
    SeatRig& rig =
        rigs[seat].emplace([](WardenSettings& settings) { settings.shard_segments = 1000; }, 0, seat);
    rig.sealed = 40;
    vault_host(rig, 0).disks[0].held_below = 40;
    vault_host(rig, 0).capacity = 60;
    vault_host(rig, 1).power_off();
  }
  const auto is_whole = [&](std::optional<SeatRig>& rig) {
    RigHost& host = vault_host(*rig, 0);
    return std::ranges::any_of(host.processes, [&](const auto& one) {
      return one.second.grant && host.disks.at(one.first).held_below == rig->sealed;
    });
  };
  int several_down = 0;
  for (int step = 0; step < 800; ++step) {
    const auto whole = std::ranges::count_if(rigs, is_whole);
    several_down += step >= 60 && whole < 2 ? 1 : 0;
    for (std::optional<SeatRig>& rig : rigs) {
      const bool has_word = step >= 60 && whole - (is_whole(rig) ? 1 : 0) == 2;
      rig->run_for(500ms);
      rig->held_elsewhere_below = has_word ? rig->sealed : 0;
    }
  }
  EXPECT_LT(several_down, 40) << "of 800";
  for (const std::optional<SeatRig>& rig : rigs)
    EXPECT_GE(rig->warden->status().shard_rebuilds, 2U) << "seat " << rig->settings.seat;
}

// The same three seats with four shards each. A seat's word reaches only to the first segment that it lacks.
class TightSeatsWithShards : public testing::Test {
 protected:
  static constexpr SegmentNumber sealed = 29;

  TightSeatsWithShards() {
    for (Seat seat = 0; seat < 3; ++seat) {
      SeatRig& rig = rigs[seat].emplace([](WardenSettings& settings) { settings.period = 45s; }, 0, seat);
      rig.sealed = sealed;
      vault_host(seat, 0).capacity = sealed + 4;
      vault_host(seat, 1).power_off();
    }
  }

  RigHost& vault_host(Seat seat, HostId index) {
    return *rigs[seat]->hosts[rigs[seat]->settings.first_shard_place(0).host + index];
  }

  SegmentNumber word_of(Seat seat) {
    RigHost& host = vault_host(seat, 0);
    std::map<SegmentNumber, SegmentNumber> held;
    for (const auto& [bay, process] : host.processes) {
      if (!process.grant) continue;
      const SegmentRange range = process.grant->range;
      const SegmentNumber below = host.disks.at(bay).held_below;
      held[range.first] = std::max(held[range.first], below);
      if (below == std::min(sealed, range.end))
        whole_copies[seat][range.first / 8].insert(process.grant->lease.terms.incarnation);
    }
    SegmentNumber word = 0;
    while (held[word] > word) word = held[word];
    return word;
  }

  void run_for(Duration duration, SegmentNumber fourth_word) {
    for (int step = 0; step < duration / 500ms; ++step) {
      const std::array words{word_of(0), word_of(1), word_of(2)};
      for (Seat seat = 0; seat < 3; ++seat) {
        rigs[seat]->run_for(500ms);
        rigs[seat]->held_elsewhere_below =
            std::min({fourth_word, words[(seat + 1) % 3], words[(seat + 2) % 3]});
      }
    }
  }

  void expect_rebuilds(std::size_t shards, std::size_t each) {
    for (Seat seat = 0; seat < 3; ++seat) {
      for (std::size_t shard = 0; shard < shards; ++shard)
        EXPECT_GE(whole_copies[seat][shard].size(), 1 + each) << "seat " << seat << ", shard " << shard;
    }
  }

  std::array<std::optional<SeatRig>, 3> rigs;
  std::array<std::array<std::set<Incarnation>, 4>, 3>
      whole_copies;  // that there have been, by seat and shard
};

TEST_F(TightSeatsWithShards, EveryShardOfEverySeatHasItsTurns) {
  run_for(30s, 0);
  run_for(400s, sealed);
  expect_rebuilds(4, 3);
}

TEST_F(TightSeatsWithShards, ASeatThatLosesItsLastShardForGoodHoldsUpNoOtherShard) {
  run_for(10s, 0);
  run_for(1s, sealed);
  run_for(450s, 24);
  expect_rebuilds(3, 2);
}

// Another seat's last shard runs only between the slots.
TEST_F(TightSeatsWithShards, AGapThatKeepsReopeningHoldsUpNoOtherShard) {
  run_for(30s, 0);
  SeatRig& rig = *rigs[0];
  const auto is_rebuilt = [&] {
    const Duration phase = rig.scheduler.now().time_since_epoch() % 3s;
    rig.held_elsewhere_below = phase > 1200ms && phase < 2200ms ? sealed : 24;
    return rig.warden->status().shard_rebuilds > 0;
  };
  ASSERT_TRUE(rig.run_until([&] { return rig.scheduler.now().time_since_epoch() % 3s / 100ms == 13; }, 4s));
  const KnownBug known("R64");
  EXPECT_TRUE(rig.run_until(is_rebuilt, 3min));
}

TEST_F(TightSeatsWithShards, AShardThatCannotBeFetchedAgainDoesNotHoldUpItsSeatsOthers) {
  run_for(30s, 0);
  SeatRig& rig = *rigs[0];
  rig.vaults_copy = false;
  rig.held_elsewhere_below = 8;
  ASSERT_TRUE(rig.run_until([&] { return rig.warden->status().shard_rebuilds == 1; }, 2min));
  rig.held_elsewhere_below = 16;
  EXPECT_TRUE(rig.run_until([&] { return rig.warden->status().shard_rebuilds == 2; }, 3min));
}

TEST_F(TightVaultHosts, ANewCopyThatNoLongerFitsGoesBeforeTheDiskIsFull) {
  host(1).power_off();
  host(0).capacity = 250;
  ASSERT_TRUE(rig->run_until([&] { return host(0).disks.size() > 1; }, 1min));
  host(0).capacity = 150;
  EXPECT_FALSE(fills_up(1min));
  EXPECT_EQ(host(0).disks.size(), 1U);
}

// The junk is written only while a new copy is being filled.
TEST_F(TightVaultHosts, AnOldCopyCannotHaveEachNewOneGivenUp) {
  host(1).power_off();
  host(0).capacity = 250;
  rig->held_elsewhere_below = rig->sealed;
  EXPECT_TRUE(is_rebuilt(1, 2min, [&] {
    if (host(0).processes.contains(0)) host(0).disks.at(0).junk = host(0).disks.size() > 1 ? 45 : 0;
  }));
}

}  // namespace
}  // namespace keelhold
