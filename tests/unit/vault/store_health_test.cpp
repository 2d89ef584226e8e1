#include "vault/store_health.hpp"

#include <gtest/gtest.h>

#include "fakes/fake_runtime.hpp"

namespace keelhold {
namespace {

TEST(StoreHealth, WritesThatHangAreTroubleAndTheVaultsOwnPauseIsNot) {
  fakes::Scheduler scheduler;
  fakes::FakeRuntime runtime{scheduler};
  StoreHealth health(runtime);
  const auto pass = [&](int polls, Duration gap) {
    for (int poll = 0; poll < polls; ++poll) {
      scheduler.run_for(gap);
      health.poll();
    }
  };
  health.on_offer_begun();
  pass(1, 1min);
  EXPECT_EQ(health.trouble(), StoreTrouble::none);
  pass(110, 100ms);
  EXPECT_EQ(health.trouble(), StoreTrouble::unwritable);
  health.on_offer_ended();
  health.on_written({});
  pass(110, 100ms);
  EXPECT_EQ(health.trouble(), StoreTrouble::none);
}

}  // namespace
}  // namespace keelhold
