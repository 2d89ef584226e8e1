#include <gtest/gtest.h>

#include "unit/client_core/payer_world.hpp"

namespace keelhold::fakes {
namespace {

// One run of `keelhold transfer` with a key that it has noted, or was given.
PayAnswer run_transfer(PayerWorld& world, const std::string& key) {
  ProcessOptions options;
  options.payer.reach = max_key_lead;
  options.payer.keys_never_expire = true;
  PayerProcess process(world, nullptr, options);
  process.meet_cluster();
  PayAnswer answer = process.pay(request_of(key));
  EXPECT_LT(process.entries, world.last_id() / 2);
  return answer;
}

TEST(LateRetries, AKeyThatNeverExpiresIsSoughtBackToItsDateAndNoFurther) {
  PayerWorld world(0);
  world.fill(5000);
  world.scheduler.run_for(1h);
  const std::string key = uuid_v7(world.scheduler.now(), 1);
  const PayAnswer first = run_transfer(world, key);
  ASSERT_EQ(first.status, PayStatus::decided);
  world.fill(50);
  world.scheduler.run_for(key_retention + 24h);

  const PayAnswer again = run_transfer(world, key);
  EXPECT_EQ(again.result, first.result);
  EXPECT_EQ(world.calls_with(key), std::vector{first.result.position});
}

TEST(LateRetries, ASearchGoesBackToWhereTheKeysBeginAndNoFurther) {
  PayerWorld world(0);
  world.fill(5000);
  world.scheduler.run_for(1h);
  const Time date = world.scheduler.now();
  const PayAnswer paid = run_transfer(world, uuid_v7(date, 1));
  world.fill(50);
  world.scheduler.run_for(key_retention + 24h);

  ProcessOptions options;
  options.payer.reach = max_key_lead;
  options.payer.keys_never_expire = true;
  options.payer.keys_begin = date - max_key_lead;
  PayerProcess process(world, nullptr, options);
  process.meet_cluster();
  std::map<u64, ReadReply<TransferId>> found;
  for (const u64 number : {1U, 2U}) {
    const KeyDigest digest = key_digest(TestLedger::ledger_id, test_book, uuid_v7(date, number));
    process.payer.find(std::bit_cast<std::array<KeyPrefix, 2>>(digest)[0], never,
                       [&found, number](const auto& call) {
                         found[number] = call.map([](const RecordedCall& one) { return one.result.id; });
                       });
  }
  process.run_for(6s);
  EXPECT_EQ(found[1], paid.result.id);
  EXPECT_EQ(found[2], tl::unexpected(ReadError::not_found));
  EXPECT_LT(process.entries, world.last_id() / 2);
}

}  // namespace
}  // namespace keelhold::fakes
