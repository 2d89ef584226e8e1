#include <gtest/gtest.h>

#include "unit/warden/seat_rig.hpp"

namespace keelhold {
namespace {

TEST(FirstHosts, OneThatStartsALittleLateCausesNoRebuild) {
  SeatRig rig([](WardenSettings& settings) { settings.period = 16min; });
  rig.hosts[0]->power_off();
  rig.run_for(8s);
  rig.hosts[0]->power_on();
  rig.run_for(20s);
  EXPECT_EQ(rig.seated, first_incarnation);
  EXPECT_NE(rig.process_of(first_incarnation), nullptr);
}

TEST(FirstHosts, OneThatStaysAwayIsReplaced) {
  SeatRig rig([](WardenSettings& settings) { settings.period = 16min; });
  rig.hosts[0]->power_off();
  EXPECT_TRUE(rig.run_until([&] { return rig.seated > first_incarnation; }, 25s));
}

}  // namespace
}  // namespace keelhold
