// Hosts are destroyed and made anew on schedule, while they are witnesses and hold the warden's state.

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

class RecycledHosts : public Scenario {
 protected:
  // The smallest seat that may have them.
  void begin_with_fresh_hosts(Duration period) {
    const Opening opening{.accounts = 4, .gateways = 2, .institutions = 2, .balance = 1000};
    Plan plan =
        calm_plan({.replica_hosts = 4, .vault_hosts = 1, .opening = opening, .door_hosts = 3}, period);
    plan.wardens.doors = 1;
    plan.wardens.fresh_hosts = true;
    begin(plan);
    for (const auto& seat : world().seats) {
      seat->recycler().max_step = 500ms;
      seat->recycler().on_destroyed = [this, number = seat->seat()](HostId host) {
        ++destroyed[{number, host}];
      };
    }
    ASSERT_TRUE(settles());
  }

  bool is_each_replaced(u64 times, std::initializer_list<Seat> seats) {
    return std::ranges::all_of(seats, [&](Seat seat) {
      constexpr std::array<HostId, 7> all_but_the_vaults{0, 1, 2, 3, 5, 6, 7};
      return std::ranges::all_of(all_but_the_vaults,
                                 [&](HostId host) { return destroyed[{seat, host}] >= times; });
    });
  }

  std::map<std::pair<Seat, HostId>, u64> destroyed;
};

TEST_F(RecycledHosts, EachIsReplacedThreeTimesBesideASilentSeat) {
  begin_with_fresh_hosts(8s);
  silence(3);
  for (int turn = 0; turn < 40 && !is_each_replaced(3, {0, 1, 2}); ++turn) {
    stage().run_for(4s);
    ASSERT_TRUE(settles());
  }
  EXPECT_TRUE(is_each_replaced(3, {0, 1, 2}));
}

// With a backlog, the hosts that go are witnesses of the replica that votes.
TEST_F(RecycledHosts, APowerCutAsAWitnessIsDestroyedLosesNoVoteOfAnOldDisk) {
  begin_with_fresh_hosts(16min);
  SeatMachines& seat = machines(1);
  for (int turn = 0; turn < 2; ++turn) {
    seat.warden()->rebuild_now();
    for (int step = 0; step < 12; ++step) {
      seat.recycler().kill();
      stage().run_for(500ms);
    }
  }
  ASSERT_EQ(seated(1), Incarnation{3});
  const Incarnation voter = seated(1);
  const std::function<void()> put_back = back_up(seat.incumbent()->disk().files);
  ASSERT_TRUE(seat.warden()->status().recycling.value.lives[0].spent);
  std::optional<HostId> gone;
  seat.recycler().on_destroyed = [&](HostId host) {
    if (gone || std::ranges::count(seat.witnesses(), seat.hosts()[host].get()) == 0) return;
    gone = host;
    for (const auto& one : world().seats) one->cut_power();
  };
  ASSERT_TRUE(eventually([&] {
    if (member().is_answered(never)) pay();
    return gone.has_value();
  }));
  put_back();
  stage().watch.note_restored(1, voter);
  for (const auto& one : world().seats) one->boot();
  EXPECT_TRUE(settles());
  EXPECT_TRUE(eventually([&] { return seat.is_voting() && seat.hosts()[*gone]->is_up(); }));
}

TEST_F(RecycledHosts, AWardenThatIsRestoredFindsItsNewHostsAndGoesOn) {
  begin_with_fresh_hosts(8s);
  SeatMachines& seat = machines(2);
  const std::function<void()> put_back = back_up(seat.warden_disk());
  ASSERT_TRUE(eventually([&] { return is_each_replaced(1, {2}); }, 2min));
  seat.stop_warden();
  put_back();
  seat.boot_warden();
  destroyed.clear();
  EXPECT_TRUE(eventually([&] { return is_each_replaced(1, {2}); }, 2min));
  EXPECT_TRUE(settles());
}

}  // namespace
}  // namespace keelhold::sim
