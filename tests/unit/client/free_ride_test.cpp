// A door whose lane has stopped still answers what another door has passed on.
// All times here are simulated.

#include "unit/client/gateway_fixture.hpp"

namespace keelhold::fakes {
namespace {

TEST_F(OneGateway, ADoorThatAnswersOnlyWhatOthersPassedOnIsLeft) {
  service.has_other_traffic = false;
  service.manners[first_seat()].free_rides = true;
  EXPECT_LT(time_to_pay(), 500ms);
  EXPECT_LT(time_to_pay(), 500ms);
  EXPECT_LT(time_to_pay(), 10ms);
}

TEST_F(OneGateway, AFreeRideFreesAllThatWaitsAtThatDoor) {
  service.manners[first_seat()].free_rides = true;
  EXPECT_LT(longest_of_payments(20, 2ms), 70ms);
}

TEST_F(OneGateway, AFreeRiderGetsNoSecondRequestFromAQuietGateway) {
  service.manners[first_seat()].free_rides = true;
  time_to_pay();
  run_for(1min);
  EXPECT_LT(time_to_pay(), 10ms);
}

TEST_F(OneGateway, ADoorThatSeemedToRideFreeGoesFirstAgainAfterAGoodSample) {
  const Seat door = first_seat();
  service.manners[door].delay = 31ms;
  time_to_pay();
  service.manners[door].delay = 0ms;
  run_for(1s);
  for (int payments = 0; payments < 12; ++payments) time_to_pay();
  EXPECT_EQ(first_seat(), door);
  EXPECT_EQ(gateway()->router().counts().doors_blamed, 0U);
}

TEST_F(OneGateway, AShortStallSendsNobodyToADoorThatIsPaused) {
  service.doors[favourites()[1]]->runtime().pause();
  stall_for(40ms);
  time_to_pay();
  ASSERT_EQ(gateway()->router().counts().races, 1U);
  run_for(100ms);
  EXPECT_LT(time_to_pay(), 10ms);
}

TEST_F(OneGateway, AShortStallSendsNobodyToAFreeRider) {
  service.manners[favourites()[1]].free_rides = true;
  stall_for(40ms);
  time_to_pay();
  ASSERT_EQ(gateway()->router().counts().races, 1U);
  run_for(100ms);
  EXPECT_LT(time_to_pay(), 10ms);
}

TEST_F(OneGateway, AFreeRiderCannotClearItsNameByHangingUp) {
  const Seat door = first_seat();
  run_for(10s);
  service.manners[door].free_rides = true;
  time_to_pay();
  run_for(100ms);
  service.start_door(door);
  run_for(10s);
  EXPECT_LT(time_to_pay(), 10ms);
}

TEST_F(OneGateway, AFreeRideDoesNotStretchThePatience) {
  service.manners[favourites()[0]].free_rides = true;
  time_to_pay();
  run_for(100ms);
  service.manners[favourites()[0]] = {};
  service.manners[favourites()[1]].withholds = true;
  EXPECT_LT(time_to_pay(), 40ms);
}

}  // namespace
}  // namespace keelhold::fakes
