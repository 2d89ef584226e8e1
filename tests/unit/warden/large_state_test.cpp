// A warden allows more time for a state of gigabytes.

#include <gtest/gtest.h>

#include "unit/warden/seat_rig.hpp"

namespace keelhold {
namespace {

void fill_three_gigabytes(BayReport& bay) {
  if (bay.process) bay.process->usage.resident_bytes = 3000 * mib;
}

void use_default_period(WardenSettings& settings) {
  settings.period = 16min;
}

// With a small state it has 60 s.
TEST(LargeStates, ASuccessorHasLongerToGetReadyButNotForEver) {
  SeatRig rig(use_default_period);
  rig.tamper_bay = fill_three_gigabytes;
  rig.successors_get_ready = false;
  ASSERT_TRUE(rig.run_until([&] { return rig.process_of({2}) != nullptr; }, 16min));
  rig.run_for(150s);
  EXPECT_NE(rig.process_of({2}), nullptr);
  rig.run_for(20s);
  EXPECT_EQ(rig.process_of({2}), nullptr);
}

// With a small state it has 30 s.
TEST(LargeStates, AReplicaHasLongerToReadItsDiskButNotForEver) {
  SeatRig rig(use_default_period);
  rig.tamper_bay = fill_three_gigabytes;
  rig.handovers_commit = false;
  rig.run_for(5s);
  rig.hosts[0]->disks.at(0).hangs = true;
  rig.crash({1});
  rig.run_for(5s);
  ASSERT_NE(rig.process_of({1}), nullptr);
  const auto is_given_up = [&, key = rig.process_of({1})->key] {
    return rig.process_of({1}) == nullptr || rig.process_of({1})->key != key;
  };
  EXPECT_FALSE(rig.run_until(is_given_up, 120s));
  EXPECT_TRUE(rig.run_until(is_given_up, 20s));
}

}  // namespace
}  // namespace keelhold
