// All times here are simulated.

#include "unit/client/gateway_fixture.hpp"

namespace keelhold::fakes {
namespace {

bool plead_overload(FromDoor& message) {
  if (auto* standing = std::get_if<DoorStanding>(&message)) standing->wait = Duration::max();
  return true;
}

class TwoColluders : public OneGateway {
 protected:
  TwoColluders() : OneGateway(7) {}

  // The first door, and the witness that would be asked about it.
  std::array<Seat, 2> colluders() { return {favourites()[0], favourites()[1]}; }

  Duration time_to_pay_unhedged() {
    const Time start = service.scheduler.now();
    pay_all(std::vector<Payment>(20, {0, 1, 1}));
    EXPECT_EQ(gateway()->courier().counts().hedges, 0U);
    return service.scheduler.now() - start;
  }
};

TEST_F(TwoColluders, TwoFreeRidersCostOneHedge) {
  for (const Seat seat : colluders()) service.manners[seat].free_rides = true;
  EXPECT_LT(longest_of_payments(20, 2ms), 100ms);
  EXPECT_EQ(gateway()->courier().counts().hedges, 2U);
  EXPECT_LT(time_to_pay(), 10ms);
}

TEST_F(TwoColluders, AWitnessThatPleadsOverloadYieldsToTheThirdDoor) {
  for (const Seat seat : colluders()) service.manners[seat] = {.withholds = true, .tamper = plead_overload};
  EXPECT_LT(time_to_pay_unhedged(), 100ms);
}

// A door is not closed while an answer is due from it, so looking for another seat does not get rid of it.
TEST_F(TwoColluders, AWitnessThatHoldsARequestAndFeignsAStallYieldsToTheThirdDoor) {
  for (const Seat seat : colluders()) {
    service.manners[seat].withholds = true;
    service.manners[seat].tamper = [frozen = *service.newest](FromDoor& message) {
      if (auto* standing = std::get_if<DoorStanding>(&message)) standing->attested = frozen;
      return true;
    };
  }
  ASSERT_TRUE(gateway()->transfer(std::vector<Payment>(20, {0, 1, 1}), never, [](auto /*replies*/) {}));
  service.doors[colluders()[0]]->announce(DoorState::leaving);
  run_for(5ms);
  service.scheduler.after(5ms,
                          [&, first = colluders()[0]] { service.doors[first]->announce(DoorState::open); });
  EXPECT_LT(time_to_pay_unhedged(), 2s);
}

// Stalls can leave honest seats with long records, beside which two fresh offenders look mild.
TEST_F(TwoColluders, TheyAreNotPardonedInTurnWhileHonestSeatsStayShunned) {
  SeatRanking ranking(service.cluster(), gateway().runtime, PublicKey{});
  const auto shun = [&](Seat seat) {
    ranking.shun(seat);
    run_for(100ms);
  };
  const auto is_shunned = [&](Seat seat) { return ranking.shunned_since(seat, in(0s)).has_value(); };
  for (const Seat honest : std::array<Seat, 6>{3, 4, 3, 4, 3, 4}) shun(honest);
  shun(1);
  shun(2);
  EXPECT_TRUE(is_shunned(1) && is_shunned(2));
  EXPECT_FALSE(is_shunned(3) && is_shunned(4));
}

TEST_F(TwoColluders, NeitherCanAnswerAProbeThatWentToAnotherDoor) {
  for (const Seat seat : colluders()) service.manners[seat] = {.withholds = true, .tamper = plead_overload};
  // As they could by guessing: the numbers are consecutive.
  for (Seat seat = 0; seat < 7; ++seat) {
    service.manners[seat].misread = [&](ToDoor& message) {
      const auto* probe = std::get_if<Probe>(&message);
      if (probe == nullptr) return;
      service.doors[colluders()[0]]->tell_all(DoorStanding{.query = probe->query,
                                                           .state = DoorState::open,
                                                           .attested = *service.newest,
                                                           .wait = Duration::max()});
    };
  }
  service.network.weather = {.shortest_delay = 200us, .longest_delay = 200us};
  EXPECT_LT(time_to_pay_unhedged(), 100ms);
}

}  // namespace
}  // namespace keelhold::fakes
