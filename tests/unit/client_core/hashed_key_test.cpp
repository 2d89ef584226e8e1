#include <gtest/gtest.h>

#include "fakes/known_bug.hpp"
#include "unit/client_core/payer_world.hpp"

namespace keelhold::fakes {
namespace {

TEST(HashedKeys, OneThatLooksLikeAUuidV7GetsAVerdict) {
  PayerWorld world(0);
  PayerProcess process(world, nullptr);
  process.warm_up();
  ASSERT_EQ(process.pay(request_of("c4ca4238-a0b9-2382-8dcc-509a6f75849b")).status, PayStatus::decided);
  const PayAnswer answer = process.pay(request_of("c4ca4238-a0b9-7382-8dcc-509a6f75849b"));
  const KnownBug known("G744");
  EXPECT_EQ(answer.status, PayStatus::decided);
}

}  // namespace
}  // namespace keelhold::fakes
