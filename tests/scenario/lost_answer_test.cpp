// A gateway's host stalls, and the answer to a payment is lost. Meanwhile the ring turns over, the payment's
// entry goes to the vaults, and all of those go down.

#include "scenario/stores.hpp"

namespace keelhold::sim {
namespace {

class LostAnswers : public StoreScenario {
 protected:
  static constexpr BookId book = 1;
  static constexpr u64 ring = 4;
  static constexpr Duration stall = 40s;

  void begin_at(LedgerVersion version) {
    Plan plan = calm_plan({.vault_hosts = 1, .opening = opening}, 16min);
    plan.shape.remembered_calls = ring;
    plan.shape.opening_version = version;
    begin(plan);
    world().members[book]->crash();
    gateway_.emplace(
        stage(), world().record,
        GatewayProcess::Setting{.id = book, .site = gateway_site(book) + 1, .payer = {.book = book}});
    ASSERT_TRUE(eventually([&] { return gateway_->is_ready(); }));
    ASSERT_EQ(ask("first").result.id, 1U);
  }

  void TearDown() override {
    gateway_.reset();
    Scenario::TearDown();
  }

  std::shared_ptr<std::optional<PayAnswer>> post(std::string key, Duration timeout) {
    auto told = std::make_shared<std::optional<PayAnswer>>();
    gateway_->attempt({std::move(key), {{MakeTransfer{1, 0, 1}}}}, timeout,
                      [told](const PayAnswer& answer) { *told = answer; });
    return told;
  }

  PayAnswer ask(std::string key, Duration timeout = 1s) {
    const auto told = post(std::move(key), timeout);
    EXPECT_TRUE(eventually([&] { return told->has_value(); }));
    return told->value_or(PayAnswer{});
  }

  // Returns when the stall is over.
  std::shared_ptr<std::optional<PayAnswer>> lose_answer(Duration timeout) {
    const u64 entries = stage().journal_size();
    for (Seat seat = 0; seat < 4; ++seat)
      door_of(seat).hooks.send_to_caller = [](CallerId, const FromDoor&) {};
    const auto told = post("lost", timeout);
    EXPECT_TRUE(eventually([&] { return stage().journal_size() > entries; }));
    gateway_->runtime().pause_for(stall);
    const Time end = stage().now() + stall;
    stage().run_for(200ms);
    for (Seat seat = 0; seat < 4; ++seat) door_of(seat).hooks = {};

    turn_ring();
    seal(50);
    for (Seat seat = 0; seat < 4; ++seat) EXPECT_TRUE(becomes_whole(seat));
    order_blocks_through(report(1).executed + 3 * stage().cluster().genesis().checkpoint_blocks);
    stage().run_for(5s);
    for (Seat seat = 0; seat < 4; ++seat) vault_hosts_.push_back(vault(seat).host);
    for (Host* host : vault_hosts_) host->keep_down(true);
    EXPECT_LT(stage().now(), end);
    stage().run_for(end - stage().now());
    return told;
  }

  void turn_ring() {
    for (u64 call = 0; call < ring; ++call) {
      pay();
      ASSERT_TRUE(eventually([&] { return member().is_answered(never); }));
    }
  }

  // Far more calls leave the ring than the ledger would keep behind a gap.
  void expect_prompt_payments() {
    for (TransferId id = 3; id < 20; ++id) {
      ASSERT_EQ(ask(fmt::format("next-{}", id)).result.id, id);
      stage().run_for(100ms);
      turn_ring();
    }
  }

  void expect_it_was_paid_once() {
    for (Host* host : vault_hosts_) {
      host->keep_down(false);
      host->boot();
    }
    EXPECT_EQ(ask("lost", 59s).result.id, 2U);
    EXPECT_TRUE(settles());
  }

 private:
  std::optional<GatewayProcess> gateway_;
  std::vector<Host*> vault_hosts_;
};

TEST_F(LostAnswers, HoldUpNoPaymentAndComeAgainWhileAllVaultsAreDown) {
  begin_at(3);
  const auto told = lose_answer(10min);
  expect_prompt_payments();
  EXPECT_EQ(told->value().result.id, 2U);
  EXPECT_FALSE(told->value().is_replay);
  expect_it_was_paid_once();
}

TEST_F(LostAnswers, HoldUpNoPaymentAfterTheirCallerHasGone) {
  begin_at(3);
  const auto told = lose_answer(5s);
  expect_prompt_payments();
  EXPECT_EQ(told->value().status, PayStatus::unknown);
  expect_it_was_paid_once();
}

// The control: the entry is out of reach indeed.
TEST_F(LostAnswers, MakePaymentsWaitForTheVaultsUnderVersion2) {
  begin_at(2);
  lose_answer(10min);
  EXPECT_FALSE(is_final(ask("next", 8s).status));
  expect_it_was_paid_once();
}

}  // namespace
}  // namespace keelhold::sim
