// A gateway asks its spare doors before its timeout, if that is only a guess or is very long.
// All times here are simulated.

#include "fakes/known_bug.hpp"
#include "unit/client/gateway_fixture.hpp"

namespace keelhold::fakes {
namespace {

class EarlyQuestions : public OneGateway {
 protected:
  EarlyQuestions() : OneGateway(7, Questions::held) {}

  void tell_of(Seat seat, Duration usual_wait) {
    service.manners[seat].tamper = [usual_wait](FromDoor& message) {
      if (auto* greeting = std::get_if<Greeting>(&message)) greeting->usual_wait = {usual_wait};
      return true;
    };
  }
};

using SlowDials = EarlyQuestions;

TEST_F(SlowDials, BuyASilentDoorNoTime) {
  const std::vector<Seat> seats = favourites();
  std::ranges::fill(service.manners, Manners{.tamper = [](FromDoor& /*message*/) { return false; }});
  process.emplace(service, trust, 0);
  run_for(500ms);
  std::ranges::fill(service.submits, 0);
  const auto greet = [&](Seat seat, bool is_hostile) {
    service.manners[seat].withholds = is_hostile;
    tell_of(seat, is_hostile ? Duration::max() : 15ms);
    service.doors[seat]->announce(DoorState::open);
  };
  greet(seats[0], true);
  ASSERT_TRUE(service.scheduler.run_until([&] { return service.submits[seats[0]] > 0; }, 10ms));
  greet(seats[1], true);
  greet(seats[2], false);
  run_for(45ms);
  EXPECT_EQ(service.submits[seats[2]], 1U);
  run_for(10ms);
  EXPECT_TRUE(gateway().is_started());
}

TEST_F(EarlyQuestions, ANewGatewayAtDistantSeatsAsksNone) {
  std::ranges::fill(service.manners, Manners{.delay = 150ms});
  restart();
  for (int payments = 0; payments < 5; ++payments) time_to_pay();
  EXPECT_EQ(service.probes, 0U);
}

TEST_F(EarlyQuestions, ADoorThatFeignsAShortWaitCausesOneRaceAndGainsNothing) {
  std::ranges::fill(service.manners, Manners{.delay = 150ms});
  tell_of(favourites()[1], 1us);
  restart();
  EXPECT_EQ(first_seat(), favourites()[0]);
  EXPECT_EQ(gateway()->router().counts().races, 1U);
}

TEST_F(EarlyQuestions, ADoorThatFeignsAShortWaitAndRidesFreeDelaysNoPayment) {
  std::ranges::fill(service.manners, Manners{.delay = 70ms});
  service.manners[favourites()[1]].free_rides = true;
  tell_of(favourites()[1], 1us);
  restart();
  Duration longest{};
  for (int payments = 0; payments < 12; ++payments) {
    longest = std::max(longest, time_to_pay());
    run_for(200ms);
  }
  const KnownBug known("S1970");
  EXPECT_LT(longest / 1ms, 100);
}

TEST_F(EarlyQuestions, ADoorThatFeignsAShortWaitAndRidesFreeCausesFewRaces) {
  std::ranges::fill(service.manners, Manners{.delay = 120ms});
  service.manners[favourites()[1]].free_rides = true;
  tell_of(favourites()[1], 1us);
  restart();
  for (int payments = 0; payments < 100; ++payments) {
    time_to_pay();
    run_for(200ms);
  }
  const KnownBug known("S1970");
  EXPECT_LE(gateway()->router().counts().races, 7U);
}

TEST_F(EarlyQuestions, StallsInARowHideASilentDoorForTwoSecondsAtMost) {
  const Seat door = first_seat();
  for (const Duration stall : {500ms, 1000ms, 2000ms, 5000ms, 5000ms}) {
    stall_for(stall);
    time_to_pay();
    run_for(5s);
  }
  service.manners[door].withholds = service.manners[favourites()[1]].withholds = true;
  EXPECT_LT(time_to_pay(), 2100ms);
  EXPECT_LT(time_to_pay(), 10ms);
}

TEST_F(EarlyQuestions, WhatASilentDoorHoldsMovesAsSoonAsAnotherHasAnswered) {
  std::ranges::fill(service.manners, Manners{.delay = 100ms});
  restart();
  for (int payments = 0; payments < 5; ++payments) time_to_pay();
  service.manners[first_seat()].withholds = true;
  // The timeout, the copy's answer and its own.
  EXPECT_LT(longest_of_payments(3, 10ms), 285ms + 2 * 105ms);
}

}  // namespace
}  // namespace keelhold::fakes
