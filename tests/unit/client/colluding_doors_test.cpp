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
    EXPECT_EQ(gateway()->router().counts().hedges, 0U);
    return service.scheduler.now() - start;
  }
};

TEST_F(TwoColluders, TwoFreeRidersCostARaceEach) {
  for (const Seat seat : colluders()) service.manners[seat].free_rides = true;
  EXPECT_LT(longest_of_payments(20, 2ms), 100ms);
  EXPECT_EQ(gateway()->router().counts().races, 2U);
  EXPECT_EQ(gateway()->router().counts().hedges, 4U) << "each race copies one request to both spare doors";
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
  ASSERT_TRUE(gateway().transfer(std::vector<Payment>(20, {0, 1, 1}), never, [](auto /*replies*/) {}));
  service.doors[colluders()[0]]->announce(DoorState::leaving);
  run_for(5ms);
  service.scheduler.after(5ms,
                          [&, first = colluders()[0]] { service.doors[first]->announce(DoorState::open); });
  EXPECT_LT(time_to_pay_unhedged(), 2s);
}

// Stalls can leave honest seats with long records, beside which two fresh offenders look mild.
TEST_F(TwoColluders, TheyAreNotPardonedInTurnWhileHonestSeatsStayShunned) {
  DoorRanking ranking(gateway().runtime, 7);
  for (const Seat seat : std::array<Seat, 8>{3, 4, 3, 4, 3, 4, 1, 2}) {
    ranking.demote(seat, DoorRanking::Fault::silent);
    run_for(100ms);
  }
  EXPECT_LT(std::max(ranking.demotion(3), ranking.demotion(4)),
            std::min(ranking.demotion(1), ranking.demotion(2)));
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

bool is_file(const ToDoor& message) {
  const auto* submit = std::get_if<Submit>(&message);
  return submit != nullptr && operation_count(submit->request) > 1;
}

TEST_F(OneGateway, AFileGetsPastDoorsInMoreThanFSeatsThatForwardOnlyCanaries) {
  for (const Seat seat : {favourites()[0], favourites()[1]}) {
    Manners& manners = service.manners[seat];
    manners.misread = [&manners](ToDoor& message) { manners.withholds = is_file(message); };
  }
  EXPECT_EQ(pay_all(std::vector<Payment>(20, {0, 1, 1}), 1min).back().status, PayStatus::decided);
}

// So no hedge shows which door is honest.
TEST_F(TwoColluders, AFileGetsPastThemThoughEveryCanaryIsLost) {
  for (int payments = 0; payments < 4; ++payments) pay();
  for (Manners& manners : service.manners)
    manners.misread = [&manners](ToDoor& message) { manners.withholds = !is_file(message); };
  for (const Seat seat : colluders()) service.manners[seat] = {.withholds = true, .tamper = plead_overload};
  EXPECT_EQ(pay_all(std::vector<Payment>(20, {0, 1, 1}), 5s).back().status, PayStatus::decided);
}

// Nobody is hostile, but it looks the same: a busy door serves small requests first.
TEST_F(OneGateway, FilesThatQueueAtEveryDoorAreRarelySentTwice) {
  for (Manners& manners : service.manners)
    manners.misread = [&manners](ToDoor& message) { manners.delay = is_file(message) ? 400ms : 0ms; };
  constexpr u64 files = 50;
  constexpr u64 size = 100;
  for (u64 file = 0; file < files; ++file) pay_all(std::vector<Payment>(size, {0, 1, 1}));
  EXPECT_LT(gateway()->router().counts().operations_sent, files * size * 11 / 10);
  EXPECT_LE(gateway()->router().counts().races, 2U);
}

}  // namespace
}  // namespace keelhold::fakes
