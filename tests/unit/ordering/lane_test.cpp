#include "ordering/lane.hpp"

#include <gtest/gtest.h>

namespace keelhold {
namespace {

SharedBatch batch_after(const Tip& parent, GatewayId mark) {
  return make_batch({.number = parent.number + 1, .parent = parent.digest}, {GatewayRequest{{mark}}});
}

Tip tip_of(const SharedBatch& batch) {
  return {batch->number, batch->digest()};
}

TEST(Lane, KeepsTheOwnersFirstBatchForANumber) {
  Lane lane({});
  const SharedBatch first = batch_after({}, 1);
  const SharedBatch rival = batch_after({}, 2);
  lane.offer(rival, false, {});
  lane.offer(first, true, {});
  lane.offer(rival, true, {});
  EXPECT_NE(lane.find(tip_of(first)), nullptr);
  EXPECT_EQ(lane.find(tip_of(rival)), nullptr);
}

TEST(Lane, TakesADecidedRivalFromAnyoneTopDown) {
  Lane lane({});
  lane.offer(batch_after({}, 1), true, {});
  const SharedBatch lower = batch_after({}, 2);
  const SharedBatch upper = batch_after(tip_of(lower), 2);
  lane.on_decided(tip_of(upper), {});
  lane.offer(batch_after(tip_of(lower), 3), false, {});
  ASSERT_TRUE(lane.gaps().contains(2));
  lane.offer(upper, false, {});
  ASSERT_TRUE(lane.gaps().contains(1));
  lane.offer(lower, false, {});
  EXPECT_TRUE(lane.gaps().empty());
  EXPECT_NE(lane.find(tip_of(lower)), nullptr);
}

TEST(Lane, FindsAnExecutedBatchOnlyByItsDigest) {
  Lane lane({});
  const SharedBatch batch = batch_after({}, 1);
  lane.offer(batch, true, {});
  lane.on_executed(tip_of(batch));
  EXPECT_EQ(lane.find(tip_of(batch)), batch);
  EXPECT_EQ(lane.find(tip_of(batch_after({}, 2))), nullptr);
}

TEST(Lane, HoldsABoundedAmountFromAnOwnerThatNeverStops) {
  Lane lane({});
  Tip end;
  for (int count = 0; count < 1000; ++count) {
    const SharedBatch batch = batch_after(end, 1);
    lane.offer(batch, true, {});
    end = tip_of(batch);
  }
  EXPECT_LE(lane.held().size(), 64U);
}

}  // namespace
}  // namespace keelhold
