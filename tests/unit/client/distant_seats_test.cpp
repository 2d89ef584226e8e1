// Gateways that seldom pay, at seven honest seats whose answers always take about as long.

#include <gtest/gtest.h>

#include <iostream>
#include <list>

#include "unit/client/fake_service.hpp"

namespace keelhold::fakes {
namespace {

class QuietGateways : public testing::Test {
 protected:
  static constexpr GatewayId gateway_count = 20;
  static constexpr u64 payments_each = 10;
  static constexpr u64 payments = gateway_count * payments_each;

  void pay_with_answers_after(Duration delay) {
    std::ranges::fill(service.manners, Manners{.delay = delay});
    for (GatewayId id = 0; id < gateway_count; ++id) gateways.emplace_back(service, trust, id);
    service.scheduler.run_for(3s);
    for (u64 made = 0; made < payments_each; ++made) {
      for (AccountId debit = 0; TestGateway & gateway : gateways) {
        const Payment payment{debit, 1 - debit, 1};
        ASSERT_TRUE(gateway.transfer({&payment, 1}, never, [this](auto replies) {
          decided += replies[0].status == PayStatus::decided;
        }));
        debit = 1 - debit;
      }
      service.scheduler.run_for(2s);
    }
    ASSERT_EQ(decided, payments);
    for (TestGateway& gateway : gateways) hedges += gateway->router().counts().hedges;
    std::cout << fmt::format("{} hedges, {} handshakes\n", hedges, service.connections);
  }

  FakeService service{7, gateway_count};
  Trust trust{service.cluster()};
  std::list<TestGateway> gateways;
  u64 decided = 0;
  u64 hedges = 0;
};

TEST_F(QuietGateways, ControlNeitherHedgeNorDialAtNearSeats) {
  pay_with_answers_after(5ms);
  EXPECT_EQ(service.connections, 3 * gateway_count);
  EXPECT_LE(hedges, payments / 20);
}

TEST_F(QuietGateways, NorAtDistantSeats) {
  pay_with_answers_after(300ms);
  EXPECT_EQ(service.connections, 3 * gateway_count);
  EXPECT_LE(hedges, payments / 20);
}

}  // namespace
}  // namespace keelhold::fakes
