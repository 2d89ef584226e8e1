// As on a real deployment, each vault host has a store of its own.

#include "scenario/stores.hpp"
#include "sim/seat_stores.hpp"

namespace keelhold::sim {
namespace {

class SeparateStores : public StoreScenario {
 protected:
  static constexpr std::array<Seat, 4> seats{0, 1, 2, 3};

  void begin_with_two_stores() {
    Plan plan = calm_plan({.vault_hosts = 2, .opening = opening}, 16min);
    plan.shares_stores = false;
    begin_with_segments(plan, 20);
    ASSERT_TRUE(all_is_served_within(10s));
  }

  HostId vault_host(int index) { return machines(0).settings().first_vault_host() + index; }

  void keep_down(int index, bool is_down) {
    for (const Seat seat : seats) {
      Host& host = *machines(seat).hosts()[vault_host(index)];
      host.keep_down(is_down);
      host.boot();
    }
  }

  // So that no log can make them again.
  void seal_for_good(u64 segments) {
    seal(segments);
    order_blocks_through(report(1).executed + 3 * stage().cluster().genesis().checkpoint_blocks);
    stage().run_for(5s);
  }

  bool all_come_to(const std::function<bool(Seat)>& holds, Duration limit) {
    for (Duration passed{}; passed < limit && !std::ranges::all_of(seats, holds); passed += 1s)
      stage().run_for(1s);
    return std::ranges::all_of(seats, holds);
  }

  bool all_is_served_within(Duration limit) {
    return all_come_to(
        [&](Seat seat) {
          const WardenStatus now = status(seat);
          return now.history_complete && !has_alarm(seat, "history_lost") && vaults(seat).size() == 2 &&
                 std::ranges::all_of(stores_of(machines(seat)), [&](const MemoryFiles* files) {
                   return is_whole(stage().cluster(), *files, world().sealed());
                 });
        },
        limit);
  }
};

TEST_F(SeparateStores, VaultsReturnToTheFullStoresAfterALongOutage) {
  begin_with_two_stores();
  keep_down(1, true);
  for (const Seat seat : seats) machines(seat).store_of(vault_host(1)).wipe();
  keep_down(0, true);
  keep_down(1, false);
  ASSERT_TRUE(all_come_to([&](Seat seat) { return has_alarm(seat, "history_lost"); }, 6min));
  const SegmentNumber sealed = world().sealed();
  seal_for_good(10);
  for (const Seat seat : seats) EXPECT_LE(vault(seat).process()->vault()->report().confirmed_below, sealed);
  keep_down(0, false);
  EXPECT_TRUE(all_is_served_within(30s));
  EXPECT_TRUE(settles());
}

TEST_F(SeparateStores, TwoStoresThatEachLackAPartAreMerged) {
  begin_with_two_stores();
  keep_down(1, true);
  seal_for_good(20);
  keep_down(0, true);
  keep_down(1, false);
  ASSERT_TRUE(all_come_to([&](Seat seat) { return has_alarm(seat, "history_lost"); }, 6min));
  seal_for_good(20);
  keep_down(0, false);
  EXPECT_TRUE(all_is_served_within(60s));
  EXPECT_TRUE(settles());
}

TEST_F(SeparateStores, ASeatDeniesASegmentOnlyIfAllItsStoresDo) {
  begin_with_two_stores();
  bool is_unreadable = true;
  for (const Seat seat : seats) {
    MemoryFiles& first = machines(seat).store_of(vault_host(0));
    ASSERT_TRUE(first.remove(fakes::segment_file(first, 7).value()));
    MemoryFiles& second = machines(seat).store_of(vault_host(1));
    if (seat == 0) ASSERT_TRUE(second.remove(fakes::segment_file(second, 7).value()));
    if (seat != 0) second.set_unreadable([&] { return is_unreadable; });
  }
  const auto is_lost = [&] {
    return std::ranges::any_of(seats, [&](Seat seat) { return has_alarm(seat, "history_lost"); });
  };
  EXPECT_FALSE(eventually(is_lost, 30s));
  is_unreadable = false;
  EXPECT_TRUE(all_is_served_within(60s));
  for (const Seat seat : seats) machines(seat).store_of(vault_host(1)).set_unreadable({});
}

TEST_F(SeparateStores, WhatEveryStoreLacksIsCalledLost) {
  begin_with_two_stores();
  for (const Seat seat : seats) {
    for (MemoryFiles* files : stores_of(machines(seat)))
      ASSERT_TRUE(files->remove(fakes::segment_file(*files, 7).value()));
  }
  const auto both_know = [&](Seat seat) {
    return std::ranges::count(status(seat).alarms, "history_lost", &Alarm::name) == 2;
  };
  EXPECT_TRUE(all_come_to(both_know, 30s));
}

TEST_F(SeparateStores, EachGetsACheckpointAtOnce) {
  Plan plan = calm_plan({.vault_hosts = 3, .opening = opening}, 16min);
  plan.shares_stores = false;
  begin_with_segments(plan, 5);
  const auto have_one = [&](Seat seat) {
    return std::ranges::count_if(status(seat).vaults, [](const DiskStatus& one) {
             return one.vault && one.vault->has_checkpoint;
           }) == 3;
  };
  EXPECT_TRUE(all_come_to(have_one, 20s));
}

TEST_F(SeparateStores, TwoStoresOfASeatMakeNoSegmentSafeTwice) {
  begin_with_two_stores();
  const SegmentNumber sealed = world().sealed();
  for (const Seat seat : {2, 3}) set_full(seat, true);
  seal(5);
  EXPECT_FALSE(eventually([&] { return report(0).archive.safe_below > sealed; }, 10s));
  set_full(2, false);
  EXPECT_TRUE(eventually([&] { return report(0).archive.safe_below >= sealed + 5; }, 30s));
}

TEST_F(SeparateStores, AFileThatVanishesUnderARunningVaultIsMissedWithinSeconds) {
  begin_with_segments(calm_plan({.opening = opening}, 16min), 200);
  ASSERT_TRUE(store(1).remove(fakes::segment_file(store(1), 7).value()));
  EXPECT_TRUE(eventually([&] { return has_alarm(1, "segment_damaged"); }, 5s));
  EXPECT_TRUE(becomes_whole(1, 5s));
}

TEST_F(SeparateStores, AKnownLossIsStillKnownAfterAPowerCut) {
  begin_with_segments(calm_plan({.opening = opening}, 16min), 20);
  for (const Seat seat : seats) {
    const std::string file = fakes::segment_file(store(seat), 7).value();
    const fakes::FileSpan chunk =
        fakes::chunk_extent(TreeShape(stage().cluster()), store(seat), file, 0).value();
    Bytes bytes = *store(seat).peek(file);
    bytes[chunk.offset + chunk.size / 2] ^= 1;
    store(seat).put(file, bytes);
  }
  const auto knows = [&](Seat seat) { return has_alarm(seat, "history_lost"); };
  ASSERT_TRUE(all_come_to(knows, 17min));
  stage().run_for(1min);  // the scrub moves on
  for (const Seat seat : seats) machines(seat).cut_power();
  for (const Seat seat : seats) machines(seat).boot();
  EXPECT_FALSE(eventually([&] { return status(0).history_complete; }, 15s));
  EXPECT_TRUE(all_come_to(knows, 15s));
}

TEST_F(SeparateStores, AVaultThatHearsOfNoSegmentRaisesAnAlarm) {
  begin_with_two_stores();
  drop([](Seat /*from*/, Seat to, const PeerMessage& message) {
    return to == 1 && std::holds_alternative<HistoryMessage>(message);
  });
  seal(5);
  EXPECT_TRUE(eventually([&] { return has_alarm(1, "store_incomplete"); }, 15s));
  heal();
  EXPECT_TRUE(all_is_served_within(60s));
  EXPECT_FALSE(has_alarm(1, "store_incomplete"));
}

}  // namespace
}  // namespace keelhold::sim
