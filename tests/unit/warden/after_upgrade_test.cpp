// An upgrade names the host of the seat's last old replica, which may be the only one to know that it is
// stale.

#include <gtest/gtest.h>

#include "unit/warden/seat_rig.hpp"
#include "warden/state.hpp"

namespace keelhold {
namespace {

class AfterAnUpgrade : public testing::Test {
 protected:
  AfterAnUpgrade() {
    rig.doors_answer = false;
    rig.hosts[old_host]->power_off();
    rig.kill_warden();
    rig.run_for(1s);
    WardenState state = load_state(rig.settings, rig.files).value();
    state.unsurveyed = {old_host};
    EXPECT_TRUE(save_state(state, rig.files));
    rig.start_warden();
    rig.run_for(1min);
  }

  bool starts_a_replica() {
    return rig.run_until([&] { return !rig.replica_grants.empty(); }, 10s);
  }

  static constexpr HostId old_host = 1;
  SeatRig rig;
};

TEST_F(AfterAnUpgrade, TheFirstReplicaWaitsForThatHost) {
  EXPECT_FALSE(starts_a_replica());
  rig.hosts[old_host]->power_on();
  EXPECT_TRUE(starts_a_replica());
}

TEST_F(AfterAnUpgrade, OrUntilTheOtherSeatsServe) {
  EXPECT_FALSE(starts_a_replica());
  rig.doors_answer = true;
  EXPECT_TRUE(starts_a_replica());
}

}  // namespace
}  // namespace keelhold
