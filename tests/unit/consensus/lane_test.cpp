#include "consensus/lane.hpp"

#include <gtest/gtest.h>

namespace keelhold {
namespace {

constexpr Time now{1h};

Tip opening(u32 attempt = 1) {
  return {{}, {1, attempt}};
}

SharedBatch batch_after(const Tip& parent, GatewayId mark = 1) {
  return make_batch(header_after({}, parent), {GatewayRequest{{.gateway = mark}}});
}

struct OneLane : testing::Test {
  bool takes(const SharedBatch& batch, bool seat_has_room = true, Time at = now) {
    lane.append(batch, seat_has_room, at);
    return lane.find(batch->tip()) != nullptr;
  }

  Lane lane{{}};
};

TEST_F(OneLane, KeepsTheWritersFirstBatchForAnId) {
  const SharedBatch first = batch_after(opening(), 1);
  const SharedBatch rival = batch_after(opening(), 2);
  EXPECT_FALSE(lane.fill_gap(rival, now));
  EXPECT_TRUE(takes(first));
  EXPECT_FALSE(takes(rival));
  EXPECT_EQ(lane.find(first->tip()), first);
}

TEST_F(OneLane, TakesADecidedRivalFromAnyoneTopDown) {
  ASSERT_TRUE(takes(batch_after(opening(), 1)));
  const SharedBatch lower = batch_after(opening(), 2);
  const SharedBatch upper = batch_after(lower->tip(), 2);
  lane.vouch_for(upper->tip(), {}, {});
  lane.fill_gap(batch_after(lower->tip(), 3), now);
  ASSERT_TRUE(lane.gaps().contains({upper->id(), upper->digest()}));
  lane.fill_gap(upper, now);
  ASSERT_TRUE(lane.gaps().contains({lower->id(), lower->digest()}));
  lane.fill_gap(lower, now);
  EXPECT_TRUE(lane.gaps().empty());
  EXPECT_NE(lane.find(lower->tip()), nullptr);
}

TEST_F(OneLane, KeepsASupersededRunUntilABlockHasGonePastIt) {
  const SharedBatch old = batch_after(opening(1));
  ASSERT_TRUE(takes(old));
  ASSERT_TRUE(takes(batch_after(opening(2))));
  EXPECT_EQ(lane.find(old->tip()), old);
  EXPECT_FALSE(takes(batch_after(old->tip())));
  EXPECT_EQ(lane.on_executed(opening(2)), std::vector{old});
  EXPECT_EQ(lane.held().size(), 1U);
}

TEST_F(OneLane, InASeatWithoutRoomStillOpensARunAndThenTakesItsNextBatch) {
  const SharedBatch first = batch_after(opening());
  EXPECT_FALSE(takes(first, false));
  EXPECT_EQ(lane.base(), opening());
  lane.on_executed(opening());
  EXPECT_TRUE(takes(first, false));
  EXPECT_FALSE(takes(batch_after(first->tip()), false));
}

TEST_F(OneLane, OpensOnlyAFewRunsASecond) {
  u32 attempt = 1;
  while (attempt < 100 && takes(batch_after(opening(attempt)))) ++attempt;
  EXPECT_LT(attempt, 16U);
  EXPECT_TRUE(takes(batch_after(opening(attempt)), true, now + 1s));
}

TEST_F(OneLane, HoldsABoundedAmountFromAWriterThatNeverStops) {
  Tip end = opening();
  for (int count = 0; count < 1000; ++count) {
    const SharedBatch batch = batch_after(end);
    takes(batch);
    end = batch->tip();
  }
  EXPECT_LE(lane.held().size(), 64U);
}

TEST(RecentBatches, AreFoundOnlyByTheirDigests) {
  RecentBatches recent;
  const SharedBatch batch = batch_after(opening(), 1);
  recent.add(batch);
  EXPECT_EQ(recent.find(batch->tip()), batch);
  EXPECT_EQ(recent.find(batch_after(opening(), 2)->tip()), nullptr);
}

}  // namespace
}  // namespace keelhold
