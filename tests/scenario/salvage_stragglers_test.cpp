// What `recover` does with requests that survivors hold outside any block.

#include "consensus/cut.hpp"
#include "disaster/findings.hpp"
#include "disaster/trail.hpp"
#include "scenario/salvages.hpp"

namespace keelhold::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Of gateway 1's transfers.
std::vector<int> keys_left_out(const Salvaged& salvaged) {
  std::vector<int> keys;
  for (const Call& call : salvaged.left_out.calls) {
    if (call.book == 1 && std::holds_alternative<MakeTransfer>(call.operations.at(0)))
      keys.push_back(call.key[0]);
  }
  return keys;
}

TEST_F(Salvages, TransfersThatTheOnlySurvivorHeldOutsideAnyBlockAreListedAndNotPaid) {
  begin();
  drop([](Seat, Seat to, const PeerMessage& message) { return to == 3 && !is<SharedBatch>(message); });
  std::vector<GatewayRequest> requests;
  for (u8 key = 1; key <= 6; ++key) ASSERT_EQ(settle_at_seat_0(requests.emplace_back(order(key, 1))), "ok");
  stage().run_for(50ms);
  cut_all_power();
  EXPECT_THAT(salvage_from(disks_of({3})).error().message, HasSubstr("--trust-seat"));
  auto salvaged = salvage_from(disks_of({3}), 3).value();
  EXPECT_EQ(salvaged.descent.trusted, 3);
  EXPECT_EQ(salvaged.ledger.state().accounts()[3].balance, 1000U);
  EXPECT_THAT(keys_left_out(salvaged), ElementsAre(1, 2, 3, 4, 5, 6));
  EXPECT_THAT(to_csv(salvaged.left_out), HasSubstr(fmt::format("\ntransfer,1,,1,3,1,{},{}\n",
                                                               to_hex(Reference{}), to_hex(KeyDigest{6}))));
  for (const GatewayRequest& request : requests)
    EXPECT_EQ(execute_in(salvaged.ledger, request), Disposition::executed);
  for (const GatewayRequest& request : requests) expect_paid_once(salvaged, request, 1006);
}

TEST_F(Salvages, AHealthCheckIsNotListedAsLeftOut) {
  begin();
  drop([](Seat, Seat to, const PeerMessage& message) { return to == 3 && !is<SharedBatch>(message); });
  ASSERT_EQ(settle_at_seat_0(call(0, CancelKey{}, ~TransferId{0})), "behind");
  ASSERT_EQ(settle_at_seat_0(order(1, 1)), "ok");
  stage().run_for(50ms);
  cut_all_power();
  EXPECT_EQ(salvage_from(disks_of({3}), 3).value().left_out.calls.size(), 1U);
}

// A caller cancels key 2, and pays by key 1. Only the cancellation kept key 2 unpaid.
class SalvagedCancellations : public Salvages {
 protected:
  void cancel_and_pay_anew() {
    ASSERT_EQ(settle_at_seat_0(call(2, CancelKey{})), "ok");
    ASSERT_EQ(settle_at_seat_0(order(1, 500)), "ok");
    ASSERT_EQ(settle_at_seat_0(order(2, 500)), "known");
    stage().run_for(20ms);
  }

  // Seat 3 holds the requests but executes none, and seat 1's vaults have their segment.
  std::vector<SurvivingDisk> vaults_ahead_of_seat_3() {
    begin();
    EXPECT_EQ(settle_at_seat_0(stage().keys.read_request(1, {ReadMember{}})), "ok");
    stage().run_for(50ms);
    drop([](Seat, Seat to, const PeerMessage& message) { return to == 3 && !is<SharedBatch>(message); });
    cancel_and_pay_anew();
    pay_for(100ms);
    stage().run_for(2s);
    cut_all_power();
    std::vector<SurvivingDisk> disks = disks_of({1}, Role::vault);
    disks.push_back(disks_of({3}, Role::replica).at(0));
    return disks;
  }
};

TEST_F(SalvagedCancellations, HoldIfNoStateIsBelieved) {
  EXPECT_EQ(salvage_from(vaults_ahead_of_seat_3(), 1).value().ledger.state().accounts()[3].balance, 1500U);
}

TEST_F(SalvagedCancellations, HoldIfTheJournalGoesOnBeyondTheState) {
  std::vector<SurvivingDisk> disks = vaults_ahead_of_seat_3();
  for (SurvivingDisk& disk : disks) disk.seat = 3;
  const Salvaged salvaged = salvage_from(disks, 3).value();
  EXPECT_EQ(salvaged.ledger.state().accounts()[3].balance, 1500U);
  EXPECT_THAT(keys_left_out(salvaged), ElementsAre(2)) << "the journal has key 1";
}

// The lost blocks paid one request of two, and the survivor holds both.
class ReplacedStragglers : public SalvagedCancellations {
 protected:
  void SetUp() override {
    begin();
    ASSERT_EQ(settle_at_seat_0(stage().keys.read_request(1, {ReadMember{}})), "ok");
    stage().run_for(50ms);
    drop([](Seat, Seat to, const PeerMessage& message) { return to == 3 && !is<SharedBatch>(message); });
  }

  std::string_view give(u64 serial, const NumberedAction& action) {
    return settle_at_seat_0(stage().keys.request(numbered_command(serial, action)),
                            TestCluster::operator_key(0));
  }

  Salvaged lose_cluster() {
    stage().run_for(50ms);
    cut_all_power();
    return salvage_from(disks_of({3}), 3).value();
  }

  void expect_both_listed_and_neither_paid() {
    const Salvaged salvaged = lose_cluster();
    EXPECT_EQ(salvaged.ledger.state().accounts()[3].balance, 1000U);
    EXPECT_THAT(keys_left_out(salvaged), ElementsAre(1, 2));
  }
};

TEST_F(ReplacedStragglers, ACancelledTransferIsNotPaid) {
  cancel_and_pay_anew();
  expect_both_listed_and_neither_paid();
}

TEST_F(ReplacedStragglers, ADeclinedTransferIsNotPaid) {
  ASSERT_EQ(settle_at_seat_0(order(1, 1500)), "insufficient_funds");
  ASSERT_EQ(give(1, FundAccount{1, 5000}), "ok");
  ASSERT_EQ(settle_at_seat_0(order(2, 1500)), "ok");
  expect_both_listed_and_neither_paid();
}

TEST_F(ReplacedStragglers, ARefusedTransferIsNotPaid) {
  ASSERT_EQ(settle_at_seat_0(call(1, MakeTransfer{1, 3, 500}, 1)), "behind");
  ASSERT_EQ(settle_at_seat_0(order(2, 500)), "ok");
  expect_both_listed_and_neither_paid();
}

TEST_F(ReplacedStragglers, AWithdrawnFundingMintsNothing) {
  ASSERT_EQ(give(1, OpenAccounts{1, 0}), "invalid");  // spends the serial
  ASSERT_EQ(give(1, FundAccount{3, 500}), "decided_earlier");
  ASSERT_EQ(give(2, FundAccount{3, 500}), "ok");
  const Salvaged salvaged = lose_cluster();
  EXPECT_EQ(salvaged.ledger.state().accounts()[3].balance, 1000U);
  EXPECT_EQ(salvaged.left_out.orders.size(), 3U);
  EXPECT_THAT(to_csv(salvaged.left_out), HasSubstr("\nfunding,,2,,3,500,"));
}

TEST_F(ReplacedStragglers, ATransferIsListedOnlyUnderAKeyThatTheOperatorsAdmitted) {
  const auto signed_by = [&](const SigningKey& key, u8 number) {
    GatewayRequest request = order(number, 1);
    request.command.key = key.public_key();
    request.signature = stage().cluster().sign(key, digest_of(request.command));
    return request;
  };
  ASSERT_EQ(give(1, AdmitGateway{1, 1, test_key("later").public_key()}), "ok");
  GatewayRequest unsigned_one = order(3, 1);
  unsigned_one.signature = {};
  const std::vector<Request> requests{signed_by(test_key("later"), 1), signed_by(test_key("later"), 1),
                                      signed_by(test_key("stranger"), 2), unsigned_one};
  stage().run_for(50ms);
  cut_all_power();
  forge_log(3, {OrderingRecord{make_batch(header_after(Epoch{9}, tip_in(Tips{}, {})), requests)}});
  EXPECT_THAT(keys_left_out(salvage_from(disks_of({3}), 3).value()), ElementsAre(1));
}

// Seat 3 locked a block that pays key 1. The next view put another in its place, which cancelled that key, so
// the gateway paid by key 2 in the block after. Every seat is honest.
class StaleLocks : public Salvages {
 protected:
  void SetUp() override {
    begin();
    ASSERT_EQ(settle_at_seat_0(stage().keys.read_request(1, {ReadMember{}})), "ok");
    stage().run_for(50ms);
    cut_all_power();
    const Remains remains = read_remains(stage().cluster(), disks_of({2, 3})).value();
    chain = follow_trail(stage().cluster(), remains, {}).state->chain();
    first = batch_after(tip_in(chain.tips, {0}), order(1, 500));
    voiding = batch_after(tip_in(chain.tips, {1}), call(1, CancelKey{}));
    second = batch_after(voiding->tip(), order(2, 500));
  }

  SharedBatch batch_after(const Tip& tip, const GatewayRequest& request) const {
    return make_batch(header_after(chain.terms.epoch, tip), {request});
  }

  OrderingRecord lock_on(const SharedBatch& batch, u64 blocks_ahead, View view) {
    Block block{.epoch = chain.terms.epoch, .height = chain.header.height + blocks_ahead, .tips = chain.tips};
    raise_tips(block.tips, {batch->tip()});
    return forged_lock(block, view, chain.terms.roster);
  }

  void expect_one_paid_and_one_listed(const Salvaged& salvaged) {
    EXPECT_EQ(salvaged.ledger.state().accounts()[3].balance, 1500U);
    EXPECT_THAT(keys_left_out(salvaged), ElementsAre(2));
  }

  Chain chain;
  SharedBatch first, voiding, second;
};

TEST_F(StaleLocks, AreNotJoinedToTheSameSeatsLockOfALaterView) {
  forge_log(3, {OrderingRecord{first}, lock_on(first, 1, View{1}), OrderingRecord{voiding},
                OrderingRecord{second}, lock_on(second, 2, View{2})});
  expect_one_paid_and_one_listed(salvage_from(disks_of({3}), 3).value());
}

TEST_F(StaleLocks, AreNotJoinedToTheBlocksOfTheSeatThatTheyOverrule) {
  forge_log(3, {OrderingRecord{first}, lock_on(first, 1, View{1})});
  forge_log(2, {OrderingRecord{voiding}, lock_on(voiding, 1, View{2}), OrderingRecord{second},
                lock_on(second, 2, View{2})});
  ASSERT_FALSE(salvage_from(disks_of({2, 3})));
  EXPECT_FALSE(salvage_from(disks_of({2, 3}), 3))
      << "it would pay a cancelled key, and drop a saved transfer";
  const Salvaged decided = salvage_from(disks_of({2, 3}), 2).value();
  EXPECT_EQ(decided.ledger.state().accounts()[3].balance, 1500U);
  EXPECT_THAT(keys_left_out(decided), ElementsAre(1));
}

// Each seat's lock is stale at one height. To leave either out would pay a block that gave way.
TEST_F(StaleLocks, OfBothSurvivorsDoNotSendTheOperatorsFromOneToTheOther) {
  const SharedBatch third = batch_after(voiding->tip(), order(3, 7));
  forge_log(3, {OrderingRecord{first}, lock_on(first, 1, View{1}), OrderingRecord{second},
                lock_on(second, 2, View{3})});
  forge_log(2, {OrderingRecord{voiding}, lock_on(voiding, 1, View{2}), OrderingRecord{third},
                lock_on(third, 2, View{2})});
  EXPECT_FALSE(salvage_from(disks_of({2, 3}), 3));
  const auto salvaged = salvage_from(disks_of({2, 3}), 2);
  ASSERT_TRUE(salvaged) << salvaged.error().message;
  EXPECT_EQ(salvaged->ledger.state().accounts()[3].balance, 1000U);
  EXPECT_THAT(keys_left_out(*salvaged), ElementsAre(1, 2, 3));
}

// The replacement need not be the same payment: this one is for another amount.
TEST_F(StaleLocks, AreNotConfirmedByOneSeatsWordThatItExecutedThem) {
  const SharedBatch other = batch_after(voiding->tip(), order(2, 400));
  const OrderingRecord stale = lock_on(first, 1, View{1});
  forge_log(3, {OrderingRecord{first}, stale});
  forge_log(2, {LoggedBlock{std::get<Lock>(stale).block}, OrderingRecord{voiding}, OrderingRecord{other},
                lock_on(other, 2, View{2})});
  const auto refused = salvage_from(disks_of({2, 3}));
  ASSERT_FALSE(refused) << "account 3 has " << refused->ledger.state().accounts()[3].balance;
  EXPECT_THAT(refused.error().message, HasSubstr("in a view change"));
  expect_one_paid_and_one_listed(salvage_from(disks_of({2, 3}), 3).value());
}

TEST_F(StaleLocks, AreNotJoinedToALockThatIsForgedForTheirView) {
  forge_log(3, {OrderingRecord{first}, lock_on(first, 1, View{1})});
  forge_log(2, {OrderingRecord{voiding}, OrderingRecord{second}, lock_on(second, 2, View{1})});
  ASSERT_FALSE(salvage_from(disks_of({2, 3})));
  expect_one_paid_and_one_listed(salvage_from(disks_of({2, 3}), 3).value());
}

TEST_F(StaleLocks, AreNotJoinedToAForgedLockOnAReplacementOfAnotherAmount) {
  const SharedBatch other = batch_after(voiding->tip(), order(2, 400));
  forge_log(3, {OrderingRecord{first}, lock_on(first, 1, View{1})});
  forge_log(2, {OrderingRecord{voiding}, OrderingRecord{other}, lock_on(other, 2, View{1})});
  const auto salvaged = salvage_from(disks_of({2, 3}));
  EXPECT_LE(salvaged ? salvaged->ledger.state().accounts()[3].balance : 0, 1500U);
  EXPECT_FALSE(salvage_from(disks_of({2, 3}), {}, {.accepted = {3}})) << "seat 2's lock is still alone";
  expect_one_paid_and_one_listed(salvage_from(disks_of({2, 3}), {}, {.leave_out = true}).value());
}

// Both seats hold each lock, so the blocks are genuine. But seat 2 has forged the view of one.
TEST_F(StaleLocks, AreNotJoinedByOneSeatsWordOnTheirViews) {
  const SharedBatch other = batch_after(voiding->tip(), order(2, 400));
  const auto forge = [&](Seat seat, View first_view, View second_view) {
    forge_log(seat, {OrderingRecord{first}, lock_on(first, 1, first_view), OrderingRecord{voiding},
                     OrderingRecord{other}, lock_on(other, 2, second_view)});
  };
  forge(3, View{1}, View{2});
  for (const View forged : {View{1}, View{2}}) {
    forge(2, forged, forged);
    EXPECT_FALSE(salvage_from(disks_of({2, 3})));
  }
}

// Seat 2 is honest and ahead. Its disk could be the forger's above, so the operators must choose.
class LoneLocks : public StaleLocks {
 protected:
  void lock_at(Seat seat, const std::vector<Request>& requests) {
    const SharedBatch batch = make_batch(header_after(chain.terms.epoch, tip_in(chain.tips, {0})), requests);
    forge_log(seat, {OrderingRecord{batch}, lock_on(batch, 1, View{1})});
  }

  const LockChoices accept_seat_2{.accepted = {2}};

  std::vector<Request> two_payments() { return {order(1, 500), order(2, 400)}; }
};

TEST_F(LoneLocks, AreExecutedUnaskedIfTheyHoldOneTransfer) {
  lock_at(2, {order(1, 500), order(1, 500)});
  EXPECT_EQ(salvage_from(disks_of({2, 3})).value().ledger.state().accounts()[3].balance, 1500U);
}

TEST_F(LoneLocks, AreExecutedUnaskedIfAnotherSeatHoldsThemToo) {
  const std::vector<Request> requests = two_payments();
  for (const Seat seat : {2, 3}) lock_at(seat, requests);
  const Salvaged salvaged = salvage_from(disks_of({2, 3}), {}, accept_seat_2).value();
  EXPECT_EQ(salvaged.ledger.state().accounts()[3].balance, 1900U);
  EXPECT_THAT(salvaged.descent.accepted, IsEmpty());
}

TEST_F(LoneLocks, AreExecutedIfTheOperatorsAcceptThemAndTheFindingsSaySo) {
  lock_at(2, two_payments());
  const auto refused = salvage_from(disks_of({2, 3}));
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr("--accept-locks"));
  const Salvaged salvaged = salvage_from(disks_of({2, 3}), {}, accept_seat_2).value();
  EXPECT_EQ(salvaged.ledger.state().accounts()[3].balance, 1900U);
  EXPECT_THAT(salvaged.descent.accepted, ElementsAre(2));
  EXPECT_FALSE(salvaged.descent.trusted);
  EXPECT_THAT(salvaged.descent.flaws, IsEmpty());
}

TEST_F(LoneLocks, ThatAreLeftOutAreListedAndTheirSeatNoLongerVouches) {
  lock_at(2, two_payments());
  const Salvaged salvaged = salvage_from(disks_of({2, 3}), {}, {.leave_out = true}).value();
  EXPECT_EQ(salvaged.ledger.state().accounts()[3].balance, 1000U);
  EXPECT_THAT(keys_left_out(salvaged), ElementsAre(1, 2));
  EXPECT_THAT(intact_logs(salvaged.descent.survivors, salvaged.descent.flaws), ElementsAre(3));
}

TEST_F(LoneLocks, ThatAreAcceptedMakeNoMoney) {
  GatewayRequest unsigned_one = order(2, 400);
  unsigned_one.signature = {};
  const Request withdrawn = stage().keys.request(numbered_command(1, FundAccount{3, 500}));
  for (const Request& request : {Request{unsigned_one}, withdrawn}) {
    lock_at(2, {request});
    EXPECT_FALSE(salvage_from(disks_of({2, 3}), {}, accept_seat_2));
  }
}

TEST_F(StaleLocks, AForgedOneDoesNotMakeAWithdrawnFundingAndItsRepeat) {
  const auto funding = [&](u64 serial) {
    return stage().keys.request(numbered_command(serial, FundAccount{3, 500}));
  };
  const SharedBatch both =
      make_batch(header_after(chain.terms.epoch, tip_in(chain.tips, {0})), {funding(1), funding(2)});
  forge_log(2, {OrderingRecord{both}, lock_on(both, 1, View{1})});
  ASSERT_FALSE(salvage_from(disks_of({2, 3})));
  EXPECT_EQ(salvage_from(disks_of({2, 3}), 3).value().ledger.state().accounts()[3].balance, 1000U);
}

// With 2f + 1 intact logs, one would show a rival.
TEST_F(StaleLocks, AreNoDisputeInACompleteRecovery) {
  forge_log(3, {OrderingRecord{first}, lock_on(first, 1, View{1}), OrderingRecord{voiding},
                lock_on(voiding, 2, View{2})});
  EXPECT_FALSE(salvage_from(disks_of({2, 3})));
  EXPECT_FALSE(salvage_from(disks_of({1, 2, 3})));
  EXPECT_TRUE(keeps_everything(salvage_from(disks_and_witnesses_of({1, 2, 3}))));
}

// Every seat's log is intact, and holds requests that no block took in.
class SalvagedStragglers : public Salvages {
 protected:
  void SetUp() override {
    begin();
    ASSERT_EQ(settle_at_seat_0(order(1, 1)), "ok");
  }

  void stop_ordering() {
    stage().run_for(50ms);
    drop([](Seat, Seat, const PeerMessage& message) { return !is<SharedBatch>(message); });
  }

  Salvaged lose_cluster() {
    stage().run_for(50ms);
    cut_all_power();
    return salvage_from(disks_of({0, 1, 2, 3})).value();
  }
};

TEST_F(SalvagedStragglers, AnOrderToSetTheTimeIsListedAndTheLedgerIsComplete) {
  stop_ordering();
  submit(0, TestCluster::operator_key(0), stage().keys.request(numbered_command(1, SetTime{stage().now()})));
  const Expected<Salvaged> salvaged = lose_cluster();
  EXPECT_TRUE(keeps_everything(salvaged));
  EXPECT_EQ(kept_entries().size(), last_header().journal_size);
  EXPECT_EQ(intact_logs(salvaged->descent.survivors, salvaged->descent.flaws).size(), 4U);
  EXPECT_EQ(salvaged->left_out.orders.size(), 1U);
  EXPECT_THAT(keys_left_out(*salvaged), IsEmpty());
}

// Even a block without entries moves the ledger's time.
TEST_F(SalvagedStragglers, NoneIsDatedBeforeTheLastBlock) {
  stage().run_for(2s);
  ASSERT_EQ(settle_at_seat_0(stage().keys.read_request(1, {ReadMember{}})), "ok");
  const Time closed = last_header().time;
  stop_ordering();
  submit(0, TestCluster::operator_key(0), stage().keys.request(numbered_command(1, RevokeGateway{1})));
  lose_cluster();
  ASSERT_EQ(kept_entries().back().type(), EntryType::revocation);
  EXPECT_GE(kept_entries().back().time, closed);
}

TEST_F(SalvagedStragglers, ARevocationIsExecutedAndAnAdmissionIsOnlyListed) {
  stop_ordering();
  submit(0, TestCluster::gateway_key(1), order(2, 500));
  stage().run_for(50ms);
  const AdmitGateway admission{1, 1, TestCluster::gateway_key(1).public_key()};
  for (const NumberedCommand& given : {numbered_command(1, RevokeGateway{1}), numbered_command(2, admission)})
    submit(1, TestCluster::operator_key(0), stage().keys.request(given));
  const Salvaged salvaged = lose_cluster();
  EXPECT_FALSE(salvaged.ledger.gateway(1));
  EXPECT_EQ(kept_entries().back().type(), EntryType::revocation);
  EXPECT_THAT(salvaged.left_out.orders, ElementsAre(testing::Field(&NumberedCommand::serial, 2)));
  EXPECT_THAT(keys_left_out(salvaged), ElementsAre(2));
  EXPECT_EQ(salvaged.ledger.state().accounts()[3].balance, 1001U);
}

TEST_F(SalvagedStragglers, ARevocationThatIsNotDueIsListed) {
  stop_ordering();
  submit(0, TestCluster::operator_key(0), stage().keys.request(numbered_command(2, RevokeGateway{1})));
  const Salvaged salvaged = lose_cluster();
  EXPECT_TRUE(salvaged.ledger.gateway(1));
  EXPECT_THAT(to_csv(salvaged.left_out), HasSubstr("\nrevocation,1,2,"));
}

// The thief of a key that has been replaced also holds a seat, and has kept the order that admitted that key.
TEST_F(SalvagedStragglers, ASpentAdmissionListsNoTransfer) {
  const SigningKey stolen = test_key("stolen");
  const Request admission =
      stage().keys.request(numbered_command(1, AdmitGateway{1, 1, stolen.public_key()}));
  const Request replacement =
      stage().keys.request(numbered_command(2, AdmitGateway{1, 1, test_key("later").public_key()}));
  for (const Request& given : {admission, replacement})
    ASSERT_EQ(settle_at_seat_0(given, TestCluster::operator_key(0)), "ok");
  GatewayRequest forged = order(2, 500);
  forged.command.key = stolen.public_key();
  forged.signature = stage().cluster().sign(stolen, digest_of(forged.command));
  stage().run_for(50ms);
  cut_all_power();
  forge_log(3, {OrderingRecord{make_batch(header_after(Epoch{9}, tip_in(Tips{}, {})), {admission, forged})}});
  EXPECT_THAT(keys_left_out(salvage_from(disks_of({0, 1, 2, 3})).value()), IsEmpty());
}

}  // namespace
}  // namespace keelhold::sim
