// One failure does not put a door's successor on its predecessor's host.

#include <gtest/gtest.h>

#include "unit/warden/seat_rig.hpp"

namespace keelhold {
namespace {

// Two hosts with two bays each. With two doors, the other host's only room is the bay that has just failed.
class FreshDoorHost : public testing::TestWithParam<u16> {
 protected:
  FreshDoorHost() { rig.run_for(500ms); }

  std::vector<DiskStatus> processes() const {
    std::vector<DiskStatus> found;
    for (const DoorStatus& door : rig.warden->status().doors) {
      const Place place = door.process.place;
      if (door.door == 0 && rig.hosts[place.host]->processes.contains(place.bay))
        found.push_back(door.process);
    }
    return found;
  }

  void kill(const DiskStatus& process) { rig.hosts[process.place.host]->kill(process.place.bay); }

  void kill_next_successor() {
    ASSERT_TRUE(rig.run_until([&] { return processes().size() == 2; }, 21s));
    kill(processes().back());
  }

  HostId host_after(const DiskStatus& old) {
    EXPECT_TRUE(rig.run_until(
        [&] { return !processes().empty() && processes().front().incarnation != old.incarnation; }, 35s));
    return processes().at(0).place.host;
  }

  SeatRig rig{[](WardenSettings& settings) { settings.doors = GetParam(); }, 2};
};

TEST_P(FreshDoorHost, OutlastsOneFailedSuccessor) {
  const DiskStatus old = processes().at(0);
  kill_next_successor();
  EXPECT_NE(host_after(old), old.place.host);
}

TEST_P(FreshDoorHost, OutlastsACrashOfTheDoorBefore) {
  const DiskStatus crashed = processes().at(0);
  kill(crashed);
  ASSERT_NE(host_after(crashed), crashed.place.host);
  const DiskStatus old = processes().at(0);
  EXPECT_NE(host_after(old), old.place.host);
}

TEST_P(FreshDoorHost, IsGivenUpAfterTwoFailedSuccessors) {
  const DiskStatus old = processes().at(0);
  kill_next_successor();
  kill_next_successor();
  EXPECT_EQ(host_after(old), old.place.host);
}

INSTANTIATE_TEST_SUITE_P(Doors, FreshDoorHost, testing::Values(1, 2));

}  // namespace
}  // namespace keelhold
