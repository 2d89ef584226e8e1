#include <gtest/gtest.h>

#include "fakes/known_bug.hpp"
#include "unit/client_core/payer_world.hpp"

namespace keelhold::fakes {
namespace {

TEST(KeysOfAnOutbox, NoneThatMayBeOneIsPaidUnlessTheCallerHasChecked) {
  PayerWorld world(100);
  const std::string earlier = uuid_v7(world.scheduler.now(), 1);
  world.outbox_ended = world.scheduler.now();
  world.scheduler.run_for(2min);
  PayerProcess process(world, nullptr);
  process.meet_cluster();
  EXPECT_EQ(process.pay(request_of("rent")).status, PayStatus::may_be_old);
  EXPECT_EQ(process.pay({.key = earlier, .operations = {CancelKey{}}}).status, PayStatus::may_be_old);
  EXPECT_EQ(process.pay(request_of(uuid_v7(world.scheduler.now(), 2))).result.id, 1U);

  ProcessOptions options;
  options.payer.checks_old_keys = true;
  PayerProcess with_outbox(world, nullptr, options);
  with_outbox.meet_cluster();
  EXPECT_EQ(with_outbox.pay(request_of("rent")).result.id, 2U);
  EXPECT_EQ(process.pay(request_of("fees")).status, PayStatus::may_be_old);

  world.ledger_skew = key_retention;
  ASSERT_TRUE(process.runtime.set_clock(key_retention));
  process.run_for(1min);
  EXPECT_EQ(process.pay(request_of("fees")).status, PayStatus::decided);
}

TEST(KeysOfAnOutbox, AHashThatLooksLikeAUuidV7MayBeOne) {
  PayerWorld world(100);
  world.outbox_ended = world.scheduler.now();
  PayerProcess process(world, nullptr);
  process.meet_cluster();
  const std::string soon = uuid_v7(world.scheduler.now() + std::chrono::days{63}, 1);
  for (const std::string& key : {std::string("c4ca4238-a0b9-7382-8dcc-509a6f75849b"), soon})
    EXPECT_EQ(process.pay(request_of(key)).status, PayStatus::may_be_old) << key;
  EXPECT_EQ(world.last_id(), 0U);
}

// Only the outbox tells it from a key that was made on that day.
TEST(KeysOfAnOutbox, AHashThatIsDatedJustAfterTheUpgradeIsNotPaidAgain) {
  PayerWorld world(100);
  world.outbox_ended = world.scheduler.now();
  const std::string old_hash = uuid_v7(world.scheduler.now() + 1h, 1);
  world.scheduler.run_for(2h);
  PayerProcess process(world, nullptr);
  process.meet_cluster();
  const KnownBug known("W2500");
  EXPECT_EQ(process.pay(request_of(old_hash)).status, PayStatus::may_be_old);
}

}  // namespace
}  // namespace keelhold::fakes
