#include "consensus/tag_keys.hpp"

#include <gtest/gtest.h>

#include "fakes/fake_process.hpp"

namespace keelhold {
namespace {

struct TagKeySweeps : testing::Test, fakes::FakeProcess {
  void admit(u64 count) {
    while (count-- > 0) admitted.push_back(fakes::test_key("gateway", admitted.size()).public_key());
  }
  void sweep() {
    tag_keys.sweep(admitted.size(), [&](GatewayId gateway) { return admitted[gateway]; });
  }
  std::size_t derived() const {
    return std::ranges::count_if(admitted,
                                 [&](const PublicKey& key) { return !tag_keys.gateways_with(key).empty(); });
  }

  std::vector<PublicKey> admitted;
};

// Nothing calls it again while a restart replays its log.
TEST_F(TagKeySweeps, TheFirstDerivesEveryKey) {
  admit(300);
  sweep();
  settle();
  EXPECT_EQ(derived(), 300U);
}

TEST_F(TagKeySweeps, AreWarmOnlyWithTheKeysThatWereAdmittedDuringTheFirst) {
  admit(100);
  sweep();
  admit(200);
  for (int turn = 0; turn < 1000 && !tag_keys.is_warm(); ++turn) {
    EXPECT_TRUE(tag_keys.is_worth_waiting_for());
    settle(100us);
    sweep();
  }
  EXPECT_TRUE(tag_keys.is_warm());
  EXPECT_FALSE(tag_keys.is_worth_waiting_for());
  EXPECT_EQ(derived(), 300U);
}

TEST_F(TagKeySweeps, AreNotWaitedForLongOnAHostWithoutTimeForThem) {
  runtime.stall_bulk_read(1h);
  admit(100);
  sweep();
  settle(100ms);
  sweep();
  EXPECT_FALSE(tag_keys.is_warm());
  EXPECT_FALSE(tag_keys.is_worth_waiting_for());
}

TEST_F(TagKeySweeps, LaterOnesTakeAFewKeysEachAndGoRound) {
  sweep();
  sweep();
  ASSERT_TRUE(tag_keys.is_warm());
  admit(150);
  for (const std::size_t expected : {64, 128, 150}) {
    sweep();
    settle();
    EXPECT_EQ(derived(), expected);
  }
  admitted[0] = fakes::test_key("another").public_key();
  sweep();
  settle();
  EXPECT_EQ(derived(), 150U);
}

}  // namespace
}  // namespace keelhold
