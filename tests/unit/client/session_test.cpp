#include "client/core/session.hpp"

#include <gtest/gtest.h>

#include "fakes/fake_runtime.hpp"
#include "fakes/test_cluster.hpp"
#include "ledger/ledger.hpp"

namespace keelhold {
namespace {

// A process of gateway 0 with an empty outbox, whose saves finish when the test says so.
struct Opener : Outbox {
  Opener(Runtime& runtime, Ledger& asked) : ledger(asked), session({}, 0, key, runtime, *this) {
    session.start({});
  }

  OutboxContents recover() override { return {}; }
  void save(std::span<const Transfer> /*transfers*/, std::function<void()> /*saved*/) override {}
  void save_state(const OutboxState& /*state*/, std::function<void()> saved) override {
    finish_saving = saved;
  }
  void forget(TransferId /*id*/) override {}
  void has_saved(TransferId /*id*/, Origin /*origin*/, std::function<void(Expected<bool>)> done) override {
    done(false);
  }

  void ask() {
    const GatewayOrder order{
        .key = key, .operations = session.take_question().value(), .session = session.number()};
    session.on_answer(ledger.execute(order, {}), 1, 0, [] {});
  }

  const PublicKey key = fakes::TestCluster::gateway_key(0).public_key();
  Ledger& ledger;
  GatewaySession session;
  std::function<void()> finish_saving;
};

struct OpeningSessions : testing::Test {
  fakes::Scheduler scheduler;
  fakes::FakeRuntime runtime{scheduler};
  fakes::TestCluster keys;
  Ledger ledger = Ledger::open(keys.cluster(), keys.gateway_keys());
  Opener first{runtime, ledger};
  Opener second{runtime, ledger};
};

TEST_F(OpeningSessions, WaitsUntilTheOutboxHasSavedWhatItHoldsBack) {
  first.ask();
  first.ask();
  EXPECT_FALSE(first.session.is_open());
  first.finish_saving();
  EXPECT_TRUE(first.session.is_open());
}

TEST_F(OpeningSessions, GivesOneNumberToOnlyOneOfTwoProcessesThatAskForIt) {
  for (Opener* opener : {&first, &second, &first, &second}) opener->ask();
  ASSERT_FALSE(second.finish_saving);
  second.ask();
  for (Opener* opener : {&first, &second}) opener->finish_saving();
  EXPECT_EQ(second.session.number(), first.session.number() + 1);
}

}  // namespace
}  // namespace keelhold
