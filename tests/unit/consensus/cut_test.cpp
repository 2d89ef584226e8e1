#include "consensus/cut.hpp"

#include <gtest/gtest.h>

#include "consensus/context.hpp"
#include "consensus/delay_gauge.hpp"
#include "fakes/test_cluster.hpp"

namespace keelhold {
namespace {

constexpr RunId first_run{1, 1};

Tip tip(u64 number, u8 name) {
  return {{}, first_run, number, {name}};
}

// A summary that lists, in lane 0, batches whose digests start with these bytes.
SharedSummary listing(u64 first, const std::vector<u8>& names, Time time = {}, RunId run = first_run) {
  Summary summary{.time = time, .lanes = {{.run = run}}};
  summary.lanes[0].first = first;
  for (const u8 name : names) summary.lanes[0].digests.push_back(Digest{name});
  return std::make_shared<const SignedSummary>(SignedSummary{summary});
}

class Cut : public testing::Test {
 protected:
  Tip tip_of(const Summaries& summaries) const {
    return tip_in(certified_tips(keys.cluster(), summaries), {});
  }

  fakes::TestCluster keys;
};

TEST_F(Cut, IsTheHighestBatchThatAQuorumLists) {
  EXPECT_EQ(tip_of({listing(1, {1, 2, 3}), listing(1, {1, 2}), listing(2, {2, 3}), listing(1, {1})}),
            tip(2, 2));
}

TEST_F(Cut, NeedsAQuorumForTheSameBatchNotJustTheSameNumber) {
  EXPECT_EQ(tip_of({listing(1, {1, 2}), listing(1, {1, 2}), listing(1, {1, 9}), listing(1, {1, 9})}),
            tip(1, 1));
  EXPECT_EQ(tip_of({listing(1, {1}), listing(1, {1})}), Tip{});
}

TEST_F(Cut, NeedsAQuorumInOneRunAndIsItsOpeningUntilThatListsABatch) {
  EXPECT_EQ(tip_of({listing(1, {1}), listing(1, {1}), listing(1, {1}, {}, {1, 2})}), Tip{});
  EXPECT_EQ(tip_of({listing(1, {1}), listing(1, {1}), listing(1, {})}), tip(0, 0));
}

TEST(Tips, ALaterRunIsBeyondEveryBatchOfAnEarlier) {
  Tips known{tip(9, 9)};
  const Tip opened{{}, {1, 2}};
  const Tip elsewhere{{0, 1}, first_run};
  EXPECT_TRUE(advances({opened}, known));
  raise_tips(known, {opened, elsewhere});
  EXPECT_FALSE(advances({tip(10, 10)}, known));
  raise_tips(known, {tip(10, 10)});
  EXPECT_EQ(known, (Tips{opened, elsewhere}));
}

TEST_F(Cut, IsNotHiddenByOneSeatsWildClaim) {
  EXPECT_EQ(tip_of({listing(u64{1} << 60, {7}), listing(5, {5}), listing(5, {5}), listing(5, {5})}),
            tip(5, 5));
}

TEST(DelayGauge, FollowsTheNetworkButNotALiar) {
  const fakes::TestCluster keys;
  DelayGauge gauge(keys.cluster(), 0);
  const auto feed = [&](Duration honest, Duration liar) {
    for (int round = 0; round < 32; ++round) {
      gauge.on_sample(1, honest / 2);
      gauge.on_sample(2, honest);
      gauge.on_sample(3, liar);
    }
  };
  feed(2ms, 1h);
  EXPECT_EQ(gauge.delay(), 2ms);
  feed(30ms, 0ms);
  EXPECT_EQ(gauge.delay(), 15ms);
}

TEST(DelayGauge, TheJitterFollowsHonestStallsButNotALiars) {
  const fakes::TestCluster keys;
  DelayGauge gauge(keys.cluster(), 0);
  const auto feed = [&](Duration honest_stall, Duration liars_stall) {
    for (int round = 1; round <= 5000; ++round) {
      for (const Seat seat : {1, 2}) gauge.on_sample(seat, 2ms + (round % 100 == 0 ? honest_stall : 0ms));
      gauge.on_sample(3, 2ms + (round % 100 == 0 ? liars_stall : 0ms));
    }
  };
  feed(0ms, 400ms);
  EXPECT_EQ(gauge.jitter(), 0us);
  feed(100ms, 0ms);
  EXPECT_NEAR(in_seconds(gauge.jitter()), 0.001, 0.0002);
}

TEST(LaneRhythm, TakesTheSameLoadToBeSteadyInLongSlotsAsInShort) {
  const fakes::TestCluster keys;
  for (const ClockSlots& slots : {ClockSlots(keys.cluster()), ClockSlots(keys.cluster(), 10ms)}) {
    for (const Duration gap : {2ms, 4ms}) {
      LaneRhythm rhythm;
      Time now(1h);
      for (int batch = 0; batch < 64; ++batch) rhythm.on_batch(slots, now += gap, 1);
      EXPECT_EQ(rhythm.is_steady(slots, now), gap == 2ms);
    }
  }
}

TEST(DelayGauge, ALongDelayKeepsSlotsLongForTenSeconds) {
  const fakes::TestCluster keys;
  DelayGauge gauge(keys.cluster(), 0);
  const auto slot_after = [&](Duration time, Duration honest) {
    for (; time > 0s; time -= beat) {
      gauge.on_ping();
      for (const Seat seat : {1, 2}) gauge.on_sample(seat, honest);
      gauge.on_sample(3, 1h);
    }
    return ClockSlots(keys.cluster(), gauge.delay()).length();
  };
  EXPECT_EQ(slot_after(1s, 1ms), 2ms);
  EXPECT_EQ(slot_after(1s, 2ms), 4ms);
  EXPECT_EQ(slot_after(9s, 1ms), 4ms);
  EXPECT_EQ(slot_after(2s, 1ms), 2ms);
  EXPECT_EQ(gauge.delay(), 1ms);
}

}  // namespace
}  // namespace keelhold
