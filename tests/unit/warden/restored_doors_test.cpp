// Replicas link with no door that is older than one they have known.

#include <gtest/gtest.h>

#include "unit/warden/seat_rig.hpp"

namespace keelhold {
namespace {

Incarnation newest_door(const SeatRig& rig) {
  Incarnation newest;
  for (const DoorStatus& door : rig.warden->status().doors)
    newest = std::max(newest, door.process.incarnation);
  return newest;
}

TEST(RestoredDoors, SoonOutrankThoseThatTheSnapshotLacks) {
  SeatRig rig([](WardenSettings& settings) { settings.doors = 2; }, 2);
  rig.run_for(5s);
  fakes::MemoryFiles snapshot;
  snapshot.copy_from(rig.files);

  for (int restores = 0; restores < 2; ++restores) {
    rig.run_for(5min);
    const Incarnation known = newest_door(rig);
    ASSERT_GT(known, Incarnation{20});
    rig.kill_warden();
    rig.files.copy_from(snapshot);
    for (const auto& host : rig.hosts) {
      host->power_off();
      host->lose_record();
      host->doors_serve = false;
      host->power_on();
    }
    rig.start_warden();
    EXPECT_TRUE(rig.run_until([&] { return newest_door(rig) > known; }, 30s));
    for (const auto& host : rig.hosts) host->doors_serve = true;
  }
}

}  // namespace
}  // namespace keelhold
