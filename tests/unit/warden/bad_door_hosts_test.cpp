// Door hosts that answer but cannot run a door (wrong clock, bad images) must not be the only ones tried.

#include <gtest/gtest.h>

#include "unit/warden/seat_rig.hpp"

namespace keelhold {
namespace {

// One door, and three hosts with two bays each.
class BadDoorHosts : public testing::Test {
 protected:
  bool serves() const {
    return std::ranges::any_of(rig.warden->status().doors, [](const DoorStatus& door) {
      return door.process.door && door.process.door->serving;
    });
  }

  testing::AssertionResult serves_in_spite_of(std::initializer_list<HostId> bad_hosts) {
    if (!rig.run_until([&] { return serves(); }, 1s)) return testing::AssertionFailure() << "at the start";
    // As an agent does whose clock disagrees with the start of a lease.
    const auto end_their_doors = [&] {
      for (const HostId host : bad_hosts) {
        rig.hosts[host]->doors_serve = false;
        for (const Bay bay : {0, 1}) {
          if (rig.hosts[host]->processes.contains(bay)) rig.hosts[host]->kill(bay);
        }
      }
    };
    for (Duration passed{}; passed < 1h; passed += 200ms) {
      end_their_doors();
      rig.run_for(200ms);
      if (passed > 1s && serves()) return testing::AssertionSuccess();
    }
    return testing::AssertionFailure() << "no door has served for an hour, and a sound host is idle";
  }

  SeatRig rig{[](WardenSettings& settings) {
                settings.doors = 1;
                settings.period = 16min;
              },
              3};
};

TEST_F(BadDoorHosts, TheDoorMovesToTheOneThatWorks) {
  EXPECT_TRUE(serves_in_spite_of({6, 7}));
}

TEST_F(BadDoorHosts, ControlWithOneBadHost) {
  EXPECT_TRUE(serves_in_spite_of({6}));
}

}  // namespace
}  // namespace keelhold
