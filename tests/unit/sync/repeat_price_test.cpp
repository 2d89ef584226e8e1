#include "sync/repeat_price.hpp"

#include <gtest/gtest.h>

namespace keelhold {
namespace {

TEST(RepeatPrices, AreLowForAllThatALinkCanLoseAtOnceAndTenTimesThatBeyond) {
  RepeatPrice price;
  EXPECT_EQ(price.take(limits::peer_queue_bytes - mib, true), 20 * (limits::peer_queue_bytes - mib));
  EXPECT_EQ(price.take(2 * mib, true), 20 * mib + 200 * mib);
  EXPECT_EQ(price.take(mib, true), 200 * mib);
}

TEST(RepeatPrices, StayLowWhileOneReplyInFiveIsARepeat) {
  RepeatPrice price;
  for (int round = 0; round < 1000; ++round) {
    ASSERT_EQ(price.take(4 * mib, false), 4 * mib);
    ASSERT_EQ(price.take(mib, true), 20 * mib);
  }
}

TEST(RepeatPrices, CannotBeSavedUpFor) {
  RepeatPrice price;
  price.take(1000 * mib, false);
  price.take(limits::peer_queue_bytes, true);
  EXPECT_EQ(price.take(mib, true), 200 * mib);
}

}  // namespace
}  // namespace keelhold
