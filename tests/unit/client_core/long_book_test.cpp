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

}  // namespace
}  // namespace keelhold::fakes
