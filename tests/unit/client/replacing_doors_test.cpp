// When a gateway dials, and when it does not. All times here are simulated.

#include "unit/client/gateway_fixture.hpp"

namespace keelhold::fakes {
namespace {

class ReplacingDoors : public OneGateway, public testing::WithParamInterface<int> {
 protected:
  ReplacingDoors() : OneGateway(static_cast<Seat>(GetParam())) { service.has_other_traffic = false; }

  void SetUp() override {
    OneGateway::SetUp();
    for (int payments = 0; payments < 4; ++payments) time_to_pay();
  }

  std::vector<Seat> seats_in_use() {
    std::vector<Seat> seats = favourites();
    seats.resize(service.cluster().weak_quorum());
    return seats;
  }

  void pay_in_the_background() {
    const Payment payment{0, 1, 1};
    ASSERT_TRUE(gateway().transfer({&payment, 1}, never, [](auto /*replies*/) {}));
  }

  // Every door of the seat hangs up this long after it has greeted.
  void hang_up_after(Seat seat, Duration delay) {
    service.manners[seat].tamper = [=, this](FromDoor& message) {
      if (std::holds_alternative<Greeting>(message))
        service.scheduler.after(delay, [=, this] { service.start_door(seat); });
      return true;
    };
    service.start_door(seat);
  }
};

TEST_P(ReplacingDoors, AStallCostsNoDialAtFirstAndThenTwoAMinuteAtMost) {
  service.connections = 0;
  service.is_stalled = true;
  pay_in_the_background();
  run_for(30s);
  EXPECT_EQ(service.connections, 0U);
  run_for(4min);
  EXPECT_LE(service.connections, 9U);
  EXPECT_LE(gateway().most_connections, ConnectionPool::most_connections(service.cluster()));
}

// Their connections stay, as when a site loses power.
TEST_P(ReplacingDoors, ThoseThatAllVanishAreReplacedWithinTwoSeconds) {
  for (const Seat seat : seats_in_use()) service.doors[seat]->runtime().pause();
  EXPECT_LT(time_to_pay() / 1ms, 2000);
  run_for(300ms);
  EXPECT_LT(time_to_pay() / 1ms, 10);
}

TEST_P(ReplacingDoors, ThoseThatAllVanishSoonAfterAStallAreReplacedAsQuickly) {
  stall_for(10s);
  EXPECT_LT(time_to_pay(), 11s);
  run_for(1s);
  EXPECT_LT(time_to_pay() / 1ms, 10);
  for (const Seat seat : seats_in_use()) service.doors[seat]->runtime().pause();
  EXPECT_LT(time_to_pay() / 1ms, 2000);
}

TEST_P(ReplacingDoors, OneThatVanishesBesideAStallCostsNoDial) {
  service.connections = 0;
  service.doors[favourites()[0]]->runtime().pause();
  stall_for(20s);
  EXPECT_LT(time_to_pay(), 21s);
  EXPECT_EQ(service.connections, 0U);
}

// No single request waits as long as an exchange takes.
TEST_P(ReplacingDoors, ThoseThatAllHoldEachRequestForSecondsAreLeft) {
  for (const Seat seat : seats_in_use()) service.manners[seat].delay = 5s;
  for (int payments = 0; payments < 15; ++payments) {
    time_to_pay();
    run_for(20s);
  }
  for (int payments = 0; payments < 3; ++payments) time_to_pay();
  EXPECT_LT(time_to_pay() / 1ms, 500);
}

TEST_P(ReplacingDoors, ACommandGetsPastTwoFurtherSeatsInSeconds) {
  const std::vector<Seat> seats = favourites();
  restart();
  for (const Seat seat : std::span(seats).first(service.cluster().f() + 2))
    service.manners[seat].withholds = true;
  EXPECT_LT(time_to_pay() / 1ms, 8000);
}

TEST_P(ReplacingDoors, AStallCostsNoDialEitherAtAGatewayThatHasNotPaidYet) {
  restart();
  run_for(5s);
  service.connections = 0;
  stall_for(25s);
  EXPECT_LT(time_to_pay(), 26s);
  EXPECT_EQ(service.connections, 0U);
}

// The lie may be its replica's.
TEST_P(ReplacingDoors, AFalseReplyToAQueryCostsNoDial) {
  int lies = 0;
  service.manners[first_seat()].tamper = [&](FromDoor& message) {
    if (auto* page = std::get_if<Entries>(&message)) {
      ++std::get<EntryView>(page->entries.front().entry).head.amount;
      ++lies;
    }
    return true;
  };
  service.connections = 0;
  EXPECT_TRUE(read(0, 2));
  run_for(5s);
  EXPECT_GT(lies, 0);
  EXPECT_EQ(service.connections, 0U);
}

TEST_P(ReplacingDoors, HandshakesThatLeadToNothingGetRare) {
  const Seat seats = service.cluster().seats();
  for (Seat seat = 0; seat < seats; ++seat) hang_up_after(seat, 20ms);
  pay_in_the_background();
  run_for(1min);
  service.connections = 0;
  run_for(1min);
  EXPECT_LE(service.connections, seats * 8U);
  std::ranges::fill(service.manners, Manners{});
  EXPECT_LT(time_to_pay(), 17s);
}

// Each time, another seat's door gets a handshake too.
TEST_P(ReplacingDoors, ASeatThatHangsUpEveryFewSecondsIsSeldomTried) {
  hang_up_after(favourites()[0], 6s);
  run_for(30s);
  service.connections = 0;
  run_for(2min);
  EXPECT_LE(service.connections, 12U);
}

TEST_P(ReplacingDoors, ASeatThatReturnsGetsItsGatewayBack) {
  const Seat first = first_seat();
  service.doors[first].reset();
  run_for(2min);
  ASSERT_NE(first_seat(), first);
  service.start_door(first);
  run_for(35s);
  EXPECT_EQ(first_seat(), first);
  EXPECT_EQ(gateway().open_connections(), service.cluster().weak_quorum());
}

INSTANTIATE_TEST_SUITE_P(Seats, ReplacingDoors, testing::Values(4, 7), testing::PrintToStringParamName());

}  // namespace
}  // namespace keelhold::fakes
