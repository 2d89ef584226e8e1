// A payer with a book of its own loses answers, while no history can be read.

#include <gtest/gtest.h>

#include "unit/client_core/payer_world.hpp"

namespace keelhold::fakes {
namespace {

constexpr u64 ring = 8;

class UnansweredCalls : public testing::Test {
 protected:
  UnansweredCalls() { start(); }

  void start() {
    process.emplace(world, &files);
    process->meet_cluster();
    process->withholds_pages = true;
  }

  // It executes at once. A copy is answered 50 ms later, unless its caller has gone.
  Reply lose(PayRequest request, Duration timeout) {
    const TransferId before = world.last_id();
    world.doors.loses_first_result = true;
    const Reply reply = process->begin(std::move(request), timeout);
    EXPECT_TRUE(world.scheduler.run_until([&] { return world.last_id() > before; }, 1s));
    world.doors.loses_first_result = false;
    turn_ring();
    return reply;
  }

  void turn_ring() {
    for (u64 call = 0; call < ring; ++call)
      world.execute(world.ledger->command_of(1, {{world.ledger->call_of(1, {CancelKey{}})}}));
  }

  void expect_prompt_payments(u64 count = 30) {
    for (; count > 0; --count) {
      ASSERT_EQ(process->pay(request_of(fmt::format("key-{}", ++paid)), 20ms).status, PayStatus::decided)
          << paid;
      turn_ring();
      process->run_for(100ms);
    }
  }

  PayerWorld world{ring, 0, 3};
  MemoryFiles files;
  std::optional<PayerProcess> process;
  u64 paid = 0;
};

TEST_F(UnansweredCalls, GetTheirFirstResultFromACopy) {
  const Reply reply = lose(request_of("lost"), 10s);
  expect_prompt_payments();
  EXPECT_EQ(reply->value().result.id, 1U);
  EXPECT_FALSE(reply->value().is_replay);
}

TEST_F(UnansweredCalls, WithMixedVerdictsWaitForHistoryAlone) {
  const Reply reply = lose({.key = "lost", .operations = {transfer_of(1), transfer_of(0)}}, 1min);
  expect_prompt_payments();
  EXPECT_FALSE(reply->has_value());
  process->withholds_pages = false;
  EXPECT_EQ(process->wait_for(reply).result.verdicts, std::vector({Verdict::ok, Verdict::invalid}));
}

TEST_F(UnansweredCalls, ThatWereGivenUpAreAskedAboutOnce) {
  lose(request_of("lost"), 100us);
  expect_prompt_payments();
  EXPECT_EQ(process->commands, 1 + paid + 1);
  EXPECT_EQ(process->payer.cache()->end(), world.last_id());
  EXPECT_FALSE(is_final(process->pay(request_of("lost")).status));
  process->withholds_pages = false;
  EXPECT_TRUE(process->pay(request_of("lost")).is_replay);
  EXPECT_EQ(world.calls_with("lost").size(), 1U);
}

TEST_F(UnansweredCalls, CostNoCommandIfHistoryHasThem) {
  process->withholds_pages = false;
  lose(request_of("lost"), 100us);
  expect_prompt_payments();
  EXPECT_EQ(process->commands, 1 + paid);
}

TEST_F(UnansweredCalls, AreAskedAboutOnceThoughTheGapIsASiblings) {
  world.pay_directly("sibling's", {transfer_of(1)});
  lose(request_of("lost"), 100us);
  process->run_for(5min);
  EXPECT_EQ(process->commands, 2U);
}

TEST_F(UnansweredCalls, AreAskedAboutAfterTheGatewayIsAdmittedAgain) {
  lose(request_of("lost"), 100us);
  expect_prompt_payments(1);
  world.revoke(0);
  world.admit(0);
  process->run_for(1min);
  expect_prompt_payments();
}

TEST_F(UnansweredCalls, OfAPayerThatWasKilledStopNoPaymentWhileTheLedgerHasRoom) {
  expect_prompt_payments(3);
  process->run_for(2s);
  lose(request_of("lost"), 10s);
  start();
  process->run_for(3 * history_timeout);
  expect_prompt_payments(KeptCalls::min_per_book - 1);
  EXPECT_FALSE(is_final(process->pay(request_of("lost")).status));
  EXPECT_EQ(world.calls_with("lost").size(), 1U);
}

// The cache would take the key for one that expired long ago.
TEST_F(UnansweredCalls, AreNotCachedWithoutTheirTimeUnderVersion2) {
  PayerWorld old(ring);
  PayerProcess payer(old, nullptr);
  payer.meet_cluster();
  old.pay_directly("rent", {transfer_of(1)});
  ASSERT_TRUE(payer.pay(request_of("rent")).is_replay);
  old.fill(ring);
  payer.run_for(1min);
  EXPECT_TRUE(payer.pay(request_of("rent")).is_replay);
  EXPECT_EQ(old.calls_with("rent").size(), 1U);
}

// Its first call waits at a door while the later ones pass it, and the last of those leaves a gap.
TEST_F(UnansweredCalls, HoldUpNoCallThatWasOnlyOvertaken) {
  process->cut_off_until = world.scheduler.now() + 1s;
  const Reply overtaken = process->begin(request_of("overtaken"));
  process->run_for(1ms);
  process->cut_off_until = {};
  expect_prompt_payments(3);
  world.pay_directly("sibling's", {transfer_of(1)});
  EXPECT_EQ(process->wait_for(overtaken).status, PayStatus::decided);
}

}  // namespace
}  // namespace keelhold::fakes
