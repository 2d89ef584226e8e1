// What `recover` does with requests that survivors hold outside any block.

#include "audit/replay.hpp"
#include "consensus/cut.hpp"
#include "disaster/findings.hpp"
#include "disaster/reenactment.hpp"
#include "disaster/trail.hpp"
#include "scenario/salvages.hpp"

namespace keelhold::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::vector<TransferId> ids_left_out(const Salvaged& salvaged) {
  std::vector<TransferId> ids;
  for (auto [next, end] = salvaged.left_out.transfers.equal_range(1); next != end; ++next)
    ids.push_back(next->second.id);
  return ids;
}

TEST_F(Salvages, TransfersThatTheOnlySurvivorHeldOutsideAnyBlockAreListedAndNotPaid) {
  begin();
  drop([](Seat, Seat to, const PeerMessage& message) { return to == 3 && !is<SharedBatch>(message); });
  std::vector<GatewayRequest> requests;
  for (TransferId id = 1; id <= 6; ++id)
    ASSERT_EQ(settle_at_seat_0(requests.emplace_back(order(id, 1))), Outcome::ok);
  stage().run_for(50ms);
  cut_all_power();
  EXPECT_THAT(salvage_from(disks_of({3})).error().message, HasSubstr("--trust-seat"));
  auto salvaged = salvage_from(disks_of({3}), 3).value();
  EXPECT_EQ(salvaged.descent.trusted, 3);
  EXPECT_EQ(salvaged.ledger.accounts()[3].balance, 1000U);
  EXPECT_THAT(ids_left_out(salvaged), ElementsAre(1, 2, 3, 4, 5, 6));
  EXPECT_THAT(to_csv(salvaged.left_out), HasSubstr("\ntransfer,1,6,1,3,1," + to_hex(Reference{}) + "\n"));
  for (const GatewayRequest& request : requests)
    EXPECT_EQ(salvaged.ledger.execute(request.order, stage().now()).at(0).outcome, Outcome::ok);
  for (const GatewayRequest& request : requests) expect_paid_once(salvaged, request, 1006);
}

TEST_F(Salvages, ATransferOutsideAnyBlockIsListedWhateverItsSession) {
  begin();
  Origin last_origin = 0;
  const auto settle = [&](SessionNumber session, const Operation& operation) {
    return settle_at_seat_0(order_in(session, operation, last_origin));
  };
  const SessionNumber first = ended_session + 2;  // the idle gateway has opened one
  ASSERT_EQ(settle(ended_session, OpenSession{first, 7}), Outcome::ok);
  ASSERT_EQ(settle(first, Transfer{.id = 1, .debit = 1, .credit = 3, .amount = 1, .origin = 5}), Outcome::ok);
  last_origin = 5;
  ASSERT_EQ(settle(ended_session, OpenSession{first + 1, 8}), Outcome::ok);
  stage().run_for(50ms);
  drop([](Seat, Seat to, const PeerMessage& message) { return to == 3 && !is<SharedBatch>(message); });
  ASSERT_EQ(settle(first, Transfer{2, 1, 3, 500}), Outcome::fenced);
  ASSERT_EQ(settle(ended_session, OpenSession{first + 2, 9}), Outcome::ok);
  ASSERT_EQ(settle(first + 2, Transfer{3, 1, 3, 20}), Outcome::ok);
  stage().run_for(50ms);
  cut_all_power();
  Salvaged salvaged = salvage_from(disks_of({3}), 3).value();
  EXPECT_THAT(ids_left_out(salvaged), ElementsAre(2, 3));
  Ledger& ledger = salvaged.ledger;
  EXPECT_EQ(ledger.accounts()[3].balance, 1001U);
  const auto read = stage().keys.request(1, {ReadGateway{GatewayField::last_origin}});
  EXPECT_EQ(ledger.execute(read.order, stage().now()).at(0).value, 5U) << "a lost outbox is still found out";
}

// A backup that lacks id 2 is restored, and pays the same order as id 1. Only the session kept id 2 unpaid.
class SalvagedFences : public Salvages {
 protected:
  void pay_from_a_restored_backup() {
    const SessionNumber first = ended_session + 2;  // the idle gateway has opened one
    ASSERT_EQ(settle_at_seat_0(order_in(ended_session, OpenSession{first, 7})), Outcome::ok);
    ASSERT_EQ(settle_at_seat_0(order_in(ended_session, OpenSession{first + 1, 8})), Outcome::ok);
    ASSERT_EQ(settle_at_seat_0(order_in(first + 1, Transfer{1, 1, 3, 500, {}, 6})), Outcome::ok);
    ASSERT_EQ(settle_at_seat_0(order_in(first, Transfer{2, 1, 3, 500, {}, 5}, 6)), Outcome::fenced);
    stage().run_for(20ms);
  }

  // Seat 3 holds the requests but executes none, and seat 1's vaults have their segment.
  std::vector<SurvivingDisk> vaults_ahead_of_seat_3() {
    begin();
    EXPECT_EQ(settle_at_seat_0(stage().keys.request(1, {ReadNextId{}})), Outcome::ok);
    stage().run_for(50ms);
    drop([](Seat, Seat to, const PeerMessage& message) { return to == 3 && !is<SharedBatch>(message); });
    pay_from_a_restored_backup();
    pay_for(100ms);
    stage().run_for(2s);
    cut_all_power();
    std::vector<SurvivingDisk> disks = disks_of({1}, Role::vault);
    disks.push_back(disks_of({3}, Role::replica).at(0));
    return disks;
  }
};

TEST_F(SalvagedFences, HoldIfNoStateIsBelieved) {
  EXPECT_EQ(salvage_from(vaults_ahead_of_seat_3(), 1).value().ledger.accounts()[3].balance, 1500U);
}

TEST_F(SalvagedFences, HoldIfTheJournalGoesOnBeyondTheState) {
  std::vector<SurvivingDisk> disks = vaults_ahead_of_seat_3();
  for (SurvivingDisk& disk : disks) disk.seat = 3;
  const Salvaged salvaged = salvage_from(disks, 3).value();
  EXPECT_EQ(salvaged.ledger.accounts()[3].balance, 1500U);
  EXPECT_THAT(ids_left_out(salvaged), ElementsAre(2)) << "the journal has id 1";
}

// The lost blocks paid one request of two, and the survivor holds both.
class ReplacedStragglers : public SalvagedFences {
 protected:
  void SetUp() override {
    begin();
    ASSERT_EQ(settle_at_seat_0(stage().keys.request(1, {ReadNextId{}})), Outcome::ok);
    stage().run_for(50ms);
    drop([](Seat, Seat to, const PeerMessage& message) { return to == 3 && !is<SharedBatch>(message); });
  }

  Outcome give(const OperatorOrder& given) {
    return settle_at_seat_0(stage().keys.request(given), TestCluster::operator_key(0));
  }

  Salvaged lose_cluster() {
    stage().run_for(50ms);
    cut_all_power();
    return salvage_from(disks_of({3}), 3).value();
  }

  void expect_both_listed_and_neither_paid() {
    const Salvaged salvaged = lose_cluster();
    EXPECT_EQ(salvaged.ledger.accounts()[3].balance, 1000U);
    EXPECT_THAT(ids_left_out(salvaged), ElementsAre(1, 2));
  }
};

TEST_F(ReplacedStragglers, AFencedTransferIsNotPaid) {
  pay_from_a_restored_backup();
  expect_both_listed_and_neither_paid();
}

TEST_F(ReplacedStragglers, ADeclinedTransferIsNotPaid) {
  ASSERT_EQ(settle_at_seat_0(order(1, 1500)), Outcome::insufficient_funds);
  ASSERT_EQ(give({1, FundAccount{1, 5000}}), Outcome::ok);
  ASSERT_EQ(settle_at_seat_0(order(2, 1500)), Outcome::ok);
  expect_both_listed_and_neither_paid();
}

TEST_F(ReplacedStragglers, AVoidTransferIsNotPaid) {
  ASSERT_EQ(settle_at_seat_0(order(2, 500)), Outcome::ok);  // its floor voids id 1
  ASSERT_EQ(settle_at_seat_0(order(1, 500)), Outcome::decided_earlier);
  expect_both_listed_and_neither_paid();
}

TEST_F(ReplacedStragglers, AWithdrawnFundingMintsNothing) {
  ASSERT_EQ(give({1, OpenAccounts{1, 0}}), Outcome::invalid);  // spends the serial
  ASSERT_EQ(give({1, FundAccount{3, 500}}), Outcome::decided_earlier);
  ASSERT_EQ(give({2, FundAccount{3, 500}}), Outcome::ok);
  const Salvaged salvaged = lose_cluster();
  EXPECT_EQ(salvaged.ledger.accounts()[3].balance, 1000U);
  EXPECT_EQ(salvaged.left_out.orders.size(), 3U);
  EXPECT_THAT(to_csv(salvaged.left_out), HasSubstr("\nfunding,,2,,3,500,"));
}

TEST_F(ReplacedStragglers, ATransferIsListedOnlyUnderAKeyThatTheOperatorsAdmitted) {
  const auto signed_by = [&](const SigningKey& key, TransferId id) {
    GatewayRequest request = order(id, 1);
    request.order.key = key.public_key();
    request.signature = stage().cluster().sign(key, digest_of(request.order));
    return request;
  };
  ASSERT_EQ(give({1, AdmitGateway{1, 1, test_key("later").public_key()}}), Outcome::ok);
  GatewayRequest unsigned_one = order(3, 1);
  unsigned_one.signature = {};
  const std::vector<Request> requests{signed_by(test_key("later"), 1), signed_by(test_key("later"), 1),
                                      signed_by(test_key("stranger"), 2), unsigned_one};
  stage().run_for(50ms);
  cut_all_power();
  forge_log(3, {OrderingRecord{make_batch(header_after(Epoch{9}, tip_in(Tips{}, {})), requests)}});
  EXPECT_THAT(ids_left_out(salvage_from(disks_of({3}), 3).value()), ElementsAre(1));
}

// Seat 3 locked a block that pays id 1. The next view put another in its place, which made that id void, so
// the gateway paid by id 2 in the block after. Every seat is honest.
class StaleLocks : public Salvages {
 protected:
  void SetUp() override {
    begin();
    ASSERT_EQ(settle_at_seat_0(stage().keys.request(1, {ReadNextId{}})), Outcome::ok);
    stage().run_for(50ms);
    cut_all_power();
    const Remains remains = read_remains(stage().cluster(), disks_of({2, 3})).value();
    chain = follow_trail(stage().cluster(), remains, {}).state->chain();
    first = batch_after(tip_in(chain.tips, {0}), order(1, 500));
    voiding = batch_after(tip_in(chain.tips, {1}), stage().keys.request(1, {ReadNextId{}}, 2));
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
    EXPECT_EQ(salvaged.ledger.accounts()[3].balance, 1500U);
    EXPECT_THAT(ids_left_out(salvaged), ElementsAre(2));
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
  EXPECT_FALSE(salvage_from(disks_of({2, 3}), 3)) << "it would pay a void id, and drop a saved transfer";
  const Salvaged decided = salvage_from(disks_of({2, 3}), 2).value();
  EXPECT_EQ(decided.ledger.accounts()[3].balance, 1500U);
  EXPECT_THAT(ids_left_out(decided), ElementsAre(1));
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
  EXPECT_EQ(salvaged->ledger.accounts()[3].balance, 1000U);
  EXPECT_THAT(ids_left_out(*salvaged), ElementsAre(1, 2, 3));
}

// The replacement need not be the same payment: this one is for another amount.
TEST_F(StaleLocks, AreNotConfirmedByOneSeatsWordThatItExecutedThem) {
  const SharedBatch other = batch_after(voiding->tip(), order(2, 400));
  const OrderingRecord stale = lock_on(first, 1, View{1});
  forge_log(3, {OrderingRecord{first}, stale});
  forge_log(2, {LoggedBlock{std::get<Lock>(stale).block}, OrderingRecord{voiding}, OrderingRecord{other},
                lock_on(other, 2, View{2})});
  const auto refused = salvage_from(disks_of({2, 3}));
  ASSERT_FALSE(refused) << "account 3 has " << refused->ledger.accounts()[3].balance;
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
  EXPECT_LE(salvaged ? salvaged->ledger.accounts()[3].balance : 0, 1500U);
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
  EXPECT_EQ(salvage_from(disks_of({2, 3})).value().ledger.accounts()[3].balance, 1500U);
}

TEST_F(LoneLocks, AreExecutedUnaskedIfAnotherSeatHoldsThemToo) {
  const std::vector<Request> requests = two_payments();
  for (const Seat seat : {2, 3}) lock_at(seat, requests);
  const Salvaged salvaged = salvage_from(disks_of({2, 3}), {}, accept_seat_2).value();
  EXPECT_EQ(salvaged.ledger.accounts()[3].balance, 1900U);
  EXPECT_THAT(salvaged.descent.accepted, IsEmpty());
}

TEST_F(LoneLocks, AreExecutedIfTheOperatorsAcceptThemAndTheFindingsSaySo) {
  lock_at(2, two_payments());
  const auto refused = salvage_from(disks_of({2, 3}));
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr("--accept-locks"));
  const Salvaged salvaged = salvage_from(disks_of({2, 3}), {}, accept_seat_2).value();
  EXPECT_EQ(salvaged.ledger.accounts()[3].balance, 1900U);
  EXPECT_THAT(salvaged.descent.accepted, ElementsAre(2));
  EXPECT_FALSE(salvaged.descent.trusted);
  EXPECT_THAT(salvaged.descent.flaws, IsEmpty());
}

TEST_F(LoneLocks, ThatAreLeftOutAreListedAndTheirSeatNoLongerVouches) {
  lock_at(2, two_payments());
  const Salvaged salvaged = salvage_from(disks_of({2, 3}), {}, {.leave_out = true}).value();
  EXPECT_EQ(salvaged.ledger.accounts()[3].balance, 1000U);
  EXPECT_THAT(ids_left_out(salvaged), ElementsAre(1, 2));
  EXPECT_THAT(intact_logs(salvaged.descent.survivors, salvaged.descent.flaws), ElementsAre(3));
}

TEST_F(LoneLocks, ThatAreAcceptedMakeNoMoney) {
  GatewayRequest unsigned_one = order(2, 400);
  unsigned_one.signature = {};
  const Request withdrawn = stage().keys.request(OperatorOrder{1, FundAccount{3, 500}});
  for (const Request& request : {Request{unsigned_one}, withdrawn}) {
    lock_at(2, {request});
    EXPECT_FALSE(salvage_from(disks_of({2, 3}), {}, accept_seat_2));
  }
}

TEST_F(StaleLocks, AForgedOneDoesNotMakeAWithdrawnFundingAndItsRepeat) {
  const auto funding = [&](u64 serial) {
    return stage().keys.request(OperatorOrder{serial, FundAccount{3, 500}});
  };
  const SharedBatch both =
      make_batch(header_after(chain.terms.epoch, tip_in(chain.tips, {0})), {funding(1), funding(2)});
  forge_log(2, {OrderingRecord{both}, lock_on(both, 1, View{1})});
  ASSERT_FALSE(salvage_from(disks_of({2, 3})));
  EXPECT_EQ(salvage_from(disks_of({2, 3}), 3).value().ledger.accounts()[3].balance, 1000U);
}

// With 2f + 1 intact logs, one would show a rival.
TEST_F(StaleLocks, AreNoDisputeInACompleteRecovery) {
  forge_log(3, {OrderingRecord{first}, lock_on(first, 1, View{1}), OrderingRecord{voiding},
                lock_on(voiding, 2, View{2})});
  EXPECT_FALSE(salvage_from(disks_of({2, 3})));
  EXPECT_TRUE(keeps_everything(salvage_from(disks_of({1, 2, 3}))));
}

// Every seat's log is intact, and holds requests that no block took in.
class SalvagedStragglers : public Salvages {
 protected:
  void SetUp() override {
    begin();
    ASSERT_EQ(settle_at_seat_0(order(1, 1)), Outcome::ok);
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

  JournalEntry last_entry() const {
    return decode<JournalEntry>(ByteView(entries).last(JournalEntry::encoded_bytes)).value();
  }
};

TEST_F(SalvagedStragglers, AnOrderToSetTheTimeIsListedAndTheLedgerIsComplete) {
  stop_ordering();
  submit(0, TestCluster::operator_key(0), stage().keys.request(OperatorOrder{1, SetTime{stage().now()}}));
  const Expected<Salvaged> salvaged = lose_cluster();
  EXPECT_TRUE(keeps_everything(salvaged));
  EXPECT_EQ(salvaged->descent.journal_size, last_header().journal_size);
  EXPECT_EQ(intact_logs(salvaged->descent.survivors, salvaged->descent.flaws).size(), 4U);
  EXPECT_EQ(salvaged->left_out.orders.size(), 1U);
  EXPECT_THAT(ids_left_out(*salvaged), IsEmpty());
}

// Such an entry would fail every later audit, so a journal that has one must give another root.
TEST_F(SalvagedStragglers, AnOrderToSetTheTimeIsNeverDatedBeforeThatTime) {
  const Time time = stage().now();
  Reenactment reenactment(stage().cluster(), stage().keys.gateway_keys());
  reenactment.execute(OperatorOrder{1, SetTime{time}});
  EXPECT_EQ(reenactment.ledger().journal().entry(0).time, time);
}

// Even a block without entries moves the ledger's time.
TEST_F(SalvagedStragglers, NoneIsDatedBeforeTheLastBlock) {
  stage().run_for(2s);
  ASSERT_EQ(settle_at_seat_0(stage().keys.request(1, {ReadNextId{}})), Outcome::ok);
  const Time closed = last_header().time;
  stop_ordering();
  submit(0, TestCluster::operator_key(0), stage().keys.request(OperatorOrder{1, RevokeGateway{1}}));
  lose_cluster();
  ASSERT_EQ(last_entry().kind, EntryKind::revocation);
  EXPECT_GE(last_entry().time, closed);
}

TEST_F(SalvagedStragglers, ARevocationIsExecutedAndAnAdmissionIsOnlyListed) {
  const SessionNumber session = ended_session + 2;  // the idle gateway has opened one
  ASSERT_EQ(settle_at_seat_0(order_in(ended_session, OpenSession{session, 7})), Outcome::ok);
  stop_ordering();
  submit(0, TestCluster::gateway_key(1), order_in(session, Transfer{2, 1, 3, 500}));
  stage().run_for(50ms);
  const AdmitGateway admission{1, 1, TestCluster::gateway_key(1).public_key()};
  for (const OperatorOrder& given : {OperatorOrder{1, RevokeGateway{1}}, OperatorOrder{2, admission}})
    submit(1, TestCluster::operator_key(0), stage().keys.request(given));
  const Salvaged salvaged = lose_cluster();
  EXPECT_FALSE(salvaged.ledger.gateway(1));
  EXPECT_EQ(last_entry().kind, EntryKind::revocation);
  EXPECT_THAT(salvaged.left_out.orders, ElementsAre(testing::Field(&OperatorOrder::serial, 2)));
  EXPECT_THAT(ids_left_out(salvaged), ElementsAre(2));
  EXPECT_EQ(salvaged.ledger.accounts()[3].balance, 1001U);
  Replay replay(stage().cluster().genesis().opening);
  for (codec::Reader reader(entries); !reader.at_end();) {
    JournalEntry entry;
    ASSERT_TRUE(reader.read(entry));
    const auto applied = replay.apply(entry);
    ASSERT_TRUE(applied) << applied.error().message;
  }
}

TEST_F(SalvagedStragglers, ARevocationThatIsNotDueIsListed) {
  stop_ordering();
  submit(0, TestCluster::operator_key(0), stage().keys.request(OperatorOrder{2, RevokeGateway{1}}));
  const Salvaged salvaged = lose_cluster();
  EXPECT_TRUE(salvaged.ledger.gateway(1));
  EXPECT_THAT(to_csv(salvaged.left_out), HasSubstr("\nrevocation,1,2,"));
}

// The thief of a key that has been replaced also holds a seat, and has kept the order that admitted that key.
TEST_F(SalvagedStragglers, ASpentAdmissionListsNoTransfer) {
  const SigningKey stolen = test_key("stolen");
  const Request admission = stage().keys.request(OperatorOrder{1, AdmitGateway{1, 1, stolen.public_key()}});
  const Request replacement =
      stage().keys.request(OperatorOrder{2, AdmitGateway{1, 1, test_key("later").public_key()}});
  for (const Request& given : {admission, replacement})
    ASSERT_EQ(settle_at_seat_0(given, TestCluster::operator_key(0)), Outcome::ok);
  GatewayRequest forged = order(2, 500);
  forged.order.key = stolen.public_key();
  forged.signature = stage().cluster().sign(stolen, digest_of(forged.order));
  stage().run_for(50ms);
  cut_all_power();
  forge_log(3, {OrderingRecord{make_batch(header_after(Epoch{9}, tip_in(Tips{}, {})), {admission, forged})}});
  EXPECT_THAT(ids_left_out(salvage_from(disks_of({0, 1, 2, 3})).value()), IsEmpty());
}

}  // namespace
}  // namespace keelhold::sim
