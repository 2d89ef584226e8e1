// Whole seats come back from snapshots: each replica's disk together with its witnesses' copies. Nobody is
// hostile, and one true disk exists throughout.

#include "fakes/known_bug.hpp"
#include "scenario/scenario.hpp"
#include "sim/disaster.hpp"

namespace keelhold::sim {
namespace {

class RestoredSeats : public Scenario {
 protected:
  void back_up_replica(Seat seat) { backups_.push_back({back_up(machines(seat).incumbent()->disk().files)}); }

  void back_up_seat(Seat seat) { std::ranges::copy(machines(seat).snapshot(), std::back_inserter(backups_)); }

  void cut_all_power_and_restore() {
    for (const auto& seat : world().seats) seat->cut_power();
    restore();
  }

  void restore() {
    for (const MachineSnapshot& backup : std::exchange(backups_, {})) backup.restore();
  }

  void confirm_without(Seat away) {
    drop([=](Seat from, Seat to, const PeerMessage& /*message*/) { return from == away || to == away; });
    pay();
    ASSERT_TRUE(is_answered_within(3s));
  }

  bool is_answered_within(Duration limit) {
    return eventually([&] { return member().is_answered(never); }, limit);
  }

 private:
  std::vector<MachineSnapshot> backups_;
};

TEST_F(RestoredSeats, TwoWaitForTheOnlySeatThatHasAConfirmedTransfer) {
  begin();
  ASSERT_TRUE(settles());
  stage().run_for(2s);
  for (const Seat seat : {0, 1}) back_up_seat(seat);
  ASSERT_NO_FATAL_FAILURE(confirm_without(3));
  cut_all_power_and_restore();
  heal();
  for (const Seat seat : {0, 1, 3}) machines(seat).boot();

  member().read(0);
  EXPECT_FALSE(is_answered_within(30s));
  ASSERT_EQ(stage().failure(), std::nullopt);
  for (const Seat seat : {0, 1, 3}) EXPECT_TRUE(machines(seat).awaits_seats());
  machines(2).boot();
  EXPECT_TRUE(settles());
  EXPECT_TRUE(
      eventually([&] { return std::ranges::none_of(world().seats, &SeatMachines::awaits_seats); }, 1s));
}

TEST_F(RestoredSeats, ASureSeatThatMissedTheTransferIsNotEnough) {
  begin();
  ASSERT_TRUE(settles());
  stage().run_for(2s);
  for (const Seat seat : {0, 1}) back_up_seat(seat);
  ASSERT_NO_FATAL_FAILURE(confirm_without(3));
  restore();
  heal();
  drop([](Seat from, Seat to, const PeerMessage& /*message*/) { return from == 2 || to == 2; });
  for (const Seat seat : {0, 1}) machines(seat).boot();
  member().read(0);
  EXPECT_FALSE(is_answered_within(30s));
  heal();
  EXPECT_TRUE(settles());
}

TEST_F(RestoredSeats, OneFromBeforeItsHandoverIsRebuiltUnaided) {
  begin();
  ASSERT_TRUE(settles());
  back_up_seat(1);
  rebuild(1);
  ASSERT_TRUE(eventually([&] { return seated(1) > first_incarnation; }));
  ASSERT_TRUE(settles());
  restore();
  machines(1).boot();
  pay();
  EXPECT_TRUE(is_answered_within(3s));
  ASSERT_TRUE(eventually([&] { return machines(1).is_voting(); }));
  silence(2);
  EXPECT_TRUE(settles());
}

TEST_F(RestoredSeats, OneFromBeforeItsRebuildHoldsUpNobodyAfterAPowerCut) {
  begin();
  ASSERT_TRUE(settles());
  back_up_seat(1);
  rebuild(1);
  ASSERT_TRUE(eventually([&] { return seated(1) > first_incarnation; }));
  ASSERT_TRUE(settles());
  cut_all_power_and_restore();
  for (const auto& seat : world().seats) seat->boot();
  pay();
  EXPECT_TRUE(is_answered_within(30s));
  ASSERT_TRUE(eventually([&] { return machines(1).is_voting(); }));
  silence(2);
  EXPECT_TRUE(settles());
}

// Seat 1 is restored, but for the host of its replica. Only that host's record names the replica's disk.
class ForgottenMember : public RestoredSeats {
 protected:
  void restore_all_but_its_host() {
    begin();
    ASSERT_TRUE(settles());
    back_up_seat(1);
    for (int count = 0; count < 2; ++count) {
      const Incarnation before = seated(1);
      rebuild(1);
      ASSERT_TRUE(eventually([&] { return seated(1) > before && machines(1).is_voting(); }));
      stage().run_for(3s);
    }
    its_host = machines(1).incumbent().value().host;
    const MachineSnapshot latest = its_host->snapshot();
    cut_all_power_and_restore();
    latest.restore();
    for (const Seat seat : {0, 2, 3}) machines(seat).boot();
    pay();
  }

  bool raises(std::string_view name) {
    return machines(1).has_alarm([&](const Alarm& alarm) { return alarm.name == name; });
  }

  Host* its_host = nullptr;
};

TEST_F(ForgottenMember, IsNotCalledUnfitWhileAHostThatMayHaveItsDiskIsAway) {
  ASSERT_NO_FATAL_FAILURE(restore_all_but_its_host());
  machines(1).boot_all_but(*its_host);
  EXPECT_FALSE(is_answered_within(30s));
  ASSERT_TRUE(waits_for_the_word({0, 2}));
  EXPECT_TRUE(is_answered_within(5s));
}

TEST_F(ForgottenMember, NorWhileAHostHasAnUnknownDisk) {
  ASSERT_NO_FATAL_FAILURE(restore_all_but_its_host());
  its_host->lose_record();
  machines(1).boot();
  EXPECT_FALSE(is_answered_within(30s));
  EXPECT_TRUE(raises("unknown_disk"));
  EXPECT_TRUE(raises("replica_faulty"));
  EXPECT_FALSE(raises("votes_lost")) << "the others may merely be slow";
  EXPECT_TRUE(eventually([&] { return raises("votes_lost"); }, 2min));
  ASSERT_TRUE(waits_for_the_word({0, 2}));
  EXPECT_TRUE(is_answered_within(5s));
  EXPECT_TRUE(eventually([&] { return !raises("votes_lost"); }, 2s));
}

TEST_F(ForgottenMember, WhoseHostAloneIsTrueHoldsUpNobodyAfterAPowerCut) {
  ASSERT_NO_FATAL_FAILURE(restore_all_but_its_host());
  machines(1).boot();
  {
    const KnownBug known("G1120");
    EXPECT_TRUE(is_answered_within(30s));
  }
  ASSERT_TRUE(waits_for_the_word({0, 2}));
  EXPECT_TRUE(settles());
}

// The member that answers for seat 1 has nothing to show, so the other two must still wait for seat 2.
TEST_F(RestoredSeats, OneThatHasLostItsMemberVouchesForNobody) {
  begin();
  ASSERT_TRUE(settles());
  back_up_seat(1);
  rebuild(1);
  ASSERT_TRUE(eventually([&] { return seated(1) > first_incarnation; }));
  ASSERT_TRUE(settles());
  stage().run_for(2s);
  back_up_seat(0);
  ASSERT_NO_FATAL_FAILURE(confirm_without(3));
  cut_all_power_and_restore();
  heal();
  for (const Seat seat : {0, 1, 3}) machines(seat).boot();
  member().read(0);
  EXPECT_FALSE(is_answered_within(30s));
  ASSERT_TRUE(machines(1).incumbent());
  EXPECT_EQ(report(1).phase, ReplicaPhase::unfit);
  machines(2).boot();
  EXPECT_TRUE(settles());
}

// As with a short lease, most of which goes on reading the disk.
TEST_F(RestoredSeats, TheAlarmComesThoughNoProcessWaitsForLong) {
  begin();
  cut_all_power_and_restore();
  for (const Seat seat : {0, 1, 2}) machines(seat).boot();
  const SeatMachines::Room room = machines(0).incumbent().value();
  bool has_asked = false;
  for (int processes = 0; processes < 3; ++processes) {
    room.host->crash(room.bay, "it crashed");
    ASSERT_TRUE(eventually([&] { return room.process() != nullptr; }));
    stage().run_for(4s);
    has_asked = machines(0).awaits_seats();
  }
  EXPECT_TRUE(has_asked);
  ASSERT_TRUE(waits_for_the_word({0, 1}));
  EXPECT_TRUE(settles());
}

TEST_F(RestoredSeats, RecoverNamesOnlyTheSeatThatHasEverything) {
  begin();
  ASSERT_TRUE(settles());
  back_up_seat(2);
  machines(3).cut_power();
  ASSERT_NO_FATAL_FAILURE(
      order_blocks_through(report(1).executed + 10 * world().plan.shape.checkpoint_blocks));
  back_up_seat(0);
  ASSERT_NO_FATAL_FAILURE(
      order_blocks_through(report(1).executed + 10 * world().plan.shape.checkpoint_blocks));
  cut_all_power_and_restore();
  const Wreck wreck{.disks = copy_disks(world(), stage().random()), .witnesses = copy_witnesses(world())};
  std::vector<Entry> journal;
  const auto refused = salvage_journal(
      stage(), {.disks = wreck.survivors(), .opening_keys = stage().keys.gateway_keys()}, journal);
  ASSERT_FALSE(refused);
  EXPECT_NE(refused.error().message.find("seats {1} claim"), std::string::npos) << refused.error().message;
}

TEST_F(RestoredSeats, OneTrueDiskIsEnoughHoweverOldTheOthersAre) {
  begin();
  ASSERT_TRUE(settles());
  stage().run_for(2s);
  for (const Seat seat : {0, 1, 2}) back_up_replica(seat);
  ASSERT_NO_FATAL_FAILURE(
      order_blocks_through(report(1).executed + 20 * world().plan.shape.checkpoint_blocks));
  cut_all_power_and_restore();
  for (const auto& seat : world().seats) seat->boot();
  EXPECT_TRUE(settles());
}

}  // namespace
}  // namespace keelhold::sim
