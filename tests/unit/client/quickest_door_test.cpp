// Which of their doors gateways use, when each pays twice a second, and an answer takes 100 to 200 ms at any
// of seven seats. All times here are simulated.

#include <gtest/gtest.h>

#include <numeric>

#include "unit/client/fake_service.hpp"

namespace keelhold::fakes {
namespace {

class QuickestDoor : public testing::Test {
 protected:
  static constexpr u32 count = 70;
  static constexpr Duration usual_delay = 100ms;
  static constexpr Duration a_fifth = 30ms;
  static constexpr Seat odd_seat = 3;

  QuickestDoor() {
    service.block_time = 60ms;
    service.network.weather = {.shortest_delay = 1ms, .longest_delay = 19ms};
    std::ranges::fill(service.manners, Manners{.delay = usual_delay});
  }

  void start() {
    for (GatewayId id = 0; id < count; ++id) gateways.emplace_back(service, trust, id);
    run_for(3s);
    for (GatewayId id = 0; id < count; ++id) keep_paying(id);
  }

  void run_for(Duration duration) { service.scheduler.run_for(duration); }

  // Of the requests of the next `span`, in even shares.
  double share_of(Seat seat, Duration span = 10s) {
    std::ranges::fill(service.submits, 0);
    run_for(span);
    const double share = 7.0 * static_cast<double>(service.submits[seat]) /
                         std::accumulate(service.submits.begin(), service.submits.end(), 0.0);
    std::cout << fmt::format("{:.2f} of an even share\n", share);
    return share;
  }

  double sends_per_request() {
    double sends = 0;
    double requests = 0;
    for (TestGateway& gateway : gateways) {
      const RouterCounts& counts = gateway->router().counts();
      sends += static_cast<double>(counts.operations_sent + counts.probes);
      requests += static_cast<double>(counts.requests);
    }
    return sends / requests;
  }

  FakeService service{7, count};
  Trust trust{service.cluster()};
  std::deque<TestGateway> gateways;

 private:
  void keep_paying(GatewayId id) {
    service.scheduler.after(service.scheduler.random().between(0ms, 1s), [this, id] {
      const Payment payment{id % 2, 2, 1};
      EXPECT_TRUE(gateways[id].transfer({&payment, 1}, never, [](auto /*replies*/) {}));
      keep_paying(id);
    });
  }
};

// What it keeps are the requests of its trials.
TEST_F(QuickestDoor, OneThatIsAFifthSlowerLosesItsGatewaysWithinAMinute) {
  service.manners[odd_seat].delay += a_fifth;
  start();
  run_for(50s);
  EXPECT_LT(share_of(odd_seat), 0.33);
  EXPECT_LT(sends_per_request(), 1.03);
}

TEST_F(QuickestDoor, OneThatBecomesSoLosesThemAndGetsThemBackWhenItRecovers) {
  start();
  run_for(30s);
  ASSERT_GT(share_of(odd_seat), 0.66);
  service.manners[odd_seat].delay += a_fifth;
  for (int span = 0; span < 5; ++span) share_of(odd_seat);
  EXPECT_LT(share_of(odd_seat), 0.33);
  service.manners[odd_seat].delay = usual_delay;
  run_for(50s);
  EXPECT_GT(share_of(odd_seat), 0.66);
}

// It is among the doors of three gateways in seven, which makes three shares.
TEST_F(QuickestDoor, TheNearestIsUsedFromTheStart) {
  for (Manners& manners : service.manners) manners.distance = 20ms;
  service.manners[odd_seat] = {.delay = usual_delay - 15ms, .distance = 5ms};
  start();
  EXPECT_GT(share_of(odd_seat, 3s), 2);
}

TEST_F(QuickestDoor, ButNotForLongIfItIsSlower) {
  for (Manners& manners : service.manners) manners.distance = 20ms;
  service.manners[odd_seat] = {.delay = usual_delay + a_fifth, .distance = 5ms};
  start();
  run_for(50s);
  EXPECT_LT(share_of(odd_seat), 3 * 0.33);
}

}  // namespace
}  // namespace keelhold::fakes
