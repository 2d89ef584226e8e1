// Faults of witnesses beside other faults.

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

class TroubledWitnesses : public Scenario {
 protected:
  bool is_answered_within(Duration limit) {
    return eventually([&] { return member().is_answered(never); }, limit);
  }

  MemoryFiles& disk(Seat seat) { return machines(seat).incumbent()->disk().files; }

  void slow_down_witnesses(Seat seat, Duration sync) {
    for (const auto& host : machines(seat).hosts()) {
      if (host->witness().is_up()) host->witness().runtime()->options().log_sync = sync;
    }
  }

  // Seats 0 to 2 confirm a transfer that seat 3 misses. Then the power fails, and the disks of seats 0 and 1
  // come back from before it.
  void confirm_and_roll_back() {
    ASSERT_TRUE(settles());
    stage().run_for(2s);
    drop([](Seat from, Seat to, const PeerMessage& /*message*/) { return from == 3 || to == 3; });
    std::array<MemoryFiles, 2> old;
    for (const Seat seat : {0, 1}) old.at(seat).copy_from(disk(seat));
    // The first brings the other witnesses up to date, so that the second reaches only the preferred.
    order_blocks_through(report(1).executed + 1);
    pay();
    ASSERT_TRUE(stage().scheduler.run_until([&] { return member().is_answered(never); }, 2500ms));
    for (Seat seat = 0; seat < 4; ++seat) machines(seat).cut_power();
    heal();
    for (const Seat seat : {0, 1}) disk(seat).copy_from(old.at(seat));
  }

  void expect_to_wait_for_seat_two() {
    member().read(0);
    EXPECT_FALSE(is_answered_within(30s));
    for (Seat seat = 0; seat < 4; ++seat) machines(seat).boot();
    EXPECT_TRUE(settles());
  }
};

TEST_F(TroubledWitnesses, ASeatWhoseDisksAllTakeSecondsToSyncIsStillRebuilt) {
  begin();
  slow_down_witnesses(1, 2500ms);
  rebuild(1);
  EXPECT_TRUE(eventually([&] { return seated(1) > first_incarnation; }, 120s));
}

TEST_F(TroubledWitnesses, AClusterWhoseDisksAllTakeSecondsToSyncStillServes) {
  begin();
  for (Seat seat = 0; seat < 4; ++seat) slow_down_witnesses(seat, 2500ms);
  pay();
  EXPECT_TRUE(is_answered_within(120s));
}

TEST_F(TroubledWitnesses, OldDisksWhoseWardensHaveLostTheirStatesLoseNoTransfer) {
  begin();
  ASSERT_NO_FATAL_FAILURE(confirm_and_roll_back());
  for (const Seat seat : {0, 1}) machines(seat).warden_disk().wipe();
  for (const Seat seat : {0, 1, 3}) machines(seat).boot();
  expect_to_wait_for_seat_two();
}

// In each old seat one preferred witness is down, and the other's newer file has been cut short.
TEST_F(TroubledWitnesses, AFileThatWasCutShortIsNotTakenForAnOlderCopy) {
  begin();
  ASSERT_NO_FATAL_FAILURE(confirm_and_roll_back());
  for (const Seat seat : {0, 1}) {
    const std::vector<Host*> hosts = machines(seat).witnesses();
    for (const char* name : {"copy-0a", "copy-0b"}) {
      Bytes bytes = *hosts[0]->witness().files.peek(name);
      bytes.resize(4 * kib);
      hosts[0]->witness().files.put(name, bytes);
    }
    machines(seat).boot_all_but(*hosts[1]);
  }
  machines(3).boot();
  expect_to_wait_for_seat_two();
}

}  // namespace
}  // namespace keelhold::sim
