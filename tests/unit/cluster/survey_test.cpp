// W29: `status` gives no figure that too few wardens vouch for.

#include "cluster/survey.hpp"

#include <gtest/gtest.h>

namespace keelhold {
namespace {

TEST(Surveys, GiveNoJournalSizeUnlessAQuorumOfWardensHasSeenAHeader) {
  Survey survey;
  survey.seats.resize(4);
  for (SeatSurvey& seat : survey.seats) {
    seat.answered = true;
    seat.status = {.epoch = Epoch{3}, .journal_size = 843, .block_time = Time{1s}};
  }
  survey.seats[0] = {};
  EXPECT_EQ(survey.journal_size(), 843U);
  EXPECT_EQ(survey.epoch(), Epoch{3});
  survey.seats[1].status = {};  // it has just started
  EXPECT_FALSE(survey.journal_size());
  survey.seats[1] = survey.seats[2] = {};
  EXPECT_FALSE(survey.journal_size());
  EXPECT_FALSE(survey.epoch());
}

TEST(Surveys, TakeTheVotingReplicasWordBeforeTheFirstBlock) {
  Survey survey;
  survey.seats.resize(4);
  for (SeatSurvey& seat : survey.seats) {
    seat.answered = true;
    seat.status.incumbent.replica = ReplicaReport{.phase = ReplicaPhase::voting, .journal_size = 7};
  }
  EXPECT_EQ(survey.journal_size(), 7U);
  EXPECT_EQ(survey.epoch(), Epoch{});
}

TEST(Surveys, NameASeatThatLacksTheImagesOfMoreThanFOthers) {
  const auto named = [](std::initializer_list<u64> lists) {
    Survey survey;
    for (const u64 list : lists)
      survey.seats.emplace_back().status.hosts = {std::nullopt, HostStatus{{.image_list_version = list}}};
    survey.add_alarms_for_old_images();
    std::string marks;
    for (const SeatSurvey& seat : survey.seats)
      marks += std::ranges::count(seat.status.alarms, "images_behind", &Alarm::name) > 0 ? '!' : '.';
    return marks;
  };
  EXPECT_EQ(named({1, 1, 1, 99}), "....");
  EXPECT_EQ(named({1, 2, 0, 2}), "!...");
  EXPECT_EQ(named({2, 2, 2, 2}), "....");
}

}  // namespace
}  // namespace keelhold
