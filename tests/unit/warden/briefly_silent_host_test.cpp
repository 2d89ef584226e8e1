// K37: a host that misses a few seconds at another's turn must not keep a vault or a door where it was.

#include <gtest/gtest.h>

#include "unit/warden/seat_rig.hpp"

namespace keelhold {
namespace {

// Two vault hosts that share a store, and two hosts for one door.
class BrieflySilentHost : public testing::TestWithParam<Role> {
 protected:
  std::vector<DiskStatus> processes() const {
    const WardenStatus status = rig.warden->status();
    if (GetParam() == Role::vault) return status.vaults;
    std::vector<DiskStatus> doors;
    for (const DoorStatus& door : status.doors) doors.push_back(door.process);
    return doors;
  }

  bool has_successor_within(Duration limit) {
    return rig.run_until([&] { return processes().back().incarnation > serving.incarnation; }, limit);
  }

  // Cuts the other host's power so long before a turn, and runs until that turn has passed.
  RigHost& lose_other_host(Duration before_turn) {
    rig.run_for(1s);
    serving = processes().back();
    RigHost& other = *rig.hosts[serving.place.host];
    EXPECT_TRUE(has_successor_within(2 * rig.settings.period));
    serving = processes().back();
    rig.run_for(rig.settings.period - before_turn);
    other.power_off();
    rig.run_for(before_turn + 500ms);
    return other;
  }

  bool is_late() const { return rig.has_alarm("vault_rebuild_late") || rig.has_alarm("door_rebuild_late"); }

  SeatRig rig{[](WardenSettings& settings) {
                settings.shared_store = true;
                settings.doors = 1;
              },
              2};
  DiskStatus serving;
};

TEST_P(BrieflySilentHost, IsWaitedFor) {
  lose_other_host(4s).power_on();
  ASSERT_TRUE(has_successor_within(2s));
  EXPECT_NE(processes().back().place.host, serving.place.host);
}

TEST_P(BrieflySilentHost, MakesNoRebuildLateIfItStaysAway) {
  lose_other_host(4s);
  ASSERT_TRUE(has_successor_within(4s));
  EXPECT_FALSE(rig.run_until([&] { return is_late(); }, 3 * rig.settings.period));
}

TEST_P(BrieflySilentHost, IsNotWaitedForOnceItHasLongBeenSilent) {
  lose_other_host(8s);
  EXPECT_GT(processes().back().incarnation, serving.incarnation);
}

INSTANTIATE_TEST_SUITE_P(VaultAndDoor, BrieflySilentHost, testing::Values(Role::vault, Role::door));

}  // namespace
}  // namespace keelhold
