#include "net/link_watch.hpp"

#include <gtest/gtest.h>

namespace keelhold {
namespace {

TEST(LinkWatch, SumsTheLastTenSecondsOfASeatsLinksAsTheyComeAndGo) {
  LinkWatch watch(4);
  u32 sent = ~u32{0} - 1500;  // it wraps around
  for (u32 second = 1; second <= 20; ++second) watch.add({{1, {2, {.sent = sent += 100, .lost = second}}}});
  EXPECT_EQ(watch.by_seat()[2].sent, 1000U);
  EXPECT_EQ(watch.by_seat()[2].lost, 10U);
  watch.add({{5, {2, {.sent = 7, .lost = 3}}}});
  EXPECT_EQ(watch.by_seat()[2].sent, 907U);
  EXPECT_EQ(watch.by_seat()[2].lost, 12U);
  EXPECT_EQ(watch.by_seat()[1].sent, 0U);
}

TEST(LinkWatch, CountsOneBurstOfLossAsOnePacket) {
  LinkWatch watch(4);
  for (u32 second = 1; second <= 20; ++second) {
    const u32 lost = second < 12 ? 0 : 80;
    watch.add({{1, {2, {.sent = 100 * second, .lost = lost, .out_of_order = lost}}}});
    EXPECT_EQ(watch.by_seat()[2].lost + watch.by_seat()[2].out_of_order, second < 12 ? 0U : 2U);
  }
}

TEST(LinkWatch, TakesALateReportOfADuplicateForNoLoss) {
  LinkWatch watch(4);
  for (u32 second = 1; second <= 20; ++second)
    watch.add({{1, {2, {.sent = 100 * second, .lost = 20 - second}}}});
  EXPECT_EQ(watch.by_seat()[2].lost, 0U);
}

}  // namespace
}  // namespace keelhold
