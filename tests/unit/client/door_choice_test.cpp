// All times here are simulated.

#include <numeric>

#include "unit/client/gateway_fixture.hpp"

namespace keelhold::fakes {
namespace {

bool stays_silent(FromDoor& message) {
  return std::holds_alternative<Greeting>(message);
}

TEST_F(OneGateway, ABrokenOrUnfitDoorIsLeftAtOnce) {
  service.doors[first_seat()].reset();
  EXPECT_LT(time_to_pay(), 10ms);
  run_for(3s);
  service.manners[first_seat()].refuses = RefusalReason::not_open;
  EXPECT_LT(time_to_pay(), 10ms);
}

TEST_F(OneGateway, AWithholdingDoorIsLeftSoonWhileBlocksAdvance) {
  service.manners[first_seat()].withholds = true;
  EXPECT_LT(time_to_pay(), 50ms);
  EXPECT_LT(time_to_pay(), 10ms);
}

TEST_F(OneGateway, ASlowStartBuysAWithholdingDoorLittleTime) {
  const Seat door = first_seat();
  service.is_stalled = true;
  service.scheduler.after(1400ms, [&] { service.is_stalled = false; });
  restart();
  service.manners[door].withholds = true;
  EXPECT_LT(time_to_pay(), 1s);
}

TEST_F(OneGateway, AWithholdingDoorIsLeftOnAnIdleCluster) {
  service.has_other_traffic = false;
  service.manners[first_seat()].withholds = true;
  EXPECT_LT(time_to_pay(), 500ms);
  EXPECT_LT(time_to_pay(), 10ms);
}

TEST_F(OneGateway, OneLateRequestIsHedgedThoughNoBlockWouldShowItsDoorUp) {
  service.has_other_traffic = false;
  service.manners[first_seat()].withholds = true;
  EXPECT_LT(time_to_pay(), 40ms);
  run_for(100ms);
  EXPECT_EQ(gateway()->router().counts().doors_blamed, 1U);
}

TEST_F(OneGateway, HedgesRunOutInAClusterThatKeepsStalling) {
  for (int stalls = 0; stalls < 20; ++stalls) {
    service.is_stalled = true;
    service.scheduler.after(100ms, [&] { service.is_stalled = false; });
    time_to_pay();
    time_to_pay();
  }
  EXPECT_LE(gateway()->router().counts().hedges, 4U);
  EXPECT_EQ(gateway()->router().counts().doors_blamed, 0U);
}

TEST_F(OneGateway, ASeatThatFailedGetsNoRequestWhileTheOtherIsRebuilt) {
  service.manners[first_seat()].withholds = true;
  time_to_pay();
  run_for(31s);
  service.rebuild(first_seat());
  run_for(1s);
  EXPECT_LT(time_to_pay(), 10ms);
}

TEST_F(OneGateway, AWarmDoorThatWithholdsIsReplacedBeforeItIsNeeded) {
  const std::vector<Seat> seats = favourites();
  service.manners[seats[1]].withholds = true;
  service.rebuild(seats[1]);
  run_for(3s);
  for (int payments = 0; payments < 10; ++payments) time_to_pay();
  run_for(3s);
  service.doors[seats[0]].reset();
  EXPECT_LT(time_to_pay(), 10ms);
}

TEST_F(OneGateway, ADoorCannotHandOutAStatementLineByLine) {
  for (int payments = 0; payments < 20; ++payments) pay();
  int pages = 0;
  service.manners[first_seat()].misread = [&](ToDoor& message) {
    if (auto* walk = std::get_if<WalkAccount>(&message)) pages += static_cast<int>(walk->count = 1);
  };
  EXPECT_EQ(read(0, 20).value().lines.size(), 20U);
  EXPECT_EQ(pages, 1);
}

TEST_F(OneGateway, ADoorThatOnlyRefusesIsLeft) {
  service.manners[first_seat()].refuses = RefusalReason::busy;
  EXPECT_LT(time_to_pay(), 50ms);
}

TEST_F(OneGateway, WaitsAsLongAsFPlusOneDoorsAskButNeverForLong) {
  const auto time_when_all_ask_for = [&](Duration retry_after) {
    for (Manners& manners : service.manners)
      manners = {.refuses = RefusalReason::busy, .retry_after = retry_after};
    service.scheduler.after(100ms, [&] { std::ranges::fill(service.manners, Manners{}); });
    return time_to_pay();
  };
  EXPECT_GT(time_when_all_ask_for(800ms), 800ms);
  run_for(10s);
  EXPECT_LT(time_when_all_ask_for(Duration::max()), 1200ms);
}

TEST_F(OneGateway, DoesNotWaitOnOneDoorsWord) {
  service.manners[first_seat()] = {.refuses = RefusalReason::busy, .retry_after = 1h};
  EXPECT_LT(time_to_pay(), 50ms);
}

TEST_F(OneGateway, ADoorThatIsOnlySlowerIsLeft) {
  const Seat slow = first_seat();
  service.manners[slow].delay = 12ms;
  for (int payments = 0; payments < 80; ++payments) time_to_pay();
  EXPECT_EQ(gateway()->router().counts().doors_blamed, 0U) << "it was never late";
  EXPECT_NE(first_seat(), slow);
}

TEST_F(OneGateway, ADoorCannotStretchThePatienceByCreeping) {
  Duration& delay = service.manners[first_seat()].delay;
  Duration worst{};
  for (delay = 5ms; delay < 2s; delay = delay * 11 / 10) worst = std::max(worst, time_to_pay());
  EXPECT_LT(worst, 50ms);
}

TEST_F(OneGateway, ADoorCannotCreepUpBetweenTwoSamples) {
  Duration& delay = service.manners[first_seat()].delay;
  const auto samples = [&] { return gateway()->router().counts().trial_copies; };
  for (const u64 before = samples(); samples() == before;) time_to_pay();
  Duration worst{};
  for (delay = 5ms; delay < 2s; delay = delay * 5 / 4) worst = std::max(worst, time_to_pay());
  EXPECT_LT(worst, 50ms);
}

// As a real door can, by watching the other lanes.
TEST_F(OneGateway, ADoorThatHurriesForEachRaceCannotCreepAndIsLeft) {
  const Seat slow = first_seat();
  Duration hold = 12ms;
  Duration worst{};
  const RouterCounts& counts = gateway()->router().counts();
  u64 copies = counts.trial_copies + counts.hedges;
  std::optional<Request> held;
  service.manners[slow].misread = [&](ToDoor& message) {
    if (!std::holds_alternative<Submit>(message)) return;
    const u64 copies_now = counts.trial_copies + counts.hedges;
    const bool is_raced = std::exchange(copies, copies_now) != copies_now;
    hold = is_raced ? hold : hold * 21 / 20;
    service.manners[slow].delay = is_raced ? 0ms : hold;
    held = std::get<Submit>(message).request;
  };
  // A race's copy comes when the door already holds the request, which it then passes on at once.
  for (const Seat other : favourites()) {
    if (other == slow) continue;
    service.manners[other].misread = [&](ToDoor& message) {
      const auto* copy = std::get_if<Submit>(&message);
      if (copy == nullptr || !held || request_digest(copy->request) != request_digest(*held)) return;
      service.order(*held, [&](const Answer& answer) { service.doors[slow]->tell_all(answer); });
    };
  }
  for (int payments = 0; payments < 100; ++payments) worst = std::max(worst, time_to_pay());
  EXPECT_LT(worst, 60ms);
  EXPECT_NE(first_seat(), slow);
}

TEST_F(OneGateway, FarAwayItIsPatientAndStillLeavesABadDoor) {
  service.network.weather = {.shortest_delay = 55ms, .longest_delay = 65ms};
  service.block_time = 60ms;
  restart();
  for (int payments = 0; payments < 100; ++payments) time_to_pay();
  EXPECT_EQ(gateway()->router().counts().doors_blamed, 0U);
  EXPECT_LT(service.probes, 10U);
  service.manners[first_seat()].withholds = true;
  EXPECT_LT(time_to_pay(), 1500ms);
}

TEST_F(OneGateway, AfterSleepingThroughEveryRebuildItFindsTheCluster) {
  gateway().runtime.pause();
  service.block_time = 1s;
  run_for(25min);
  service.block_time = 4ms;
  for (Seat seat = 0; seat < 4; ++seat) service.start_door(seat);
  run_for(1s);
  gateway().runtime.resume();
  EXPECT_LT(time_to_pay(), 300ms);
}

class SevenSeats : public OneGateway {
 protected:
  explicit SevenSeats(Seat seats = 7) : OneGateway(seats) {}

  // The first and the second door, of a gateway that has served for a while.
  std::vector<Seat> both_seats() {
    for (int payments = 0; payments < 70; ++payments) time_to_pay();
    EXPECT_EQ(first_seat(), favourites()[0]);
    return {favourites()[0], favourites()[1]};
  }
};

TEST_F(SevenSeats, TwoDoorsThatWithholdAndSayThatNothingAdvancesAreLeft) {
  for (const Seat seat : both_seats()) {
    service.manners[seat].withholds = true;
    service.manners[seat].tamper = [frozen = *service.newest](FromDoor& message) {
      if (auto* standing = std::get_if<DoorStanding>(&message)) standing->attested = frozen;
      return true;
    };
  }
  EXPECT_LT(time_to_pay(), 2s);
  EXPECT_LT(time_to_pay(), 20ms);
}

TEST_F(SevenSeats, TwoDoorsThatFeignAStallCostOneHedge) {
  for (const Seat seat : both_seats()) service.manners[seat] = {.withholds = true, .tamper = stays_silent};
  EXPECT_LT(time_to_pay(), 50ms);
  EXPECT_LT(time_to_pay(), 10ms);
}

TEST_F(SevenSeats, TwoDoorsThatWithholdAndPleadOverloadAreLeft) {
  for (const Seat seat : both_seats()) {
    service.manners[seat].withholds = true;
    service.manners[seat].tamper = [](FromDoor& message) {
      if (auto* standing = std::get_if<DoorStanding>(&message)) standing->wait = Duration::max();
      return true;
    };
  }
  EXPECT_LT(time_to_pay(), 3s);
  EXPECT_LT(time_to_pay(), 20ms);
}

TEST_F(SevenSeats, TwoDoorsThatAreEquallySlowAreLeft) {
  for (const Seat seat : both_seats()) service.manners[seat].delay = 12ms;
  for (int payments = 0; payments < 1000; ++payments) time_to_pay();
  EXPECT_LT(time_to_pay(), 10ms);
}

TEST_F(SevenSeats, TwoDoorsCannotStretchThePatienceByCreepingTogether) {
  const std::vector<Seat> colluders = both_seats();
  Duration worst{};
  for (Duration delay = 5ms; delay < 4s; delay = delay * 11 / 10) {
    for (const Seat seat : colluders) service.manners[seat].delay = delay;
    worst = std::max(worst, time_to_pay());
  }
  EXPECT_LT(worst, 150ms);
}

class TenSeats : public SevenSeats {
 protected:
  TenSeats() : SevenSeats(10) {}
};

TEST_F(TenSeats, TwoDoorsThatNeverGreetDoNotLeaveTheGatewayAloneWithAThird) {
  const std::vector<Seat> seats = favourites();
  for (const Seat mute : {seats[0], seats[1]}) service.manners[mute].tamper = [](FromDoor&) { return false; };
  restart();
  ASSERT_EQ(first_seat(), seats[2]);
  EXPECT_TRUE(gateway()->router().has_all_doors());
  service.manners[seats[2]].withholds = true;
  EXPECT_LT(time_to_pay(), 100ms);
}

TEST_F(TenSeats, ThreeDoorsThatWithholdAndPleadOverloadAreLeft) {
  const std::vector<Seat> seats = favourites();
  for (const Seat seat : std::span(seats).first(3)) {
    service.manners[seat].withholds = true;
    service.manners[seat].tamper = [](FromDoor& message) {
      if (auto* standing = std::get_if<DoorStanding>(&message)) standing->wait = Duration::max();
      return true;
    };
  }
  EXPECT_LT(time_to_pay(), 2s);
}

// Gateways that each pay five times a second, whatever became of earlier payments.
class ManyGateways : public testing::Test {
 protected:
  static constexpr u32 count = 120;

  ManyGateways() {
    for (GatewayId id = 0; id < count; ++id) gateways.emplace_back(service, trust, id);
    service.scheduler.run_for(1500ms);
    for (GatewayId id = 0; id < count; ++id) keep_paying(id);
    measure(1s);
  }

  void keep_paying(GatewayId id) {
    service.scheduler.after(service.scheduler.random().between(0ms, 400ms), [this, id] {
      const Payment payment{id % 2, 2, 1};
      const Time due = service.scheduler.now();
      ++offered;
      ++waiting;
      EXPECT_TRUE(gateways[id].transfer({&payment, 1}, never, [this, due](auto /*replies*/) {
        --waiting;
        waits.push_back(service.scheduler.now() - due);
      }));
      keep_paying(id);
    });
  }

  void measure(Duration duration) {
    offered = service.probes = service.connections = 0;
    waits.clear();
    std::ranges::fill(service.submits, 0);
    service.scheduler.run_for(duration);
    std::ranges::sort(waits);
  }

  u64 sends() const { return std::accumulate(service.submits.begin(), service.submits.end(), u64{0}); }
  double sends_per_request() const { return static_cast<double>(sends()) / static_cast<double>(offered); }
  Duration p99() const { return waits[waits.size() * 99 / 100]; }

  void TearDown() override {
    for (const TestGateway& gateway : gateways)
      EXPECT_LE(gateway.most_connections, ConnectionPool::most_connections(service.cluster()));
  }

  FakeService service{4, count};
  Trust trust{service.cluster()};
  std::deque<TestGateway> gateways;
  u64 offered = 0;
  u64 waiting = 0;
  std::vector<Duration> waits;
};

TEST_F(ManyGateways, AStallMakesNobodyMove) {
  service.is_stalled = true;
  service.scheduler.after(250ms, [&] { service.is_stalled = false; });
  measure(2s);
  EXPECT_LT(sends_per_request(), 1.2);
  EXPECT_EQ(service.connections, 0U);
  for (TestGateway& gateway : gateways) EXPECT_EQ(gateway->router().counts().doors_blamed, 0U);
}

TEST_F(ManyGateways, OverloadMakesNobodyMoveThoughBlocksAdvance) {
  service.requests_per_block = 1;
  measure(1500ms);
  EXPECT_GT(waiting, offered / 2);
  EXPECT_LT(sends_per_request(), 1.3);
  for (TestGateway& gateway : gateways) EXPECT_EQ(gateway->router().counts().doors_blamed, 0U);
}

TEST_F(ManyGateways, HiccupsOfHonestDoorsCostNoHandshake) {
  for (Seat turn = 0; turn < 12; ++turn) {
    service.scheduler.after(turn * 1s, [this, turn] { service.manners[turn % 4].delay = 100ms; });
    service.scheduler.after(turn * 1s + 500ms, [this, turn] { service.manners[turn % 4].delay = 0ms; });
  }
  measure(14s);
  EXPECT_EQ(service.connections, 0U);
}

TEST_F(ManyGateways, APausedLeaderCostsLittleMoreThanItsViewChange) {
  service.doors[0]->runtime().pause();
  service.is_stalled = true;
  service.scheduler.after(250ms, [&] { service.is_stalled = false; });
  measure(10s);
  EXPECT_LT(waits.back(), 1s);
  EXPECT_LT(sends_per_request(), 1.2);
}

TEST_F(ManyGateways, ASeatThatIsAlwaysSilentHardlyShowsThroughRebuilds) {
  service.manners[1] = {.withholds = true, .tamper = stays_silent};
  for (Seat turn = 0; turn < 8; ++turn)
    service.scheduler.after(turn * 5s, [this, turn] { service.rebuild(turn % 4); });
  measure(40s);
  EXPECT_LT(p99(), 10ms);
  EXPECT_LT(waits.back(), 500ms);
}

TEST_F(ManyGateways, RebuildsCostOneConnectionEachAndLeaveTheLoadAsItWas) {
  measure(4s);
  const std::vector<u64> before = service.submits;
  for (Seat seat = 0; seat < 4; ++seat)
    service.scheduler.after(seat * 5s, [this, seat] { service.rebuild(seat); });
  measure(20s);
  EXPECT_LT(waits.back(), 10ms);
  EXPECT_LE(service.connections, 2 * count * 11 / 10);
  measure(4s);
  for (Seat seat = 0; seat < 4; ++seat) EXPECT_NEAR(service.submits[seat], before[seat], before[seat] / 5);
}

TEST_F(ManyGateways, AfterABlackoutEachFindsADoorThoughHandshakesAreScarce) {
  service.time_per_handshake = 30ms;
  for (Seat seat = 0; seat < 4; ++seat) service.start_door(seat);
  measure(6s);
  EXPECT_LT(waiting, count / 4);
  EXPECT_LE(service.connections, 3 * count);
}

TEST_F(ManyGateways, DoorsThatAreAllJoiningAreNotDialledInTurn) {
  for (const auto& door : service.doors) door->announce(DoorState::joining);
  measure(10s);
  EXPECT_LT(service.connections, 10 * count);
  for (Seat seat = 1; seat < 4; ++seat) service.doors[seat]->announce(DoorState::open);
  measure(1s);
  EXPECT_LT(waiting, count / 4);
}

TEST_F(ManyGateways, ASeatThatIsReplacedEveryFewSecondsIsLeftAlone) {
  for (int turn = 0; turn < 8; ++turn) service.scheduler.after(turn * 3s, [this] { service.start_door(1); });
  measure(12s);
  measure(12s);
  EXPECT_LT(service.connections, count / 4);
}

TEST_F(ManyGateways, ALongOutageEndsWithoutAStorm) {
  service.is_stalled = true;
  service.doors[0].reset();
  service.doors[1].reset();
  service.manners[2].refuses = RefusalReason::busy;
  measure(40s);
  measure(20s);
  EXPECT_LT(sends() + service.probes, 3 * 20 * count) << "a few messages a second from each gateway";

  service.start_door(0);
  service.start_door(1);
  service.manners[2] = {};
  service.is_stalled = false;
  measure(2s);
  EXPECT_LT(waiting, count / 4);
  EXPECT_LT(sends(), 3 * offered) << "a minute's backlog shares a few requests";
}

}  // namespace
}  // namespace keelhold::fakes
