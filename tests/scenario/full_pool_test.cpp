// Disks that the warden keeps fill the seat's pool. One must be freed, or the seat is never rebuilt again.

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

constexpr Seat seat = 2;
constexpr Duration period = 60s;

class FullPools : public Scenario, public testing::WithParamInterface<bool> {
 protected:
  // Without it, each test is its own control.
  bool has_last_fault() const { return GetParam(); }

  void begin_with(u16 replica_hosts, bool kill_first = false) {
    Plan plan = calm_plan({.replica_hosts = replica_hosts,
                           .opening = {.accounts = 4, .gateways = 2, .institutions = 2, .balance = 1000}},
                          period);
    plan.wardens.kill_first = kill_first;
    begin(plan);
  }

  WardenStatus status() { return machines(seat).warden()->status(); }

  // Twenty segments that are not safe. So each predecessor's disk is kept, until heal().
  void seal_what_no_successor_gets() {
    member().pay(std::vector(320, Payment{.debit = 0, .credit = 1, .amount = 1}));
    ASSERT_TRUE(eventually([&] { return report(0).archive.sealed >= 20; }));
    order_blocks_through(report(1).executed + stage().cluster().genesis().checkpoint_blocks);
    stage().run_for(1s);
    drop([](Seat, Seat to, const PeerMessage& message) { return to == seat && is<Chunks>(message); });
  }

  SeatMachines::Room room_of_successor() {
    const auto runs = [&] {
      const auto successor = status().successor;
      return successor && machines(seat).hosts()[successor->place.host]->process(0) != nullptr;
    };
    if (!eventually(runs)) throw std::runtime_error("no successor was started");
    return {machines(seat).hosts()[status().successor->place.host].get(), 0};
  }

  testing::AssertionResult is_rebuilt_again() {
    const Incarnation before = seated(seat);
    if (eventually([&] { return seated(seat) > before && machines(seat).is_voting(); }, 10 * period))
      return testing::AssertionSuccess();
    auto failure = testing::AssertionFailure()
                   << "not rebuilt in ten periods; " << status().kept.size() << " disks are kept";
    for (const Alarm& alarm : status().alarms) failure << "\n  " << alarm.name << ": " << alarm.detail;
    return failure;
  }
};

// The attacker has only replicas' processes, of one seat, and is gone before the wait begins.
TEST_P(FullPools, EachSuccessorDeniesHoldingTheSegmentsAndTheLastSpoilsItsDisk) {
  begin_with(4);
  SeatMachines::Room last;
  for (int taken = 0; taken < 3; ++taken) {
    rebuild(seat);
    last = room_of_successor();
    Process* process = last.process();
    stage().watch.note_stolen(process->lease());
    process->hooks.report = [process](FromProcess report) {
      std::get<ReplicaReport>(report).archive.holds_the_rest = false;
      process->report(std::move(report));
    };
    const Incarnation incarnation = process->lease().terms.incarnation;
    ASSERT_TRUE(eventually([&] { return status().incumbent.incarnation == incarnation; }));
    stage().run_for(2s);
  }
  if (has_last_fault()) {
    // In a sandbox: it makes its file `lease` anew with mode 0, and every later process halts on that.
    last.disk().failing = true;
    last.disk().files.set_unreadable([last] { return last.disk().files.peek("lease") != nullptr; });
  }
  last.host->crash(last.bay, "it exited");
  EXPECT_TRUE(is_rebuilt_again());
  last.disk().files.set_unreadable({});
}

// The same with no attacker. The vaults come back, and the seat's other three hosts are sound throughout.
TEST_P(FullPools, VaultsAreAwayForSomePeriodsAndThenTheIncumbentsHostIsLost) {
  begin_with(4);
  const auto is_away = [](Site site) {
    return seat_of(site) < 2 && site % sites_per_seat >= 4 && site != warden_site(seat_of(site));
  };
  const u64 cut = stage().add_cut([=](Site from, Site to) {
    return (is_away(from) || is_away(to)) && from != warden_site(seat_of(to)) &&
           to != warden_site(seat_of(from));
  });
  ASSERT_NO_FATAL_FAILURE(seal_what_no_successor_gets());
  ASSERT_TRUE(eventually([&] { return status().kept.size() == 3; }, 4 * period));
  if (has_last_fault()) machines(seat).incumbent()->host->cut_power();
  stage().remove_cut(cut);
  heal();
  EXPECT_TRUE(is_rebuilt_again());
}

// No store takes the segments, and this seat's vault says that its store has them.
TEST_F(FullPools, AWipeOnALyingVaultsWordKeepsTheWindowOpenUntilTheSeatHasTheSegmentsAgain) {
  begin_with(3);
  for (Seat one = 0; one < 4; ++one) stage().stores_full_until[one] = never;
  ASSERT_NO_FATAL_FAILURE(seal_what_no_successor_gets());
  const SeatMachines::Room first = machines(seat).incumbent().value();
  const auto is_first_kept = [&] {
    return first.disk().last_lease && first.disk().last_lease->terms.incarnation == Incarnation{1};
  };
  const auto is_bounded = [&] {
    return machines(seat).warden()->window_of_vulnerability().length.has_value();
  };
  stage().run_for(4 * period);
  ASSERT_TRUE(is_first_kept());
  ASSERT_TRUE(is_bounded());

  ASSERT_TRUE(eventually([&] { return status().vaults.size() == 1; }));
  const Place place = status().vaults[0].place;
  Process* liar = machines(seat).hosts()[place.host]->process(place.bay);
  liar->hooks.report = [liar](FromProcess report) {
    std::get<VaultReport>(report).confirmed_below = 20;
    liar->report(std::move(report));
  };
  ASSERT_TRUE(eventually([&] { return !is_first_kept(); }));
  ASSERT_TRUE(
      eventually([&] { return machines(seat).hosts()[place.host]->process(place.bay) == nullptr; }, lease()));
  EXPECT_FALSE(is_bounded());
  machines(seat).stop_warden();
  machines(seat).boot_warden();
  EXPECT_FALSE(eventually(is_bounded, 2 * period));

  heal();
  stage().stores_full_until.clear();
  EXPECT_TRUE(eventually(is_bounded));
  EXPECT_TRUE(settles());
}

using SoakFullPools = FullPools;

// Only seat 3's vault takes the new segments. This seat's tells its warden that it has them, and so loses the
// seat's kept disks. Then the store that does have them is emptied.
TEST_F(SoakFullPools, ALyingVaultCostsOnlyItsOwnSeatsCopy) {
  begin_with(4);
  member().pay(std::vector(320, Payment{.debit = 0, .credit = 1, .amount = 1}));
  ASSERT_TRUE(eventually([&] { return report(0).archive.safe_below >= 20; }));
  order_blocks_through(report(1).executed + stage().cluster().genesis().checkpoint_blocks);
  stage().run_for(1s);
  const auto is_away = [](Site site) {
    return seat_of(site) < 3 && site % sites_per_seat >= 4 && site != warden_site(seat_of(site));
  };
  const u64 cut = stage().add_cut([=](Site from, Site to) {
    return (is_away(from) || is_away(to)) && from != warden_site(seat_of(to)) &&
           to != warden_site(seat_of(from));
  });
  member().pay(std::vector(640, Payment{.debit = 1, .credit = 0, .amount = 1}));
  ASSERT_TRUE(eventually([&] { return report(0).archive.sealed >= 60; }));
  order_blocks_through(report(1).executed + stage().cluster().genesis().checkpoint_blocks);
  stage().run_for(1s);
  bool lies = true;
  // No successor gets them, so the pools fill.
  const auto usual =
      std::exchange(stage().network.lets_through,
                    [](const FakeNode& /*from*/, const FakeNode& to, const PeerMessage& message) {
                      return to.lease().terms.role != Role::replica || !is<Chunks>(message);
                    });
  const auto lie_until = [&](Incarnation reached) {
    for (const auto& room : machines(seat).rooms()) {
      Process* process = room.process();
      if (process == nullptr || process->vault() == nullptr || process->hooks.report) continue;
      process->hooks.report = [&lies, process](FromProcess report) {
        if (lies) report = VaultReport{.serving = true, .sealed = 60, .confirmed_below = 60};
        process->report(std::move(report));
      };
    }
    return seated(seat) >= reached && seated(3) >= reached;
  };
  ASSERT_TRUE(eventually([&] { return lie_until(Incarnation{6}); }, 8 * period));
  ASSERT_LE(seated(0), Incarnation{4}) << "its pool is full, and its vault is honest";
  lies = false;
  stage().network.lets_through = usual;
  for (const auto& room : machines(3).rooms()) {
    if (room.process() == nullptr || room.process()->vault() == nullptr) continue;
    room.host->crash(room.bay, "it crashed");
  }
  machines(3).store().wipe();
  stage().remove_cut(cut);
  EXPECT_TRUE(eventually([&] { return report(1).archive.safe_below >= 60; }, 4 * period));
  EXPECT_TRUE(settles());
}

// No seat is hostile. The incumbent's host and the first successor's are sound throughout.
TEST_P(FullPools, ThePowerFailsAsAHandoverIsSignedAndThenTheNextSuccessorsHostIsLost) {
  begin_with(3);
  rebuild(seat);
  ASSERT_TRUE(eventually([&] { return status().rebuild_step == "handing over"; }));
  const u64 cut = stage().add_cut([](Site from, Site to) {
    return from == warden_site(seat) && to != warden_site(seat_of(to)) &&
           (seat_of(to) != seat || to == site_of(seat, 0));
  });
  ASSERT_TRUE(eventually([&] { return machines(seat).warden()->is_saved(); }));
  restart({seat});
  stage().remove_cut(cut);
  ASSERT_TRUE(
      eventually([&] { return status().successor && status().successor->incarnation == Incarnation{3}; }));
  const SeatMachines::Room next = room_of_successor();
  ASSERT_EQ(seated(seat), Incarnation{1});
  if (has_last_fault()) next.host->cut_power();
  EXPECT_TRUE(is_rebuilt_again());
}

// As Handovers.EverySeatIsReplacedBeforeASealedSegmentIsCopied, but with `up --kill-first`.
TEST_P(FullPools, PredecessorsThatWereKilledFirstHaveTheOnlyCopiesOfASegment) {
  begin_with(3, has_last_fault());
  drop([](Seat, Seat, const PeerMessage& message) { return is<Chunks>(message); });
  member().pay(std::vector(20, Payment{.debit = 0, .credit = 1, .amount = 1}));
  ASSERT_TRUE(eventually([&] { return report(0).archive.sealed == 1; }));
  order_blocks_through(Height{stage().cluster().genesis().checkpoint_blocks});
  stage().run_for(500ms);
  for (const Seat one : {0, 1, 2, 3}) {
    rebuild(one);
    ASSERT_TRUE(eventually([&] { return seated(one) > Incarnation{1} && machines(one).is_voting(); }));
    stage().run_for(500ms);
  }
  heal();
  stage().run_for(3 * period);
  EXPECT_TRUE(is_rebuilt_again());
  EXPECT_TRUE(settles());
}

INSTANTIATE_TEST_SUITE_P(, FullPools, testing::Bool(),
                         [](const auto& info) { return info.param ? "Fault" : "Control"; });

}  // namespace
}  // namespace keelhold::sim
