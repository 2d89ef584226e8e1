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
  const KnownBug known("R741");
  EXPECT_EQ(flood_source(now), std::nullopt);
}

}  // namespace
}  // namespace keelhold
