// A command repeats a key after its book has made many more payments.

#include <gtest/gtest.h>

#include "client/core/dated_key.hpp"
#include "unit/client_core/payer_world.hpp"

namespace keelhold::fakes {
namespace {

TEST(LongBooks, AreWaitedForOnlyWhileTheirPagesKeepComing) {
  constexpr Duration timeout = 20ms;
  PayerWorld world(0);
  const std::string key = uuid_v7(world.scheduler.now(), 1);
  world.pay_directly(key, {transfer_of(1)});
  world.fill(20'000);
  for (const bool withholds_pages : {false, true}) {
    ProcessOptions options;
    options.payer.reach = max_key_lead;
    options.payer.keys_never_expire = true;
    PayerProcess process(world, nullptr, options);
    process.withholds_pages = withholds_pages;
    process.meet_cluster();
    const Time began = world.scheduler.now();
    const Reply reply = process.begin(request_of(key), 1h);
    process.payer.repeat_while_reading_back([&] {
      process.run_for(timeout);
      return reply->has_value();
    });
    EXPECT_EQ(reply->value_or(PayAnswer{}).is_replay, !withholds_pages);
    EXPECT_EQ(world.scheduler.now() - began > timeout, !withholds_pages);
  }
}

TEST(LongBooks, AreReadByOneEntryOfEachLongCall) {
  PayerWorld world(0);
  const auto payroll = [](int number) {
    return PayRequest{.key = fmt::format("payroll-{}", number),
                      .operations = std::vector(number % 4 == 0 ? 130 : 1000, transfer_of(1))};
  };
  for (int number = 0; number < 40; ++number) {
    world.pay_directly(payroll(number).key, payroll(number).operations);
    if (number == 20) world.pay_directly("single", {transfer_of(1)});
  }
  const TransferId last_id = world.last_id();
  PayerProcess process(world, nullptr);
  process.warm_up();
  EXPECT_LT(process.entries, last_id / 10);
  EXPECT_TRUE(process.pay(request_of("single")).is_replay);
  for (int number = 0; number < 40; ++number) EXPECT_TRUE(process.pay(payroll(number)).is_replay);
  EXPECT_EQ(world.last_id(), last_id);
}

TEST(LongBooks, AreReadOnceByCommandsThatSaveTheirKeys) {
  PayerWorld world(0);
  world.pay_directly("first", {transfer_of(1)});
  world.fill(5000);
  MemoryFiles files;
  for (const bool is_first_run : {true, false}) {
    PayerProcess process(world, &files);
    process.warm_up();
    EXPECT_TRUE(process.pay(request_of("first")).is_replay);
    EXPECT_EQ(process.entries > 100, is_first_run);
    process.payer.save_keys();
    process.pay(request_of(is_first_run ? "second" : "third"));
    process.run_for(500ms);
    EXPECT_FALSE(process.payer.has_unsaved_keys());
  }
}

}  // namespace
}  // namespace keelhold::fakes
