// Quiet gateways at seven distant seats, whose processors do the handshakes as well as the requests. All
// times here are simulated.

#include <gtest/gtest.h>

#include "unit/client/fake_service.hpp"

namespace keelhold::fakes {
namespace {

class Storms : public testing::Test {
 protected:
  static constexpr u32 count = 100;
  static constexpr Duration mean_gap = 500ms;  // so 200 payments a second
  // In requests, for each block: the load takes two thirds.
  static constexpr u64 capacity = 6;
  static constexpr u64 handshake_cost = 6;

  Storms() {
    service.block_time = 20ms;
    service.network.weather = {.shortest_delay = 5ms, .longest_delay = 15ms};
    std::ranges::fill(service.manners, Manners{.delay = 100ms});
    for (GatewayId id = 0; id < count; ++id) gateways.emplace_back(service, trust, id);
    run_for(3s);
    for (GatewayId id = 0; id < count; ++id) keep_paying(id);
    run_for(8s);
    service.connections = 0;
    share_the_processors();
  }

  void run_for(Duration duration) { service.scheduler.run_for(duration); }

  void stall_for(Duration duration) {
    service.is_stalled = true;
    run_for(duration);
    service.is_stalled = false;
  }

  void expect_calm() {
    longest_ = {};
    run_for(5s);
    EXPECT_LT(longest_ / 1ms, 1000);
    EXPECT_LT(waiting_, count);
  }

  FakeService service{7, count};
  Trust trust{service.cluster()};
  std::deque<TestGateway> gateways;

 private:
  void share_the_processors() {
    const u64 taken = std::min(capacity, service.connections * handshake_cost - spent_on_handshakes_);
    spent_on_handshakes_ += taken;
    service.requests_per_block = capacity - taken;
    service.scheduler.after(service.block_time, [this] { share_the_processors(); });
  }

  void keep_paying(GatewayId id) {
    service.scheduler.after(service.scheduler.random().between(0ms, 2 * mean_gap), [this, id] {
      const Payment payment{id % 2, 2, 1};
      ++waiting_;
      EXPECT_TRUE(gateways[id].transfer({&payment, 1}, never, [this, due = service.scheduler.now()](auto) {
        --waiting_;
        longest_ = std::max(longest_, service.scheduler.now() - due);
      }));
      keep_paying(id);
    });
  }

  u64 spent_on_handshakes_ = 0;
  u64 waiting_ = 0;
  Duration longest_{};
};

TEST_F(Storms, TwoSeatsThatFallSilentStartNone) {
  for (const Seat seat : {0, 2}) service.manners[seat].withholds = true;
  run_for(10s);
  expect_calm();
  EXPECT_EQ(service.connections, 0U);
}

TEST_F(Storms, NorDoesAStallBesideThem) {
  for (const Seat seat : {0, 2}) service.manners[seat].withholds = true;
  stall_for(2s);
  run_for(15s);
  expect_calm();
  EXPECT_EQ(service.connections, 0U);
}

}  // namespace
}  // namespace keelhold::fakes
