// No successor admits to holding the segments, so every predecessor's disk is kept.

#include <gtest/gtest.h>

#include "unit/warden/seat_rig.hpp"

namespace keelhold {
namespace {

class KeptDisks : public testing::Test {
 protected:
  KeptDisks() {
    rig.archives_hold_the_rest = false;
    rig.sealed = 5;
  }

  bool keeps_the_first() { return rig.host_of(Incarnation{1}) != nullptr; }

  SeatRig rig;
};

TEST_F(KeptDisks, OneMakesRoomOnlyOnceTheVaultHoldsTheJournal) {
  rig.stores_fill = false;
  rig.run_for(3min);
  ASSERT_TRUE(rig.has_alarm("no_free_host"));
  EXPECT_TRUE(keeps_the_first());
  const Incarnation before = rig.seated;
  rig.stores_fill = true;
  EXPECT_TRUE(rig.run_until([&] { return rig.seated > before; }, 10s));
  EXPECT_FALSE(keeps_the_first());
}

TEST_F(KeptDisks, NoneMakesRoomBeforeAQuorumHasItsHandover) {
  rig.seats_that_sync = 2;
  rig.run_for(3min);
  ASSERT_TRUE(rig.has_alarm("no_free_host"));
  EXPECT_TRUE(keeps_the_first());
}

}  // namespace
}  // namespace keelhold
