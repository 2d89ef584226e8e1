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

// The author has seen the first `count` of its batches certified.
SharedSummary vouching(u8 count, const SharedSummary& listed) {
  SignedSummary changed = *listed;
  changed.summary.lanes[0].certified = count;
  return std::make_shared<const SignedSummary>(changed);
}

TEST_F(Cut, IsAlsoWhatFPlusOneSeatsHaveSeenCertified) {
  const SharedSummary listed = listing(1, {1, 2, 3});
  const SharedSummary third = listing(1, {}, {}, {1, 3});
  EXPECT_EQ(tip_of({vouching(3, listed), vouching(2, listed), third}), tip(2, 2));
  EXPECT_EQ(tip_of({vouching(3, listed), vouching(2, listed)}), Tip{}) << "too few to date a block";
  EXPECT_EQ(tip_of({vouching(3, listed), listed, third}), Tip{});
  EXPECT_EQ(tip_of({vouching(3, listed), vouching(3, listing(1, {7, 8, 9})), third}), Tip{});
  EXPECT_EQ(tip_of({vouching(3, listed), vouching(3, listing(1, {1, 2, 3}, {}, {1, 2})), third}), Tip{});
  EXPECT_EQ(tip_of({vouching(200, listed), vouching(200, listed), third}), Tip{});
}

TEST_F(Cut, TakesNoWordThatIsMuchLaterThanTheBlock) {
  const Time old{1h};
  const auto tip_with_voucher_at = [&](Time time, Time others) {
    return tip_of({vouching(1, listing(1, {1}, others)), vouching(1, listing(1, {1}, time)),
                   listing(1, {}, others, {1, 3})});
  };
  EXPECT_EQ(tip_with_voucher_at(old + lease_margin, old), tip(1, 1));
  EXPECT_EQ(tip_with_voucher_at(old + lease_margin + 1us, old), Tip{});
  // A reminder's times are anybody's until its signatures are checked.
  EXPECT_EQ(tip_with_voucher_at(Time::max(), Time::min()), Tip{});
  EXPECT_EQ(tip_with_voucher_at(Time::min(), Time::max()), tip(1, 1));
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

TEST_F(Cut, TimeLiesBetweenHonestClocks) {
  for (const Time lie : {Time::min(), Time::max()}) {
    const Time time = agreed_time(
        keys.cluster(), {listing(1, {}, Time{10s}), listing(1, {}, lie), listing(1, {}, Time{11s})});
    EXPECT_GE(time, Time{10s});
    EXPECT_LE(time, Time{11s});
  }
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

}  // namespace
}  // namespace keelhold
