// Commands that wait long for their answers, as after an outage, while later ones pass them.

#include <gtest/gtest.h>

#include "unit/client_core/payer_world.hpp"

namespace keelhold::fakes {
namespace {

constexpr u64 ring = 8;

class LateAnswers : public testing::Test {
 protected:
  // The command reaches the ledger after `wait`.
  Reply pay_late(PayerProcess& process, PayRequest request, Duration wait) {
    process.cut_off_until = world.scheduler.now() + wait;
    const Reply reply = process.begin(std::move(request), 1h);
    process.run_for(1ms);
    process.cut_off_until = {};
    return reply;
  }

  void pay_promptly(PayerProcess& process, Duration lasting, Duration gap) {
    for (const Time end = world.scheduler.now() + lasting; world.scheduler.now() < end;
         process.run_for(gap)) {
      ASSERT_EQ(process.pay(request_of(uuid_v7(world.scheduler.now(), ++keys))).status, PayStatus::decided);
      for (u64 call = 0; call < ring; ++call)
        world.execute(world.ledger->command_of(1, {{world.ledger->call_of(1, {CancelKey{}})}}));
    }
  }

  PayerWorld world{ring, 0, 3};
  u64 keys = 0;
};

TEST_F(LateAnswers, ComeFromTheLedgerAndCostNoPageOfHistory) {
  PayerProcess process(world, nullptr);
  process.warm_up();
  world.doors = {.loses_first_result = true, .copy_delay = 2s};
  const Reply lost = process.begin(request_of("lost"));
  ASSERT_TRUE(world.scheduler.run_until([&] { return world.last_id() == 1; }, 1s));
  world.doors = {};
  pay_promptly(process, 2s, 700ms);
  EXPECT_EQ(process.wait_for(lost).result.id, 1U);
  EXPECT_EQ(process.pages, 0U);
}

TEST_F(LateAnswers, HoldUpNoPaymentBesideASiblingAndCostNoCache) {
  PayerProcess process(world, nullptr);
  process.warm_up();
  const Reply late = pay_late(process, request_of("late"), 3min);
  world.fill(3 * ring);
  process.run_for(2min);
  EXPECT_EQ(process.pay(request_of("filler-1"), 1s).result.id, 1U);
  EXPECT_EQ(process.pay(request_of("new"), 1s).status, PayStatus::decided);
  EXPECT_EQ(process.wait_for(late).status, PayStatus::decided);
  EXPECT_EQ(process.warnings, std::vector<std::string>());
}

TEST_F(LateAnswers, ThatAreBehindFindTheirKeysStillInACacheOfOneMinute) {
  ProcessOptions options;
  options.payer.reach = max_key_lead;
  PayerProcess process(world, nullptr, options);
  process.meet_cluster();
  pay_promptly(process, 3min, 10s);
  // The later calls tell the ledger that the book has been read, so the late one is behind.
  const Reply late = pay_late(process, request_of(uuid_v7(world.scheduler.now(), 0)), 5min);
  pay_promptly(process, 4min, 10s);
  process.withholds_pages = true;
  process.run_for(2min);
  ASSERT_TRUE(late->has_value());
  EXPECT_EQ(late->value().status, PayStatus::decided);

  const TransferId begin = process.payer.cache()->begin();
  process.run_for(10min);
  pay_promptly(process, 3min, 10s);
  EXPECT_GT(process.payer.cache()->begin(), begin) << "what no key needs is dropped";
}

}  // namespace
}  // namespace keelhold::fakes
