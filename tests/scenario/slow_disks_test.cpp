// Slow disks and distant seats cost latency. They cost neither throughput nor leaders.

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

class EveryDiskIsSlow : public Scenario, public testing::WithParamInterface<int> {
 protected:
  Duration sync() const { return GetParam() * 1ms; }

  void SetUp() override {
    const Opening opening{.accounts = 4, .gateways = 2, .institutions = 2, .balance = 1000};
    begin(calm_plan({.opening = opening, .checkpoint_blocks = 4096, .checkpoint_operations = 1 << 20}));
    set_syncs(sync());
  }

  void set_syncs(Duration length) {
    for (Seat seat = 0; seat < 4; ++seat) replica(seat).runtime().options().log_sync = length;
  }

  void pay_for_syncs(int syncs) {
    for (int count = 0; count < 10 * syncs; ++count, stage().run_for(sync() / 10)) pay();
  }
};

TEST_P(EveryDiskIsSlow, TheLeaderStaysAndADeadOneIsReplacedOnce) {
  pay_for_syncs(10);
  const View settled = report(1).view;
  EXPECT_LE(settled, View{2}) << "while the change is being measured";
  pay_for_syncs(15);
  EXPECT_EQ(report(1).view, settled);

  const Seat dead = world().leader();
  const auto other = static_cast<Seat>((dead + 1) % 4);
  const ReplicaReport before = report(other);
  silence(dead);
  pay_for_syncs(25);
  EXPECT_EQ(report(other).view, before.view + 1);
  EXPECT_GT(report(other).journal_size, before.journal_size + 150);
  set_syncs({});
  EXPECT_TRUE(settles());
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, EveryDiskIsSlow, testing::Values(200, 2500));

// Seat 3 is gone, so every block needs the other three, and their doors share the load.
class LongRoundTrips : public Scenario {
 protected:
  static constexpr GatewayId members = 40;

  void SetUp() override {
    const Opening opening{.accounts = members, .gateways = members, .institutions = members, .balance = 1000};
    begin(calm_plan({.opening = opening, .checkpoint_blocks = 4096, .checkpoint_operations = 1 << 20}));
    silence(3);
  }

  // Returns the requests. They are padded and do nothing, since only their bytes matter to a lane's credit.
  std::vector<Request> offer_to_one_door(std::size_t bytes_per_ms, Duration length) {
    constexpr std::size_t request_bytes = 20'000;
    std::vector<Request> offered;
    for (const Time end = stage().now() + length; stage().now() < end;) {
      const SigningKey key = TestCluster::gateway_key(offered.size() % members);
      GatewayRequest request = stage().keys.read_request(offered.size() % members, {ReadMember{}});
      request.command.body.resize(request_bytes);
      request.signature = stage().cluster().sign(key, digest_of(request.command));
      submit(2, key, offered.emplace_back(std::move(request)));
      stage().run_for(Duration(1000 * request_bytes / bytes_per_ms));
    }
    return offered;
  }

  bool are_answered_within(const std::vector<Request>& requests, Duration limit) {
    stage().run_for(limit);
    return std::ranges::all_of(requests, [&](const Request& one) { return result_of(one).has_value(); });
  }
};

// A third of the peak, as single transfers.
TEST_F(LongRoundTrips, ASecondSeatsSlowDiskCostsNoThroughput) {
  replica(1).runtime().options().log_sync = 200ms;
  offer_to_one_door(100, 4s);
  EXPECT_TRUE(are_answered_within(offer_to_one_door(3300, 6s), 1500ms));
}

// A fifth of 180,000 single transfers a second, with tags for seven seats.
TEST_F(LongRoundTrips, NorDoSitesThirtyMillisecondsApart) {
  stage().network.weather = {.shortest_delay = 15ms, .longest_delay = 16ms};
  offer_to_one_door(100, 2s);
  EXPECT_TRUE(are_answered_within(offer_to_one_door(18'000, 2s), 200ms));
}

}  // namespace
}  // namespace keelhold::sim
