// What `recover` does with requests that survivors hold outside any block.

#include "audit/replay.hpp"
#include "scenario/salvages.hpp"

namespace keelhold::sim {
namespace {

TEST_F(Salvages, TransfersThatTheOnlySurvivorHeldOutsideAnyBlockAreKept) {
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
  for (const GatewayRequest& request : requests) expect_paid_once(salvaged, request, 1006);
}

TEST_F(Salvages, ATransferOutsideAnyBlockIsKeptUnlessItsSessionHadEnded) {
  begin();
  const auto settle = [&](SessionNumber session, const Operation& operation) {
    return settle_at_seat_0(order_in(session, operation));
  };
  const SessionNumber first = ended_session + 2;  // the idle gateway has opened one
  ASSERT_EQ(settle(ended_session, OpenSession{first, 7}), Outcome::ok);
  ASSERT_EQ(settle(first, Transfer{.id = 1, .debit = 1, .credit = 3, .amount = 1, .origin = 5}), Outcome::ok);
  ASSERT_EQ(settle(ended_session, OpenSession{first + 1, 8}), Outcome::ok);
  stage().run_for(50ms);
  drop([](Seat, Seat to, const PeerMessage& message) { return to == 3 && !is<SharedBatch>(message); });
  ASSERT_EQ(settle(first, Transfer{2, 1, 3, 500}), Outcome::fenced);
  ASSERT_EQ(settle(ended_session, OpenSession{first + 2, 9}), Outcome::ok);
  ASSERT_EQ(settle(first + 2, Transfer{3, 1, 3, 20}), Outcome::ok);
  stage().run_for(50ms);
  cut_all_power();
  Ledger ledger = std::move(salvage_from(disks_of({3}), 3).value().ledger);
  EXPECT_EQ(ledger.accounts()[3].balance, 1021U);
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
    ASSERT_EQ(settle_at_seat_0(order_in(first, Transfer{2, 1, 3, 500, {}, 5})), Outcome::fenced);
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
  EXPECT_EQ(salvage_from(disks, 3).value().ledger.accounts()[3].balance, 1500U);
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

TEST_F(SalvagedStragglers, AnOrderToSetTheTimeLeavesAJournalThatPassesTheAudit) {
  stop_ordering();
  stage().run_for(200ms);
  submit(0, TestCluster::operator_key(0), stage().keys.request(OperatorOrder{1, SetTime{stage().now()}}));
  const Salvaged salvaged = lose_cluster();
  ASSERT_TRUE(last_entry().begins_era());
  EXPECT_EQ(salvaged.descent.time, last_entry().time);
  Replay replay(stage().cluster().genesis().opening);
  for (codec::Reader reader(entries); !reader.at_end();) {
    JournalEntry entry;
    ASSERT_TRUE(reader.read(entry));
    const auto applied = replay.apply(entry);
    ASSERT_TRUE(applied) << applied.error().message;
  }
}

// Even a block without entries moves the ledger's time.
TEST_F(SalvagedStragglers, NoneIsDatedBeforeTheLastBlock) {
  stage().run_for(2s);
  ASSERT_EQ(settle_at_seat_0(stage().keys.request(1, {ReadNextId{}})), Outcome::ok);
  const Time closed = last_header().time;
  stop_ordering();
  submit(0, TestCluster::gateway_key(1), order(2, 5));
  lose_cluster();
  ASSERT_TRUE(last_entry().decides(1, 2));
  EXPECT_GE(last_entry().time, closed);
}

TEST_F(SalvagedStragglers, WhatWasSignedBeforeARevocationIsNotPaidAfterAnAdmissionWithTheSameKey) {
  const SessionNumber session = ended_session + 2;  // the idle gateway has opened one
  ASSERT_EQ(settle_at_seat_0(order_in(ended_session, OpenSession{session, 7})), Outcome::ok);
  stop_ordering();
  submit(0, TestCluster::gateway_key(1), order_in(session, Transfer{2, 1, 3, 500}));
  stage().run_for(50ms);
  const AdmitGateway admission{1, 1, TestCluster::gateway_key(1).public_key()};
  for (const OperatorOrder& given : {OperatorOrder{1, RevokeGateway{1}}, OperatorOrder{2, admission}})
    submit(1, TestCluster::operator_key(0), stage().keys.request(given));
  const Salvaged salvaged = lose_cluster();
  ASSERT_TRUE(salvaged.ledger.gateway(1));
  EXPECT_EQ(last_entry().kind, EntryKind::admission);
  EXPECT_EQ(salvaged.ledger.accounts()[3].balance, 1001U);
}

}  // namespace
}  // namespace keelhold::sim
