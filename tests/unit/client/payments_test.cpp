#include "client/core/payments.hpp"

#include "unit/client/gateway_fixture.hpp"

namespace keelhold::fakes {
namespace {

constexpr std::array<RoutingNumber, 2> routing{121042882, 231380104};

// Members 0 and 1 are listed, and each holds its own envelope keys.
class RoutedPayments : public OneGateway {
 protected:
  void SetUp() override {
    OneGateway::SetUp();
    operate(RaiseVersion{3});
    for (const MemberId member : {0, 1}) give_new_key(member);
    restart_payments();
  }

  void give_new_key(MemberId member) {
    keys[member].push_back(test_key("envelope", ++keys_made_));
    operate(ListMember{member, {routing[member], "Member", member, keys[member].back().public_key()}});
    run_for(1s);
  }

  // As a process that has read nothing yet.
  void restart_payments() {
    all_.emplace_back(gateway().runtime, *gateway(), service.cluster().ledger_id(),
                      [this] { return EnvelopeKeys::Loaded{keys[0]}; });
  }
  Payments& payments() { return all_.back(); }

  static PaymentOrder order(u32 wait = 0, std::string account = "0012345") {
    return {{.amount = 5, .routing = routing[1], .wait_seconds = wait},
            {{"7", "Grace"}, {std::move(account), "Ada"}}};
  }

  MakePayment sealed(const PaymentOrder& order, u8 call = 0) {
    std::optional<ReadReply<MakePayment>> reply;
    gateway()->id();
    payments().seal(order, {call}, in(10s), [&](auto told) { reply = std::move(told); });
    return await(reply).value();
  }

  Position execute(TestGateway& by, const CallOperation& operation, Verdict verdict = Verdict::ok) {
    std::optional<TransferReply> reply;
    by.pay({.key = fmt::format("key-{}", ++calls_), .operations = {operation}}, in(10s),
           [&](auto told) { reply = told.front(); });
    EXPECT_EQ(await(reply).verdict, verdict);
    return await(reply).position;
  }

  EnvelopeKeys keys_of(MemberId member) {
    return {gateway().runtime, service.cluster().ledger_id(),
            [this, member] { return EnvelopeKeys::Loaded{keys[member]}; }};
  }

  std::array<std::vector<SigningKey>, 3> keys;
  TestGateway other{service, trust, 1, true};

 private:
  std::list<Payments> all_;
  u64 keys_made_ = 0;
  int calls_ = 0;
};

TEST_F(RoutedPayments, AnEnvelopeOpensOnlyForItsTwoMembersAndInItsOwnPayment) {
  const MakePayment payment = sealed(order());
  EXPECT_EQ(keys_of(0).open(0, payment), order().parties);
  EXPECT_EQ(keys_of(1).open(0, payment), order().parties);
  EXPECT_EQ(keys_of(2).open(0, payment), std::nullopt);
  EXPECT_EQ(sealed(order()), payment);
  EXPECT_NE(sealed(order(), 1).envelope.back(), payment.envelope.back());

  EnvelopeKeys payee = keys_of(1);
  EXPECT_EQ(payee.open(2, payment), std::nullopt) << "another payer has copied it";
  MakePayment changed = payment;
  ++changed.amount;
  EXPECT_EQ(payee.open(0, changed), std::nullopt);
  for (changed = payment; !changed.envelope.empty(); changed.envelope.pop_back()) {
    changed.envelope.back() ^= 1;
    EXPECT_EQ(payee.open(0, changed), std::nullopt);
  }
}

// Whoever can make the same bytes can try guesses of the payer's idempotency key against them.
TEST_F(RoutedPayments, OnlyThePayerCanMakeAnEnvelopeAgain) {
  const MakePayment payment = sealed(order());
  const EnvelopeKeys::Sealing sealing{0, keys[0].back().public_key(), keys[1].back().public_key()};
  EXPECT_EQ(keys_of(0).seal(sealing, order().payment, order().parties), payment.envelope);
  EXPECT_NE(keys_of(1).seal(sealing, order().payment, order().parties), payment.envelope);
}

TEST_F(RoutedPayments, AnEnvelopeUnderANewKeyOpensJustAfterOneUnderALostKey) {
  const MakePayment lost = sealed(order());
  give_new_key(1);
  restart_payments();
  const MakePayment good = sealed(order());
  const SigningKey newest = std::exchange(keys[1], {}).back();
  EnvelopeKeys payee = keys_of(1);
  EXPECT_EQ(payee.open(0, lost), std::nullopt);
  keys[1] = {newest};
  EXPECT_EQ(payee.open(0, good), order().parties);
}

TEST_F(RoutedPayments, ARetryNeedsNoEnvelopeKeyButANewPaymentDoes) {
  const Position position = execute(gateway(), sealed(order()));
  keys[0].clear();
  restart_payments();
  const auto recalled = [&](const std::string& key) {
    std::optional<ReadReply<MakePayment>> reply;
    payments().seal_or_recall(order(), *gateway()->payer(0),
                              key_digest(service.cluster().ledger_id(), 0, key), in(10s),
                              [&](auto told) { reply = std::move(told); });
    return await(reply);
  };
  EXPECT_EQ(recalled("new"), tl::unexpected(ReadError::no_envelope_key));

  CallOperation sent = recalled("key-1").value();
  std::optional<PayAnswer> told;
  gateway()->payer(0)->pay({.key = "key-1", .operations = {sent}}, in(10s), [&](auto one) { told = one; });
  PayAnswer answer = await(told);
  payments().reconcile(order(), sent, answer);
  EXPECT_EQ(answer.status, PayStatus::decided);
  EXPECT_EQ(answer.result.position, position);
}

TEST_F(RoutedPayments, ARetryIsTheSamePaymentWhateverBecameOfTheKeys) {
  const MakePayment first = sealed(order());
  for (const MemberId member : {0, 1}) give_new_key(member);
  restart_payments();
  EXPECT_NE(sealed(order()), first);
  EXPECT_TRUE(payments().is_same(order(), first));
  EXPECT_FALSE(payments().is_same(order(0, "0012346"), first));

  keys[0].erase(keys[0].begin());
  restart_payments();
  EXPECT_TRUE(payments().is_same(order(), first));
  EXPECT_FALSE(payments().is_same(order(5), first));
}

TEST_F(RoutedPayments, NothingIsSealedForAKeyThatWasReplacedAMinuteAgo) {
  sealed(order());
  give_new_key(1);
  execute(gateway(), sealed(order()));
  run_for(MemberDirectory::max_age);
  give_new_key(1);
  EXPECT_EQ(payee_key_of(sealed(order()).envelope), keys[1].back().public_key());
}

TEST_F(RoutedPayments, ARoutingNumberThatWasUnlistedForTenSecondsIsSealedForItsNewHolder) {
  sealed(order());
  operate(ListMember{1, {11000015, "Member", 1, keys[1].back().public_key()}});
  run_for(10s);
  const PublicKey heirs = keys[0].back().public_key();
  operate(ListMember{0, {routing[1], "Heir", 0, heirs}});
  run_for(1s);
  EXPECT_EQ(payee_key_of(sealed(order()).envelope), heirs);
}

TEST_F(RoutedPayments, AnEnvelopeIsNotGivenUpWhileTheKeysCannotBeRead) {
  const MakePayment payment = sealed(order());
  EnvelopeKeys::Loaded folder{.may_lack_some = true};
  EnvelopeKeys payees(gateway().runtime, service.cluster().ledger_id(), [&] { return folder; });
  EXPECT_FALSE(payees.open(0, payment));
  EXPECT_TRUE(payees.may_open_later(payment.envelope));
  folder = {};
  run_for(2s);
  EXPECT_FALSE(payees.open(0, payment));
  EXPECT_FALSE(payees.may_open_later(payment.envelope));
  folder = {keys[1], true};
  run_for(2s);
  EXPECT_FALSE(payees.open(1, payment)) << "it is not that payer's";
  EXPECT_FALSE(payees.may_open_later(payment.envelope));
}

TEST_F(RoutedPayments, EachOfferIsToldItsOwnEndFromTheFeed) {
  std::map<Position, std::optional<EntryType>> ends;
  const auto watch = [&](Position offer) {
    gateway()->id();
    payments().offers().await_end(offer, in(1min),
                                  [&, offer](const auto& end) { ends[offer] = end.value().entry.type(); });
  };
  const Position early = execute(gateway(), sealed(order(60)));
  execute(other, AcceptOffer{early, 3});
  const Position rejected = execute(gateway(), sealed(order(60)));
  const Position accepted = execute(gateway(), sealed(order(60)));
  const Position expired = execute(gateway(), sealed(order(5)));
  for (const Position offer : {expired, accepted, rejected}) watch(offer);
  run_for(1s);
  // A reader that is further on must not be taken to have seen this one's end.
  watch(early);
  execute(gateway(), AcceptOffer{rejected, 2}, Verdict::forbidden);
  execute(other, RejectOffer{rejected, {'A', 'C', '0', '1'}});
  execute(other, AcceptOffer{accepted, 3});
  run_for(5s);
  pay();
  run_for(6s);
  using enum EntryType;
  EXPECT_EQ(ends, (decltype(ends){
                      {early, capture}, {rejected, void_hold}, {accepted, capture}, {expired, expiry}}));
}

TEST_F(RoutedPayments, EachRetryOfAnOfferReadsOnFromWhereTheLastGaveUp) {
  const Position offer = execute(gateway(), sealed(order(60)));
  pay_all(std::vector(40'000, Payment{0, 1, 1}));
  execute(other, AcceptOffer{offer, 3});
  // The link carries less than half of that during one attempt.
  std::size_t carried = 0;
  for (Manners& manners : service.manners) {
    manners.tamper = [&](FromDoor& message) {
      if (const auto* reply = std::get_if<PageReply>(&message)) carried += reply->page.entries.size();
      return carried < 15'000 || !std::holds_alternative<PageReply>(message);
    };
  }
  std::size_t attempts = 0;
  for (bool has_ended = false; !has_ended;) {
    ASSERT_LT(++attempts, 10U);
    carried = 0;
    std::optional<ReadReply<StatementLine>> end;
    gateway()->id();
    payments().offers().await_end(offer, in(20s), [&](const auto& told) { end = told; });
    has_ended = await(end).has_value();
    run_for(1min);  // as in a longer feed, the pages leave the gateway's memory
  }
  EXPECT_GT(attempts, 2U);
}

TEST_F(RoutedPayments, ManyOffersCostNoMoreQueriesThanAFew) {
  std::vector<Position> offers(100);
  for (Position& offer : offers) offer = execute(gateway(), sealed(order(60)));
  for (const Position offer : offers) execute(other, AcceptOffer{offer, 3});
  const u64 queries = gateway()->router().counts().queries;
  std::size_t ended = 0;
  for (const Position offer : offers)
    payments().offers().await_end(offer, in(1min),
                                  [&](const auto& end) { ended += end.value().entry.moves_money(); });
  run_for(5s);
  EXPECT_EQ(ended, offers.size());
  EXPECT_LT(gateway()->router().counts().queries - queries, 10U);
}

}  // namespace
}  // namespace keelhold::fakes
