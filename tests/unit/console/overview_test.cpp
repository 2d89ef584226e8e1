#include "console/overview.hpp"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "console/pages.hpp"
#include "fakes/test_cluster.hpp"

namespace keelhold {
namespace {

constexpr Seat liar = 1;
constexpr Seat leader = 2;
constexpr u64 rate = 1000;

// Four seats that settle `rate` transfers a second, each in 9 ms.
class Overviews : public testing::Test {
 protected:
  void pass_a_second(const std::function<void(Survey&)>& change = [](Survey& /*survey*/) {}) {
    now += 1s;
    journal_size += rate;
    waits.add(9ms);
    Survey survey;
    for (Seat seat = 0; seat < 4; ++seat) {
      const ReplicaReport report{
          .phase = ReplicaPhase::voting, .epoch = {3}, .leader = leader, .door = {waits}};
      survey.seats.push_back({{.settings = {.seat = seat, .hosts = {{"host"}}}},
                              true,
                              {.seat = seat,
                               .epoch = {3},
                               .journal_size = journal_size,
                               .block_time = now,
                               .incumbent = {.incarnation = {1}, .replica = report}}});
    }
    change(survey);
    overview.add(std::move(survey), now);
  }

  void expect_the_truth() const {
    EXPECT_EQ(overview.progress()->journal_size, journal_size);
    EXPECT_EQ(overview.progress()->epoch, Epoch{3});
    EXPECT_EQ(overview.stalled_for(), 0s);
    EXPECT_EQ(overview.leadership()->leader, leader);
    EXPECT_EQ(overview.points().back().transfers_per_second, rate);
    EXPECT_GT(overview.points().back().p99, 7ms);
    EXPECT_LE(overview.points().back().p99, 10ms);
  }

  SignedBallot vote(u8 block) const {
    const Ballot ballot{.block = {block}};
    return {ballot, keys.identity(0).endorse(keys.cluster(), digest_of(ballot))};
  }

  fakes::TestCluster keys;
  Overview overview{keys.cluster()};
  Time now = fakes::start_of_time;
  u64 journal_size = 0;
  WaitHistogram waits;
};

TEST_F(Overviews, ShowsEachSeatsRecentStagesAsItsOwnWord) {
  StageCounter counter;
  const auto lock_takes = [&](Duration took) {
    Trace trace;
    trace[Stage::lock] = took;
    counter.add(trace);
    pass_a_second([&](Survey& survey) {
      survey.seats[0].status.incumbent.replica->door.stages = counter.all();
      survey.seats[liar].status.incumbent.replica->door.stages = {journal_size, {~journal_size}};
    });
  };
  for (int second = 0; second < 20; ++second) lock_takes(second < 10 ? 50ms : 2ms);
  const auto seats = nlohmann::json::parse(state_page(overview).body)["seats"];
  EXPECT_EQ(seats[0]["stages_ms"]["lock"], 2);
  EXPECT_EQ(seats[liar]["stages_ms"]["lock"], 0);
  EXPECT_TRUE(seats[2]["stages_ms"].is_null());
  EXPECT_THAT(metrics_page(overview).body, testing::HasSubstr(R"(requests="all",stage="lock"} 0.52)"));
}

// The seat's warden and its replica both give every figure as `extreme`.
void lie(Survey& survey, u64 extreme, Duration wait) {
  WardenStatus& status = survey.seats[liar].status;
  status.epoch = status.incumbent.replica->epoch = {extreme};
  status.journal_size = extreme;
  status.block_time = status.clock = extreme == 0 ? Time::min() : never;
  status.incumbent.replica->leader = liar;
  status.incumbent.replica->door.waiting = wait;
  WaitHistogram& waits = status.incumbent.replica->door.waits = {};
  for (int count = 0; count < 1000; ++count) waits.add(wait);
}

TEST_F(Overviews, OneSeatMovesNoFigureUpOrDown) {
  pass_a_second();
  pass_a_second([](Survey& survey) { lie(survey, ~u64{0}, 1h); });
  expect_the_truth();
  pass_a_second([](Survey& survey) { lie(survey, 0, 1us); });
  expect_the_truth();
  EXPECT_THAT(overview.events(), testing::IsEmpty());
}

TEST_F(Overviews, WithTooFewSeatsNothingIsClaimed) {
  pass_a_second();
  pass_a_second([](Survey& survey) {
    lie(survey, 0, 1us);
    for (const Seat silent : {2, 3}) survey.seats[silent] = {survey.seats[silent].config};
  });
  EXPECT_FALSE(overview.progress());
  EXPECT_FALSE(overview.leadership());
  EXPECT_FALSE(overview.points().back().transfers_per_second);
  EXPECT_FALSE(overview.points().back().p99);
}

TEST_F(Overviews, ALiarAndALaggardCannotBringAnOldLeaderBack) {
  const auto depose = [](std::vector<Seat> seats) {
    return [seats](Survey& survey) {
      for (const Seat seat : seats) {
        survey.seats[seat].status.incumbent.replica->view = {1};
        survey.seats[seat].status.incumbent.replica->leader = 3;
      }
    };
  };
  pass_a_second();
  pass_a_second(depose({liar}));
  EXPECT_EQ(overview.leadership()->leader, leader);
  pass_a_second(depose({liar, 3}));
  pass_a_second(depose({3}));
  EXPECT_EQ(overview.leadership()->leader, 3);
  EXPECT_EQ(overview.view_changes(), 1);
}

TEST_F(Overviews, EvidenceCountsOnlyIfItsSignaturesHold) {
  Equivocation forged{vote(1), vote(1)};
  forged.second.ballot.block = {2};
  pass_a_second([&](Survey& survey) { survey.seats[liar].status.evidence = {forged}; });
  EXPECT_FALSE(overview.evidence().accuses(0, {1}));
  pass_a_second([&](Survey& survey) { survey.seats[liar].status.evidence = {{vote(1), vote(2)}}; });
  EXPECT_TRUE(overview.evidence().accuses(0, {1}));
}

TEST_F(Overviews, AWardenCannotHideAProofAgainstItsSeatBehindOneOfItsOwnMaking) {
  const Equivocation real{vote(1), vote(2)};
  const auto made_up = [&](Time leased) {
    const Identity nobody = keys.identity(0, Role::replica, {999'999'999}, leased);
    const auto vote_for = [&](u8 block) {
      const Ballot ballot{.block = {block}};
      return SignedBallot{ballot, nobody.endorse(keys.cluster(), digest_of(ballot))};
    };
    return Equivocation{vote_for(1), vote_for(2)};
  };
  const auto show = [&](std::vector<Equivocation> proofs) {
    pass_a_second([&](Survey& survey) { survey.seats[0].status.evidence = proofs; });
  };
  show({made_up(Time{}), real, made_up(now + 24h)});
  EXPECT_TRUE(overview.evidence().accuses(0, {1}));
  // The alert lasts for an hour after the lease.
  now += 30min;
  show({made_up(Time{})});
  EXPECT_TRUE(overview.evidence().accuses(0, {1}));
}

TEST_F(Overviews, OneWardenSetsNoFigureOfTheStatus) {
  for (const u64 extreme : {~u64{0}, u64{0}}) {
    pass_a_second([&](Survey& survey) {
      lie(survey, extreme, 1h);
      EXPECT_EQ(survey.epoch(), Epoch{3});
      EXPECT_EQ(survey.journal_size(), journal_size);
      EXPECT_EQ(survey.leader(), leader);
    });
  }
}

TEST(Surveys, KeepNothingThatSteersATerminalOrSpeaksForAnotherSeat) {
  SeatSurvey seat{
      {.settings = {.seat = liar}}, true, {.seat = 0, .alarms = {{"vault_down", "\x1b[2J\nALARM seat 2"}}}};
  seat.vet();
  EXPECT_EQ(seat.status.seat, liar);
  EXPECT_EQ(seat.status.alarms[0].detail, "?[2J?ALARM seat 2");
}

TEST_F(Overviews, AWardenCanNeitherSpeakForAnotherSeatNorSwellThePages) {
  for (u64 second = 0; second < 30; ++second) {
    pass_a_second([&](Survey& survey) {
      lie(survey, ~u64{0}, 1h);
      WardenStatus& status = survey.seats[liar].status;
      status.seat = 0;
      status.incumbent.place.host = 9999;
      status.incumbent.variant = std::string(1 * mib, '\xff');
      status.hosts.resize(9999);
      status.vaults.resize(9999, {.place = {9999}, .vault = VaultReport{}});
      for (int count = 0; count < 9999; ++count) {
        status.alarms.emplace_back(Alarm("vault_down", std::string(1 * kib, 'x'))).name = fmt::format("{}-{}", second, count);
      }
    });
  }
  const Page metrics = metrics_page(overview);
  const Page state = state_page(overview);
  EXPECT_LT(metrics.body.size(), 64 * kib);
  EXPECT_LT(state.body.size(), 1 * mib);
  EXPECT_THAT(metrics.body, testing::Not(testing::HasSubstr("keelhold_alarm{seat=\"0\"")));
  EXPECT_EQ(nlohmann::json::parse(state.body)["seats"][liar]["host"], "unknown");
}

TEST_F(Overviews, AWardenCannotCrowdOutTheEventsOfOtherSeats) {
  pass_a_second([](Survey& survey) { survey.seats[0].status.alarms = {{"vault_down", "disk full"}}; });
  for (u64 second = 0; second < 100; ++second) {
    pass_a_second([&](Survey& survey) {
      WardenStatus& status = survey.seats[liar].status;
      status.incumbent.incarnation = {second + 2};
      for (int count = 0; count < 50; ++count) status.alarms.emplace_back().name = fmt::format("{}-{}", second, count);
    });
  }
  EXPECT_EQ(overview.events().front().text, "raises vault_down: disk full");
  EXPECT_LT(overview.events().size(), 50U);  // the rows that the page shows
  EXPECT_THAT(overview.events().back().text, testing::HasSubstr("incarnation 101"));
}

TEST_F(Overviews, ForgetWhatIsOld) {
  for (int second = 0; second < 2 * Overview::memory / 1s; ++second) pass_a_second();
  EXPECT_EQ(overview.points().front().time, now - Overview::memory);
}

}  // namespace
}  // namespace keelhold
