// A replica that is slow to read its disk must not be killed and started again for ever.

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

// A real replica reads its checkpoint and every log file in its constructor, and reports nothing until that
// is done. Here that takes no time, so each resumed process stands still for as long before its first report.
class SlowStarts : public Scenario {
 protected:
  testing::AssertionResult comes_back_if_reading_takes(Duration reading, std::set<Seat> slow_seats,
                                                       bool stops_successors_too = true) {
    begin(4, period);
    EXPECT_TRUE(settles());
    for (Seat seat = 0; seat < 4; ++seat) machines(seat).cut_power();
    stage().run_for(outage);
    for (Seat seat = 0; seat < 4; ++seat) machines(seat).boot();
    pay();
    std::set<PublicKey> started;
    const auto is_answered = [&] {
      for (const Seat seat : slow_seats) {
        const auto room = machines(seat).incumbent();
        Process* process = room ? room->process() : nullptr;
        if (!stops_successors_too && seated(seat) > Incarnation{1}) continue;
        if (process != nullptr && started.insert(process->lease().terms.key).second)
          process->runtime().pause_for(reading);
      }
      return member().is_answered(never);
    };
    if (eventually(is_answered, 10min)) return testing::AssertionSuccess();
    return testing::AssertionFailure()
           << "no answer in ten minutes; " << started.size() << " processes were started on the slow disks"
           << world().describe_seats();
  }

  Duration period = 16min;
  Duration outage = 1s;
};

TEST_F(SlowStarts, ControlTheClusterComesBackAfter28SecondsOfReading) {
  EXPECT_TRUE(comes_back_if_reading_takes(28s, {0, 1, 2, 3}));
}

TEST_F(SlowStarts, TheClusterComesBackAfter32SecondsOfReading) {
  EXPECT_TRUE(comes_back_if_reading_takes(32s, {0, 1, 2, 3}));
}

TEST_F(SlowStarts, SoItDoesIfOnlyTwoSeatsAreThatSlow) {
  EXPECT_TRUE(comes_back_if_reading_takes(32s, {2, 3}));
}

// Only the old disks are slow here. Stopping each new incumbent for as long would be another outage.
TEST_F(SlowStarts, SoItDoesAfterThreeMinutesOfReading) {
  EXPECT_TRUE(comes_back_if_reading_takes(3min, {0, 1, 2, 3}, false));
}

// Every lease has ended by then, so each new one is as short as the slack, which is 15 s here.
TEST_F(SlowStarts, ControlAfterALongOutageItComesBackIfReadingFitsInALease) {
  period = 1min;
  outage = 2min;
  EXPECT_TRUE(comes_back_if_reading_takes(10s, {0, 1, 2, 3}, false));
}

TEST_F(SlowStarts, SoItDoesIfReadingTakesLongerThanALease) {
  period = 1min;
  outage = 2min;
  EXPECT_TRUE(comes_back_if_reading_takes(20s, {0, 1, 2, 3}, false));
}

// Each seat votes for a third of each lease, and two of them are half a lease behind the others.
TEST_F(SlowStarts, SoItDoesIfTheSeatsRestartOutOfStep) {
  begin(4, 1min);
  EXPECT_TRUE(settles());
  const Duration lease = stage().cluster().genesis().max_lease;
  const auto slow_down = [&](Duration reading) {
    for (Seat seat = 0; seat < 4; ++seat) {
      for (const SeatMachines::Room& room : machines(seat).rooms()) {
        if (room.host->role() == Role::replica) room.disk().reading_time = reading;
      }
    }
  };
  slow_down(1h);
  for (Seat seat = 0; seat < 4; ++seat) machines(seat).cut_power();
  for (Seat seat = 0; seat < 4; ++seat) machines(seat).boot();
  stage().run_for(3 * lease);  // until each gets full leases
  slow_down(lease * 2 / 3);
  for (Seat seat = 0; seat < 4; ++seat) {
    if (seat == 2) stage().run_for(lease / 2);
    const auto room = machines(seat).incumbent();
    room->host->crash(room->bay, "it crashed");
  }
  pay();
  EXPECT_TRUE(eventually([&] { return member().is_answered(never); }, 4 * lease)) << world().describe_seats();
}

// A full lease is 75 s. Two seats need less than half of one, and the others nearly all.
TEST_F(SlowStarts, SoItDoesIfSomeAreMuchSlowerThanOthers) {
  begin(4, 1min);
  EXPECT_TRUE(settles());
  for (Seat seat = 0; seat < 4; ++seat) machines(seat).cut_power();
  stage().run_for(2min);
  for (Seat seat = 0; seat < 4; ++seat) {
    for (const SeatMachines::Room& room : machines(seat).rooms()) {
      if (room.host->role() == Role::replica) room.disk().reading_time = seat < 2 ? 20s : 62s;
    }
    machines(seat).boot();
  }
  pay();
  EXPECT_TRUE(eventually([&] { return member().is_answered(never); }, 8min)) << world().describe_seats();
}

}  // namespace
}  // namespace keelhold::sim
