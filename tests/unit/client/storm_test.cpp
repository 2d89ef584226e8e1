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

  // The counts of all gateways so far, for each payment.
  double share_of(u64 RouterCounts::* count_of_one) {
    u64 total = 0;
    for (TestGateway& gateway : gateways) total += gateway->router().counts().*count_of_one;
    return static_cast<double>(total) / static_cast<double>(offered_);
  }

  void expect_little_extra_work() {
    const double sends = share_of(&RouterCounts::operations_sent);
    const double probes = share_of(&RouterCounts::probes);
    std::cout << fmt::format(
        "for each payment: {:.3f} sends, {:.3f} probes, {:.3f} races, {:.3f} copies in them, {:.3f} in "
        "trials\n",
        sends, probes, share_of(&RouterCounts::races), share_of(&RouterCounts::hedges),
        share_of(&RouterCounts::trial_copies));
    EXPECT_LE(sends, 1.1);
    EXPECT_LE(sends + probes, 1.25);
    EXPECT_EQ(service.connections, 0U);
  }

  int surge = 1;
  FakeService service{7, count, Questions::held};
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
    service.scheduler.after(service.scheduler.random().between(0ms, 2 * mean_gap) / surge, [this, id] {
      const Payment payment{id % 2, 2, 1};
      ++waiting_;
      ++offered_;
      EXPECT_TRUE(gateways[id].transfer({&payment, 1}, never, [this, due = service.scheduler.now()](auto) {
        --waiting_;
        longest_ = std::max(longest_, service.scheduler.now() - due);
      }));
      keep_paying(id);
    });
  }

  u64 spent_on_handshakes_ = 0;
  u64 offered_ = 0;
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

TEST_F(Storms, ASurgeBesideThemCostsFewCopies) {
  run_for(12s);
  for (const Seat seat : {0, 2}) service.manners[seat].withholds = true;
  surge = 3;
  run_for(4s);
  surge = 1;
  run_for(11s);
  expect_calm();
  run_for(20s);
  expect_little_extra_work();
}

// As when hosts withhold their processors: what an answer takes changes every few seconds, by up to ten
// times.
TEST_F(Storms, NorDoesALatencyThatKeepsChanging) {
  for (int span = 0; span < 20; ++span) {
    std::ranges::fill(service.manners, Manners{.delay = service.scheduler.random().between(
                                                   100ms, span % 2 == 0 ? 2s : 400ms)});
    run_for(3s);
  }
  expect_little_extra_work();
}

}  // namespace
}  // namespace keelhold::fakes
