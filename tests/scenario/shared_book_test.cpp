// Several gateways pay in one book, under a ledger that remembers a single call. These are the attempts to
// make a key pay twice that need more time, or more of the operators, than a random run has.

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

class SharedBooks : public Scenario {
 protected:
  static constexpr BookId book = 1;
  static constexpr std::chrono::days day{1};

  void SetUp() override { found(); }

  // Each cluster has the same genesis file, as a recovered one has the same ledger.
  void found() {
    Plan plan = calm_plan(
        {.opening = {.accounts = 4, .gateways = 2, .institutions = 2, .balance = 10'000}, .segment_bits = 8},
        20s);
    plan.shape.remembered_calls = 1;
    begin(plan);
    world().members[book]->crash();
  }

  std::unique_ptr<GatewayProcess> start(PayerOptions options = {}, Files* files = nullptr) {
    options.book = book;
    auto gateway = std::make_unique<GatewayProcess>(
        stage(), world().record, GatewayProcess::Setting{book, ++last_site, skew_, options, files});
    EXPECT_TRUE(eventually([&] { return gateway->is_ready(); }, 5min));
    return gateway;
  }

  static KeyedCall call(std::string key, std::size_t transfers = 1) {
    return {std::move(key), {std::vector<CallOperation>(transfers, MakeTransfer{1, 0, 1})}};
  }

  static auto post(GatewayProcess& gateway, const KeyedCall& call) {
    auto told = std::make_shared<std::optional<PayAnswer>>();
    gateway.attempt(call, 5min, [told](const PayAnswer& answer) { *told = answer; });
    return told;
  }

  PayAnswer ask(GatewayProcess& gateway, const KeyedCall& call) {
    const auto told = post(gateway, call);
    EXPECT_TRUE(eventually([&] { return told->has_value(); }));
    return told->value_or(PayAnswer{});
  }

  // 0 unless it is decided.
  TransferId id_of(GatewayProcess& gateway, const KeyedCall& call) { return ask(gateway, call).result.id; }

  Result execute(const SigningKey& key, const Request& request) {
    EXPECT_TRUE(eventually([&] { return machines(0).is_voting(); }));
    submit(0, key, request);
    EXPECT_TRUE(eventually([&] { return result_of(request).has_value(); }));
    return result_of(request).value_or(Result{});
  }

  void order(const NumberedAction& action) {
    world().record.signed_serials.insert(++serial_);
    EXPECT_TRUE(is_done(
        execute(TestCluster::operator_key(0), stage().keys.request(numbered_command(serial_, action)))));
  }

  void switch_off_for(Duration duration) {
    member().crash();
    restart({0, 1, 2, 3}, duration);
    member().boot();
  }

  // Of every seat, and of the gateways that start from now on.
  void set_all_clocks(Duration skew) {
    skew_ = skew;
    member().set_clock(skew);
    for (const auto& seat : world().seats) {
      seat->set_warden_clock(skew);
      for (const auto& host : seat->hosts()) host->set_clock(skew);
    }
    stage().run_for(80s);
  }

  Site last_site = gateway_site(book);

 private:
  Duration skew_{};
  u64 serial_ = 0;
};

TEST_F(SharedBooks, AKeyIsKnownForThirtyDaysAtAGatewayWithAnEmptyDisk) {
  const KeyedCall dated = call(dated_key(stage().now(), {1, 2}));
  ASSERT_EQ(id_of(*start(), call("rent")), 1U);
  ASSERT_EQ(id_of(*start(), dated), 2U);
  // More than a page, so that the keys are not read by accident.
  ASSERT_EQ(id_of(*start(), call("wages", PageQuery::max_entries)), 3U);
  switch_off_for(30 * day);
  EXPECT_EQ(id_of(*start(), call("rent")), 1U);
  EXPECT_EQ(id_of(*start({.reach = max_key_lead}), dated), 2U);
  EXPECT_TRUE(settles());
}

TEST_F(SharedBooks, AKeyOutlivesALeapOfEveryClock) {
  ASSERT_EQ(id_of(*start(), call("rent")), 1U);
  ASSERT_EQ(id_of(*start(), call("wages", PageQuery::max_entries)), 2U);
  switch_off_for(234 * day);
  ASSERT_EQ(id_of(*start(), call("tax", PageQuery::max_entries)), 1002U);
  EXPECT_EQ(id_of(*start(), call("rent")), 1U);
}

TEST_F(SharedBooks, AKeyOutlivesALeapOfTheSeatsClocksAloneOrOfItsGatewaysAlone) {
  ASSERT_EQ(id_of(*start(), call("rent")), 1U);
  ASSERT_EQ(id_of(*start(), call("wages", PageQuery::max_entries)), 2U);
  auto ahead = start();
  ASSERT_TRUE(ahead->runtime().set_clock(234 * day));
  const auto told = post(*ahead, call("rent"));
  stage().run_for(10s);
  EXPECT_LE(told->value_or(PayAnswer{}).result.id, 1U);
  ahead.reset();
  set_all_clocks(234 * day);
  ASSERT_EQ(id_of(*start(), call("tax")), 1002U);
  set_all_clocks(0s);
  EXPECT_EQ(id_of(*start(), call("rent")), 1U);
}

TEST_F(SharedBooks, AnAnswerStaysThoughAThiefWritesTheKeyAgain) {
  const auto warm = start();
  ASSERT_EQ(id_of(*warm, call("rent")), 1U);
  ASSERT_EQ(id_of(*warm, call("wages")), 2U);
  Call theft = stage().keys.call(book, {MakeTransfer{1, 2, 7}}, 2);
  theft.key = key_digest(stage().cluster().ledger_id(), book, "rent");
  execute(TestCluster::gateway_key(book), stage().keys.body_request(book, {{theft}}));
  ASSERT_EQ(id_of(*warm, call("tax")), 4U);
  EXPECT_EQ(id_of(*warm, call("rent")), 1U);
  EXPECT_EQ(id_of(*start(), call("rent")), 1U);
}

TEST_F(SharedBooks, ACommandThatDoorsKeptUntilTheRingHadTurnedPaysNothing) {
  auto first = start();
  std::optional<Request> kept;
  for (Seat seat = 0; seat < 4; ++seat) {
    replica(seat).hooks.from_caller = [&](const ToDoor& message) {
      if (!calls_in(message).empty()) kept = std::get<Submit>(message).request;
      return calls_in(message).empty();
    };
  }
  post(*first, call("rent"));
  stage().run_for(100ms);
  first.reset();
  stage().run_for(100ms);
  for (Seat seat = 0; seat < 4; ++seat) replica(seat).hooks = {};
  ASSERT_EQ(stage().journal_size(), 0U);
  ASSERT_EQ(id_of(*start(), call("rent")), 1U);
  ASSERT_EQ(id_of(*start(), call("wages")), 2U);
  const Result late = execute(TestCluster::gateway_key(book), kept.value());
  EXPECT_EQ(late.for_gateway()->calls.at(0).disposition, Disposition::behind);
  EXPECT_TRUE(settles());
}

// A door cannot tell a retry from new work, so the gateway must not make commands of them.
TEST_F(SharedBooks, NewPaymentsPassAStormOfRetries) {
  const auto gateway = start();
  for (int key = 0; key < 100; ++key) ask(*gateway, call(fmt::format("old-{}", key)));
  std::set<KeyDigest> ordered;
  for (Seat seat = 0; seat < 4; ++seat) {
    replica(seat).hooks.from_caller = [&](const ToDoor& message) {
      for (const Call& sent : calls_in(message)) ordered.insert(sent.key);
      return true;
    };
  }
  Duration longest_retry{};
  for (int retry = 0; retry < 15'000; ++retry) {
    stage().scheduler.after(retry * 100'000us / 15'000, [&, retry] {
      gateway->attempt(call(fmt::format("old-{}", retry % 100)), 5min,
                       [&, sent = stage().now()](const PayAnswer& answer) {
                         EXPECT_TRUE(answer.is_replay);
                         longest_retry = std::max(longest_retry, stage().now() - sent);
                       });
    });
  }
  for (int key = 0; key < 100; ++key) {
    const Time sent = stage().now();
    EXPECT_EQ(ask(*gateway, call(fmt::format("new-{}", key))).status, PayStatus::decided);
    EXPECT_LT(stage().now() - sent, 50ms);
  }
  stage().run_for(1s);
  EXPECT_EQ(gateway->gateway().payer(book)->waiting(), 0U);
  EXPECT_LT(longest_retry, 1500ms);
  EXPECT_EQ(ordered.size(), 100U);
  for (Seat seat = 0; seat < 4; ++seat) replica(seat).hooks = {};
  EXPECT_TRUE(settles());
}

TEST_F(SharedBooks, NothingThatWasPostedDuringARevocationIsPaidAfterIt) {
  const auto gateway = start();
  const u64 cut =
      stage().add_cut([site = last_site](Site from, Site to) { return from == site || to == site; });
  order(RevokeGateway{book});
  // More than it has room to sign.
  for (int count = 0; count < 500; ++count, stage().run_for(2ms))
    post(*gateway, call(fmt::format("theft-{}", count)));
  order(AdmitGateway{book, 1, TestCluster::gateway_key(book).public_key()});
  stage().remove_cut(cut);
  ASSERT_TRUE(eventually([&] { return gateway->gateway().payer(book)->waiting() == 0; }));
  stage().run_for(10s);
  EXPECT_EQ(id_of(*gateway, call("rent")), 1U);
  EXPECT_TRUE(settles());
}

TEST_F(SharedBooks, ACacheOfAJournalThatWasLostIsNotBelieved) {
  MemoryFiles disk;
  const auto pay_all = [&](GatewayProcess& gateway, std::string_view name) {
    for (TransferId id = 1; id <= 4; ++id)
      EXPECT_EQ(id_of(gateway, call(fmt::format("{}-{}", name, id))), id);
    stage().run_for(1s);
  };
  pay_all(*start({.files = {.max_table_keys = 1}}, &disk), "lost");
  ASSERT_FALSE(disk.names().empty());
  found();
  pay_all(*start(), "kept");
  const auto gateway = start({}, &disk);
  pay_all(*gateway, "kept");
  EXPECT_EQ(id_of(*gateway, call("lost-2")), 5U);
  EXPECT_TRUE(settles());
}

TEST_F(SharedBooks, AKeyThatIsDatedAheadIsNotPaidBeforeOtherGatewaysWouldLookForIt) {
  const KeyedCall early = call(dated_key(stage().now() + max_key_lead + 20s, {1, 2}));
  EXPECT_EQ(ask(*start(), early).status, PayStatus::dated_ahead);
  stage().run_for(30s);
  ASSERT_EQ(id_of(*start(), early), 1U);
  ASSERT_EQ(id_of(*start(), call("wages", PageQuery::max_entries)), 2U);
  stage().run_for(max_key_lead);
  EXPECT_EQ(id_of(*start({.reach = 1s}), early), 1U);
  EXPECT_TRUE(settles());
}

// Its entry then stands before entries that are dated earlier than the key.
TEST_F(SharedBooks, ADatedKeyIsKnownAfterTheOperatorsHaveSetTheTimeBack) {
  constexpr Duration error = 5min;
  set_all_clocks(error);
  const KeyedCall rent = call(dated_key(stage().now() + error, {1, 2}));
  ASSERT_EQ(id_of(*start(), rent), 1U);
  set_all_clocks(0s);
  order(SetTime{stage().now()});
  ASSERT_EQ(id_of(*start(), call("wages", PageQuery::max_entries)), 2U);
  stage().run_for(error);
  EXPECT_EQ(id_of(*start(), rent), 1U);
  EXPECT_EQ(id_of(*start({.reach = max_key_lead}), rent), 1U);
  EXPECT_TRUE(settles());
}

}  // namespace
}  // namespace keelhold::sim
