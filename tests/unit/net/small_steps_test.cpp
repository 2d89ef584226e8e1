// Small steps back of the system's clock must not add up, or a process on a right clock comes to be ahead.

#include <gtest/gtest.h>

#include "os/clock.hpp"

namespace keelhold {
namespace {

// The machine gains half a second an hour, and its time service steps that off. So it is never more than
// 0.5 s from true time, and no step is near the 4 s after which a process must end.
TEST(SmallSteps, EachWearsOffHoweverManyThereAre) {
  Clock clock;
  Duration stepped{};
  for (Duration up = 0s; up <= 24h; up += 1min) {
    if (up % 1h == 30min) stepped += 500ms;
    const Time wall = Time{1000000s} + up - stepped;
    const Duration lead = clock.advance(wall, up) - wall;
    ASSERT_LE(lead, 500ms) << "after " << up / 1h << " hours it is " << lead / 1ms << " ms ahead";
  }
}

TEST(SmallSteps, ALargeOneAfterThemStillProlongsNoLease) {
  Clock clock;
  clock.advance(Time{1002s}, 0s);
  ASSERT_EQ(clock.advance(Time{1060s}, 60s), Time{1060s});
  EXPECT_EQ(clock.advance(Time{500s}, 61s), Time{1061s});
  EXPECT_EQ(clock.advance(Time{600s}, 161s), Time{1161s});
}

}  // namespace
}  // namespace keelhold
