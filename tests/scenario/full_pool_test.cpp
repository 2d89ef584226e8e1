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
  member().pay(std::vector(320, Payment{.debit = 0, .credit = 1, .amount = 1}));
  ASSERT_TRUE(eventually([&] { return report(0).archive.safe_below >= 20; }));
  order_blocks_through(report(1).executed + stage().cluster().genesis().checkpoint_blocks);
  stage().run_for(1s);
  const auto is_away = [](Site site) {
    return seat_of(site) < 2 && site % sites_per_seat >= 4 && site != warden_site(seat_of(site));
  };
  const u64 cut = stage().add_cut([=](Site from, Site to) {
    return (is_away(from) || is_away(to)) && from != warden_site(seat_of(to)) &&
           to != warden_site(seat_of(from));
  });
  ASSERT_TRUE(eventually([&] { return status().kept.size() == 3; }, 4 * period));
  if (has_last_fault()) machines(seat).incumbent()->host->cut_power();
  stage().remove_cut(cut);
  EXPECT_TRUE(is_rebuilt_again());
}

using SoakFullPools = FullPools;

// Only seat 3's vault takes the new segments. This seat's tells its warden that it has them, and so loses the
// seat's kept disks. Then the vault that does have them is emptied.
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
  bool lies = true;
  const auto lie_until = [&](Incarnation reached) {
    for (const auto& room : machines(seat).rooms()) {
      Process* process = room.process();
      if (process == nullptr || process->vault() == nullptr || process->hooks.report) continue;
      process->hooks.report = [&lies, process](FromProcess report) {
        auto& said = std::get<VaultReport>(report);
        if (lies) said.sealed = said.held_below = 60;
        process->report(std::move(report));
      };
    }
    return seated(seat) >= reached && seated(3) >= reached;
  };
  ASSERT_TRUE(eventually([&] { return lie_until(Incarnation{6}); }, 8 * period));
  ASSERT_LE(seated(0), Incarnation{4}) << "its pool is full, and its vault is honest";
  lies = false;
  for (const auto& room : machines(3).rooms()) {
    if (room.process() == nullptr || room.process()->vault() == nullptr) continue;
    room.host->crash(room.bay, "it crashed");
    room.disk().files.wipe();
    room.disk().spoiled = true;
  }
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
  drop([](Seat, Seat, const PeerMessage& message) { return is<Slice>(message); });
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
