#include "warden/schedule.hpp"

#include <gmock/gmock.h>

#include "fakes/scheduler.hpp"

namespace keelhold {
namespace {

using fakes::start_of_time;

TEST(Schedule, SeatsTakeTurnsAndEachTurnLeavesTimeWithinTheLease) {
  for (const Duration period : std::initializer_list<Duration>{20s, 90s, 16min, 19min}) {
    for (const Seat seats : {4, 7}) {
      ASSERT_TRUE(check_period(period, seats));
      Time last = start_of_time;
      for (Seat seat = 0; seat < seats; ++seat) {
        const Schedule schedule({.seat = seat, .period = period, .origin = start_of_time}, seats);
        const Time first = schedule.replica_turn_after(start_of_time);
        EXPECT_GT(first - last, 2 * schedule.drain());
        EXPECT_LE(first + 15s, start_of_time + schedule.lease());
        EXPECT_EQ(schedule.replica_turn_after(first), first + period);
        EXPECT_LE(schedule.lease(), 20min);
        last = first;
      }
    }
  }
}

TEST(Schedule, AnOriginInTheFuturePutsNoTurnOff) {
  for (Seat seat = 0; seat < 4; ++seat) {
    const Schedule schedule({.seat = seat, .period = 16min, .origin = start_of_time + 1000h + 7s}, 4);
    for (const Time turn :
         {schedule.replica_turn_after(start_of_time), schedule.vault_turn_after(start_of_time)}) {
      EXPECT_GT(turn, start_of_time);
      EXPECT_LE(turn, start_of_time + 16min);
    }
  }
}

TEST(Schedule, RefusesPeriodsWithTheReason) {
  EXPECT_THAT(check_period(20min, 4).error().message, testing::HasSubstr("every 20 minutes"));
  EXPECT_THAT(check_period(20s, 13).error().message, testing::HasSubstr("the least is 26s"));
}

}  // namespace
}  // namespace keelhold
