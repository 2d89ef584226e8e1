#include <gtest/gtest.h>

#include "unit/client_core/payer_world.hpp"

namespace keelhold::fakes {
namespace {

class NarrowedKeys : public testing::Test {
 protected:
  NarrowedKeys() { process.warm_up(); }

  void give(const Rights& rights) {
    world.operate(AdmitWithRights{{0, 0, TestLedger::public_key(0)}, no_position, {.rights = rights}});
  }

  PayerWorld world{1000, 0, 3};
  PayerProcess process{world, nullptr};
};

TEST_F(NarrowedKeys, ACallThatTheLedgerRefusedStillPaysOnceTheKeyHasTheRight) {
  give({.pay = false});
  const GatewayCommand kept = world.ledger->command_of(0, {{world.ledger->call_of(0, {transfer_of(5)})}});
  EXPECT_EQ(world.execute(kept).calls.at(0).disposition, Disposition::not_admitted);
  give({});
  EXPECT_EQ(world.execute(kept).calls.at(0).disposition, Disposition::executed);
}

TEST_F(NarrowedKeys, SoOnlyACallThatWasNeverSentIsRefusedForGood) {
  ASSERT_EQ(process.pay(request_of("paid")).status, PayStatus::decided);
  give({.pay = false});
  EXPECT_EQ(process.pay(request_of("first")).status, PayStatus::no_right);
  const u64 commands = process.commands;
  EXPECT_EQ(process.pay(request_of("first")).status, PayStatus::not_signed);
  EXPECT_EQ(process.pay(request_of("second")).status, PayStatus::not_signed);
  EXPECT_EQ(process.pay(request_of("paid")).status, PayStatus::decided);
  EXPECT_EQ(process.commands, commands);

  give({});
  EXPECT_EQ(process.pay(request_of("second", 2)).status, PayStatus::decided);
}

TEST_F(NarrowedKeys, NoneOfThoseEverPaysThoughDoorsHoldAndReplayCommands) {
  world.doors = {.withheld_percent = 30, .max_withheld = 2s, .replayed_percent = 50};
  std::vector<Reply> replies;
  for (u64 number = 0; number < 2000; ++number) {
    if (number % 100 == 0) give({.pay = number % 200 != 0});
    replies.push_back(process.begin(request_of(std::to_string(number)), 1min));
    process.run_for(100ms);
  }
  process.run_for(2min);
  std::map<PayStatus, std::pair<u64, u64>> told_and_paid;
  for (std::size_t number = 0; number < replies.size(); ++number) {
    auto& [told, paid] = told_and_paid[process.wait_for(replies[number]).status];
    ++told;
    paid += world.calls_with(std::to_string(number)).size();
  }
  EXPECT_GT(told_and_paid[PayStatus::not_signed].first, 500U);
  EXPECT_EQ(told_and_paid[PayStatus::not_signed].second, 0U);
  EXPECT_GT(told_and_paid[PayStatus::decided].first, 500U);
  EXPECT_EQ(told_and_paid[PayStatus::decided].second, told_and_paid[PayStatus::decided].first);
}

}  // namespace
}  // namespace keelhold::fakes
