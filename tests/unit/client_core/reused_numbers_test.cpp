// After a recovery that lost entries, positions and accounts are given out again.

#include <gtest/gtest.h>

#include "unit/client_core/payer_world.hpp"

namespace keelhold::fakes {
namespace {

TEST(ReusedNumbers, NoKeyThatMayBeOlderThanTheRecoveryNamesOne) {
  PayerWorld world(100);
  const auto hold = [&](const std::string& key) {
    return world.pay_directly(key, {PlaceHold{{0, 3, 5}, 3600}}).position;
  };
  const Position survivor = hold("kept");
  world.scheduler.run_for(10s);
  const std::string old_uuid = uuid_v7(world.scheduler.now(), 1);
  world.scheduler.run_for(10s);
  world.recover(world.ledger->steps().size());
  const Position reused = hold("another");
  const AccountId account = world.pay_directly("opening", {OpenOwnAccounts{1}}).filled_in.at(0).credit;

  PayerProcess process(world, nullptr);
  process.meet_cluster();
  const auto status_of = [&](const std::string& key, const CallOperation& operation) {
    return process.pay({.key = key, .operations = {operation}}).status;
  };
  const TransferId last_id = world.last_id();
  const std::vector<CallOperation> in_doubt{
      CaptureHold{reused},
      VoidHold{reused},
      ReturnPayment{3, 0, 1, {}, {.original = reused, .code = {'A', 'C', '0', '4'}}},
      MakeTransfer{0, account, 1},
      PlaceHold{{account, 0, 1}, 60},
      SetAccountState{account, AccountState::closed}};
  for (const CallOperation& operation : in_doubt) {
    EXPECT_EQ(status_of("text", operation), PayStatus::may_mean_another);
    EXPECT_EQ(status_of(old_uuid, operation), PayStatus::may_mean_another);
  }
  EXPECT_EQ(world.last_id(), last_id);

  EXPECT_EQ(status_of(old_uuid, CancelKey{}), PayStatus::discarded);
  EXPECT_EQ(status_of("text", CaptureHold{survivor}), PayStatus::decided);
  EXPECT_EQ(status_of("named", MakeTransfer{0, account, 1, {}, {.credit_member = 0}}), PayStatus::decided);
  EXPECT_EQ(status_of(uuid_v7(world.scheduler.now(), 2), CaptureHold{reused}), PayStatus::decided);

  world.ledger_skew = ReusedNumbers::lifetime + 1h;
  ASSERT_TRUE(process.runtime.set_clock(world.ledger_skew));
  process.run_for(1min);
  EXPECT_EQ(status_of("later", MakeTransfer{0, account, 1}), PayStatus::decided);
}

}  // namespace
}  // namespace keelhold::fakes
