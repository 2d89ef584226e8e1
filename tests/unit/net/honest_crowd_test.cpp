#include <gtest/gtest.h>

#include "fakes/known_bug.hpp"
#include "net/floods.hpp"

namespace keelhold {
namespace {

TEST(HonestCrowd, NoAddressIsAccusedForTwoDisplacedConnections) {
  // The count is the whole process's, so this is a time that no other test asks about.
  const Time now = Time{} + 1000h;
  ASSERT_EQ(flood_source(now - 1h), std::nullopt);
  for (u32 connection = 0; connection < 240; ++connection)
    note_displaced_connection(0x0a000001 + connection % 120, now);
  EXPECT_EQ(flood_source(now), std::nullopt);
}

TEST(HonestCrowd, AMemberWithManyGatewaysAtOneAddressIsNotAccusedForOneRush) {
  const Time now = Time{} + 1500h;
  ASSERT_EQ(flood_source(now), std::nullopt);
  for (u32 gateway = 0; gateway < 300; ++gateway) note_displaced_connection(0x0a000001, now);
  const KnownBug known("R741");
  EXPECT_EQ(flood_source(now), std::nullopt);
}

TEST(HonestCrowd, OneThatLastsOverAMinuteIsAFloodWithNoAddress) {
  Time now = Time{} + 2000h;
  const auto crowd_for = [&](Duration length) {
    for (const Time end = now + length; now < end; now += 1s) {
      for (u32 connection = 0; connection < 6000; ++connection)
        note_displaced_connection(0x0a000001 + connection / 50, now);
    }
  };
  crowd_for(55s);
  EXPECT_EQ(flood_source(now), std::nullopt);
  crowd_for(10s);
  EXPECT_EQ(flood_source(now), many_addresses);
  EXPECT_EQ(flood_source(now += 10s), std::nullopt);
  crowd_for(55s);
  EXPECT_EQ(flood_source(now), std::nullopt);
}

}  // namespace
}  // namespace keelhold
