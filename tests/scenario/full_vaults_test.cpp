// What no store has room for stays on the replicas' disks, so they must refuse transfers before those are
// full.

#include "fakes/alarm_course.hpp"
#include "scenario/stores.hpp"

namespace keelhold::sim {
namespace {

using FullVaults = StoreScenario;

constexpr u64 two_segments = 2 * 16 * EntryFrame::encoded_bytes;

TEST_F(FullVaults, TransfersAreRefusedWhileTheStoresAreFull) {
  Plan plan = calm_plan({.vault_hosts = 2, .opening = opening});
  plan.wardens.unsafe_history_bytes = two_segments;
  begin_with_segments(plan, 16);
  for (Seat seat = 0; seat < 4; ++seat) set_full(seat, true);
  seal(4);
  ASSERT_TRUE(eventually([&] { return has_alarm(0, "store_full"); }));
  stage().run_for(5s);
  const u64 before = report(0).journal_size;
  member().pay(std::vector(40 * 16, Payment{.debit = 0, .credit = 1, .amount = 1}));
  stage().run_for(5s);
  EXPECT_EQ(report(0).journal_size, before);
  for (Seat seat = 0; seat < 4; ++seat) set_full(seat, false);
  EXPECT_TRUE(settles());
}

TEST_F(FullVaults, DoorsRefuseTransfersOnlyWhileMoreThanFSeatsVaultsAreAway) {
  Plan plan = calm_plan(
      {.opening = {.accounts = 4, .gateways = 2, .institutions = 2, .balance = 2000}, .door_hosts = 2});
  plan.wardens.doors = 1;
  plan.wardens.unsafe_history_bytes = two_segments;
  begin(plan);
  const auto cut_off_vaults = [&](Seat seat) {
    for (const auto& host : machines(seat).hosts()) {
      if (host->role() != Role::vault) continue;
      stage().add_cut([site = host->site()](Site from, Site to) { return from == site || to == site; });
    }
  };
  const auto entries_made_by = [&](std::size_t payments) {
    const u64 before = report(0).journal_size;
    member().pay(std::vector(payments, Payment{.debit = 0, .credit = 1, .amount = 1}));
    stage().run_for(3s);
    return report(0).journal_size - before;
  };
  cut_off_vaults(3);
  EXPECT_EQ(entries_made_by(64), 64U);
  EXPECT_EQ(entries_made_by(16), 16U);
  cut_off_vaults(2);
  entries_made_by(64);
  EXPECT_EQ(entries_made_by(16), 0U);
  const Request read = stage().keys.read_request(1, {ReadMember{}});
  submit(0, TestCluster::gateway_key(1), read);
  EXPECT_TRUE(eventually([&] { return result_of(read).has_value(); }));
  stage().remove_cuts();
  EXPECT_TRUE(settles());
}

TEST_F(FullVaults, AnAlarmSaysForHowLongTransfersAreRefused) {
  Plan plan = calm_plan({.vault_hosts = 2, .opening = opening});
  plan.wardens.unsafe_history_bytes = two_segments;
  begin_with_segments(plan, 16);
  fakes::AlarmCourse course(stage().scheduler, [this] { return status(2).alarms; });
  course.begins_and_ends("transfers_refused", [&](bool is_on) {
    for (const Seat seat : {0, 1}) set_full(seat, is_on);
    if (is_on) seal(4);
  });
}

TEST_F(FullVaults, ANewDoorHearsOfItBeforeItOpens) {
  Plan plan = calm_plan(
      {.opening = {.accounts = 4, .gateways = 2, .institutions = 2, .balance = 2000}, .door_hosts = 2});
  plan.wardens.doors = 1;
  plan.wardens.unsafe_history_bytes = two_segments;
  begin(plan);
  for (const Seat seat : {2, 3}) {
    for (const auto& host : machines(seat).hosts()) {
      if (host->role() != Role::vault) continue;
      stage().add_cut([site = host->site()](Site from, Site to) { return from == site || to == site; });
    }
  }
  member().pay(std::vector(64, Payment{.debit = 0, .credit = 1, .amount = 1}));
  stage().run_for(3s);
  const u64 before = report(0).journal_size;
  // A door that has lost its links has forgotten what they said, as if it were new.
  for (int round = 0; round < 5; ++round) {
    Process& door = door_of(1);
    stage().network.reset_links([&](const FakeNode& one, const FakeNode& other) {
      return &one == &door.node() || &other == &door.node();
    });
    ASSERT_TRUE(eventually([&] { return !door.door()->report().serving; }));
    ASSERT_TRUE(eventually([&] { return door.door()->report().serving; }));
    const u64 refused = door.door()->report().shed;
    inject(door, TestCluster::gateway_key(1).public_key(), stage().keys.request(1, {MakeTransfer{1, 0, 1}}));
    stage().run_for(1130ms);
    EXPECT_GT(door.door()->report().shed, refused);
  }
  EXPECT_EQ(report(0).journal_size, before);
}

TEST_F(FullVaults, ADoorDoesNotTakeOneReplicasWordForIt) {
  begin_with_doors();
  Process& liar = take_over(1);
  int lies = 0;
  liar.hooks.send_to_peer = [&](PeerId peer, PeerMessage message) {
    if (auto* news = std::get_if<ClusterNews>(std::get_if<DoorLinkMessage>(&message))) {
      news->is_full = true;
      ++lies;
    }
    liar.node().send_to(peer, message);
  };
  stage().run_for(3s);
  ASSERT_GT(lies, 0);
  const Request request = stage().keys.request(1, {MakeTransfer{1, 0, 1}});
  submit(1, TestCluster::gateway_key(1), request);
  EXPECT_TRUE(eventually([&] { return result_of(request).has_value(); }));
  liar.hooks = {};
}

}  // namespace
}  // namespace keelhold::sim
