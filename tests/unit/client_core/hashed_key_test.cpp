#include <gtest/gtest.h>

#include "unit/client_core/payer_world.hpp"

namespace keelhold::fakes {
namespace {

TEST(HashedKeys, OneThatLooksLikeAUuidV7GetsAVerdict) {
  PayerWorld world(0);
  PayerProcess process(world, nullptr);
  process.warm_up();
  ASSERT_EQ(process.pay(request_of("c4ca4238-a0b9-2382-8dcc-509a6f75849b")).status, PayStatus::decided);
  const PayAnswer answer = process.pay(request_of("c4ca4238-a0b9-7382-8dcc-509a6f75849b"));
  EXPECT_EQ(answer.status, PayStatus::decided);
}

TEST(HashedKeys, PayOnceWhileTheirDatesDrawNear) {
  PayerWorld world(0);
  const std::string key = uuid_v7(world.scheduler.now() + std::chrono::days{63}, 1);
  for (std::chrono::days later{}; later <= std::chrono::days{30}; ++later) {
    world.ledger_skew = later;
    world.pay_directly(fmt::format("day-{}", later.count()), {transfer_of(1)});
    PayerProcess process(world, nullptr, {.skew = later});
    process.meet_cluster();
    ASSERT_EQ(process.pay(request_of(key)).status, PayStatus::decided);
  }
  EXPECT_EQ(world.calls_with(key).size(), 1U);
}

}  // namespace
}  // namespace keelhold::fakes
