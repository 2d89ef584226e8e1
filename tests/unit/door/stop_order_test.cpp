// A stop order at a door that has far more work than its cluster takes.

#include <gtest/gtest.h>

#include "protocol/limits.hpp"
#include "unit/door/busy_door.hpp"

namespace keelhold {
namespace {

struct StopOrders : testing::Test, BusyDoor {
  using BusyDoor::send;

  void send(std::span<const PeerId> peers, const PeerMessage& message) override {
    if (const auto* batch = std::get_if<SharedBatch>(std::get_if<OrderingMessage>(&message))) {
      for (const Request& request : (*batch)->requests()) {
        const bool is_stop = std::holds_alternative<StopRequest>(request);
        stops_packed += is_stop ? 1 : 0;
        if (!is_stop && stops_packed == 0 && scheduler.now() >= checked_by) ++packed_ahead;
      }
    }
    BusyDoor::send(peers, message);
  }

  void send(CallerId caller, FromDoor message) override {
    if (caller == clerk && std::holds_alternative<Answer>(message)) ++stops_answered;
    BusyDoor::send(caller, std::move(message));
  }

  void send_stop() {
    stop.nonce = draw_nonce(runtime);
    door.on_caller_message(clerk, Submit{stop});
    runtime.wake();
  }

  void expect_a_stop_to_pass_all_that_waits() {
    settle(2s);
    ASSERT_GT(load.sent, load.latencies.size() * 3 / 2) << "this is no overload";
    checked_by = scheduler.now() + 2ms;
    send_stop();
    EXPECT_TRUE(scheduler.run_until([&] { return stops_answered == 1; }, 1s));
    EXPECT_EQ(packed_ahead, 0U);
  }

  const CallerId clerk = call(fakes::TestCluster::operator_key(0));
  StopRequest stop = keys.request(stop_command(SuspendMember{1, 0}));
  Time checked_by = never;  // its signatures
  Tally load;
  u64 packed_ahead = 0;
  u64 stops_packed = 0;
  u64 stops_answered = 0;
};

TEST_F(StopOrders, PassAnOverloadOfSingleTransfers) {
  spread_load(75'000, 3s, load, 0);
  expect_a_stop_to_pass_all_that_waits();
}

TEST_F(StopOrders, PassAnOverloadOfFiles) {
  repeat(800, 3s, [&] {
    const auto member = static_cast<GatewayId>(runtime.random() % members);
    submit(transfers(gateway_of(member, 0), limits::operations_per_request), load);
  });
  expect_a_stop_to_pass_all_that_waits();
}

TEST_F(StopOrders, AreNoWayRoundTheSendersQuota) {
  repeat(1000, 2s, [&] { send_stop(); });
  settle(2s);
  // Fifty a second, and a second's worth at once.
  EXPECT_GT(stops_packed, 50U);
  EXPECT_LT(stops_packed, 3 * 50U + 5);
}

}  // namespace
}  // namespace keelhold
