#include "cluster/diagnosis.hpp"

#include <gmock/gmock.h>

#include <random>

namespace keelhold {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Healthy seats, 30 ms apart, with syncs of 2 ms.
struct Diagnoses : testing::TestWithParam<Seat> {
  Diagnoses() {
    for (Seat seat = 0; seat < count; ++seat) {
      ReplicaReport report{.phase = ReplicaPhase::voting};
      report.observations.peers.assign(count, {.round_trip = 31ms, .sync = 2ms});
      report.observations.links.assign(count, {.sent = 10'000, .received = 10'000, .round_trip = 30ms});
      SeatSurvey& one = seats.emplace_back();
      one.config.settings.doors = 0;
      one.status = {.seat = seat, .incumbent = {.replica = report}, .clock = Time{} + 1h};
    }
  }

  ReplicaReport& report(Seat seat) { return *seats[seat].status.incumbent.replica; }
  PeerObservation& peer(Seat by, Seat seat) { return report(by).observations.peers[seat]; }
  LinkObservation& link(Seat by, Seat seat) { return report(by).observations.links[seat]; }

  void lose_packets(Seat from, Seat to) {
    link(from, to).lost = 100;
    link(to, from).out_of_order = 900;
    peer(from, to).round_trip = peer(to, from).round_trip = 90ms;
  }

  std::vector<std::string> named(Seat from = 0) const {
    std::vector<std::string> all;
    const Diagnosis found = diagnose(thresholds, seats);
    for (Seat seat = from; seat < count; ++seat) {
      for (const Alarm& alarm : found.seats[seat].alarms)
        all.push_back(fmt::format("{} {}", seat, alarm.name));
    }
    for (const MemberId member : found.flooders) all.push_back(fmt::format("member {}", member));
    return all;
  }

  Seat count = GetParam();
  Thresholds thresholds = Thresholds::of(count).value();
  Seat f = static_cast<Seat>(thresholds.f());
  std::vector<SeatSurvey> seats;
};
INSTANTIATE_TEST_SUITE_P(, Diagnoses, testing::Values(4, 7, 13));

TEST_P(Diagnoses, NameNobodyForDistanceOrForWhatAllSeatsShare) {
  for (Seat by = 0; by < count; ++by) {
    peer(by, 1).round_trip = 151ms;
    link(by, 1).round_trip = 150ms;
  }
  EXPECT_THAT(named(), IsEmpty());
  for (Seat by = 0; by < count; ++by) {
    report(by).observations.own_delay = 60ms + by * 10ms;
    for (Seat seat = 0; seat < count; ++seat) peer(by, seat).sync = 100ms + seat * 20ms;
  }
  EXPECT_THAT(named(), IsEmpty());
  EXPECT_EQ(diagnose(thresholds, seats).spare_healthy_seats, f);
}

TEST_P(Diagnoses, NameASlowDiskAndALaggardAndCountThemOutOfTheHealthy) {
  for (Seat by = 0; by < count; ++by) {
    peer(by, 1).sync = 52ms;
    peer(by, 2).blocks_behind = 5110;
  }
  EXPECT_THAT(named(), ElementsAre("1 disk_slow", "2 replica_lagging"));
  EXPECT_EQ(diagnose(thresholds, seats).spare_seats, f);
  EXPECT_EQ(diagnose(thresholds, seats).spare_healthy_seats, f - 2);
}

TEST_P(Diagnoses, NameStarvedSeatsAndNotThoseThatSeemSlowToThem) {
  std::vector<std::string> starved;
  for (Seat seat = 0; seat <= f; ++seat) {
    report(seat).observations.own_delay = 280ms;
    peer(seat, count - 1).round_trip = 900ms;
    for (Seat by = f + 1; by < count; ++by) peer(by, seat) = {.round_trip = 450ms, .sync = 300ms};
    starved.push_back(fmt::format("{} replica_starved", seat));
  }
  EXPECT_EQ(named(), starved);
  EXPECT_EQ(diagnose(thresholds, seats).spare_healthy_seats, -1);
}

TEST_P(Diagnoses, DoNotHoldItsCatchingUpAgainstANewReplica) {
  report(3).observations.own_delay = 54ms;
  EXPECT_THAT(named(), ElementsAre("3 replica_starved"));
  report(3).first_vote = seats[3].status.clock - 7s;
  EXPECT_THAT(named(), IsEmpty());
}

TEST_P(Diagnoses, NameAStarvedSeatThatDeniesIt) {
  for (Seat by = 0; by < count; ++by) peer(by, 3).round_trip = 200ms;
  EXPECT_THAT(named(), ElementsAre("3 replica_starved"));
}

TEST_P(Diagnoses, NameBothEndsOfOneLossyLinkButOnlyTheSeatThatManyHaveInCommon) {
  lose_packets(2, 0);
  EXPECT_THAT(named(), ElementsAre("0 link_lossy", "2 link_lossy"));
  for (Seat to = 1; to < count; ++to) link(2, to).lost = link(to, 2).out_of_order = 1;
  EXPECT_THAT(named(), ElementsAre("2 link_lossy"));
  for (Seat to = 0; to < count; ++to) lose_packets(2, to);
  EXPECT_THAT(named(), ElementsAre("2 link_lossy"));
  EXPECT_EQ(diagnose(thresholds, seats).seats[2].loss, 0.01);
  EXPECT_EQ(diagnose(thresholds, seats).seats[0].loss, 0);
  // Liars cannot add their word to the lossy seat's.
  for (Seat liar = count - f; liar < count; ++liar) link(liar, 0).lost = 5000;
  EXPECT_THAT(named(), ElementsAre("2 link_lossy"));
}

TEST_P(Diagnoses, NameALossySeatThatDeniesItAndNoneWhosePacketsAreOnlyOvertaken) {
  for (Seat by = 0; by < count; ++by) link(by, 2).out_of_order = link(2, by).out_of_order = 900;
  EXPECT_THAT(named(), IsEmpty());
  for (Seat by = 0; by < count; ++by) link(by, 1).lost = 100;
  EXPECT_THAT(named(), testing::Contains("1 link_lossy"));
}

TEST_P(Diagnoses, CountOutASeatThatVotesUnheard) {
  for (Seat by = 0; by < count; ++by) peer(by, 1).silent_for = peer(1, by).silent_for = 6s;
  EXPECT_THAT(named(), ElementsAre("1 replica_unreached"));
  EXPECT_EQ(diagnose(thresholds, seats).spare_seats, f - 1);
  report(1).first_vote = seats[1].status.clock - 100ms;
  EXPECT_THAT(named(), IsEmpty());
}

TEST_P(Diagnoses, NameACutLinkOnTheWordOfBothEndsAndCountOnlyOneOfThem) {
  peer(0, 2).silent_for = 6s;
  EXPECT_THAT(named(), IsEmpty());
  EXPECT_EQ(diagnose(thresholds, seats).spare_seats, f);
  peer(2, 0).silent_for = 6s;
  EXPECT_THAT(named(), ElementsAre("0 replica_unreached", "2 replica_unreached"));
  EXPECT_EQ(diagnose(thresholds, seats).spare_seats, f - 1);
  EXPECT_EQ(diagnose(thresholds, seats).spare_healthy_seats, f - 1);
  report(2).first_vote = seats[2].status.clock - 100ms;
  EXPECT_THAT(named(), IsEmpty());
}

TEST_P(Diagnoses, NameAMemberOnTheWordOfMoreThanFSeatsHoweverManyDoorsThoseHave) {
  for (Seat seat = 0; seat <= f; ++seat) {
    EXPECT_THAT(named(), IsEmpty());
    seats[seat].config.settings.doors = 8;
    seats[seat].status.doors.assign(8, {.process = {.door = DoorReport{.flooders = {7, 7}}}});
  }
  EXPECT_THAT(named(), ElementsAre("member 7"));
  for (Seat by = 0; by < count; ++by) {
    for (Seat seat = 0; seat < count; ++seat) peer(by, seat).sync = 2500ms;
  }
  EXPECT_THAT(named(), IsEmpty());
}

TEST_P(Diagnoses, LetFLiarsFrameNobody) {
  std::mt19937 random(count);
  const auto time = [&] {
    return std::array<Duration, 6>{Duration::min(), 0s, 1ms, 80ms, 9s, Duration::max()}[random() % 6];
  };
  const auto number = [&] { return std::array<u32, 4>{0, 50, 10'000, ~u32{0}}[random() % 4]; };
  for (int trial = 0; trial < 300; ++trial) {
    // Slow honest seats are the easiest to frame.
    const Duration honest = trial % 2 == 0 ? 2ms : 80ms;
    for (Seat by = f; by < count; ++by) {
      report(by).observations.own_delay = honest;
      for (Seat seat = f; seat < count; ++seat) peer(by, seat).sync = honest;
    }
    for (Seat liar = 0; liar < f; ++liar) {
      report(liar).door.flooders = {3};
      Observations& said = report(liar).observations = {time()};
      for (std::size_t left = random() % 4 == 0 ? random() % 20 : count; left > 0; --left) {
        said.peers.push_back({time(), time(), number(), time()});
        said.links.push_back({number(), number(), number(), number(), time()});
      }
      // It chooses what the others hear from it, too.
      const PeerObservation shown{time(), time(), number(), time()};
      for (Seat by = f; by < count; ++by) peer(by, liar) = shown;
    }
    ASSERT_THAT(named(f), IsEmpty()) << trial;
    ASSERT_GE(diagnose(thresholds, seats).spare_healthy_seats, 0) << trial;
  }
}

TEST_P(Diagnoses, LetFLiarsHideNobody) {
  const Seat slow = count - 1;
  for (Seat by = f; by < count; ++by)
    peer(by, slow) = {.round_trip = 131ms, .sync = 900ms, .blocks_behind = 9};
  EXPECT_EQ(diagnose(thresholds, seats).seats[slow].alarms.size(), 3U);
}

}  // namespace
}  // namespace keelhold
