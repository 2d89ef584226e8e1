// More than f seats' disks are lost, at a chosen moment, and a survivor may be an attacker's.

#include "salvage/salvage.hpp"

#include <gmock/gmock.h>

#include "audit/replay.hpp"
#include "ordering/view_change.hpp"
#include "recovery/log_format.hpp"
#include "recovery/numbered_files.hpp"
#include "recovery/state_machine.hpp"
#include "salvage/trail.hpp"
#include "scenario/scenario.hpp"
#include "vault/segment_file.hpp"

namespace keelhold::sim {
namespace {

using testing::HasSubstr;

class Salvages : public Scenario {
 protected:
  void pay_for(Duration duration) {
    for (const Time end = stage().now() + duration; stage().now() < end; stage().run_for(2ms)) pay();
  }

  void cut_all_power() {
    for (Seat seat = 0; seat < stage().cluster().seats(); ++seat) machines(seat).cut_power();
  }

  std::vector<SurvivingDisk> disks_of(std::initializer_list<Seat> seats, std::optional<Role> only = {}) {
    std::vector<SurvivingDisk> disks;
    for (const Seat seat : seats) {
      for (const SeatMachines::Room& room : machines(seat).rooms()) {
        if (room.host->role() == only.value_or(room.host->role()))
          disks.push_back({seat, &room.disk().files});
      }
    }
    return disks;
  }

  Expected<Salvaged> salvage_from(const std::vector<SurvivingDisk>& disks, std::optional<Seat> trusted = {}) {
    entries.clear();
    const auto append = [&](ByteView more) { entries.insert(entries.end(), more.begin(), more.end()); };
    auto salvaged = salvage(stage().cluster(), {disks, stage().keys.gateway_keys(), trusted},
                            [&](const SealedSegment& segment) {
                              append(*segment.entries);
                              return Expected<>{};
                            });
    if (salvaged) append(salvaged->ledger.journal().tail_entries());
    return salvaged;
  }

  // Of all that any replica has executed, and so of all that any gateway was told.
  BlockHeader last_header() {
    Height height;
    while (stage().watch.header_at(height + 1) != nullptr) ++height;
    return *stage().watch.header_at(height);
  }

  testing::AssertionResult keeps_everything(const Expected<Salvaged>& salvaged) {
    if (!salvaged) return testing::AssertionFailure() << salvaged.error().message;
    const BlockHeader header = last_header();
    const std::size_t bytes = header.journal_size * JournalEntry::encoded_bytes;
    if (entries.size() >= bytes && tree_of(ByteView(entries).first(bytes)).root() == header.journal_root)
      return testing::AssertionSuccess();
    return testing::AssertionFailure()
           << salvaged->descent.journal_size << " entries do not begin with the " << header.journal_size;
  }

  // Gateway 1 is otherwise idle, and may spend from account 1.
  GatewayRequest order(TransferId id, Amount amount) {
    return stage().keys.request(1, {Transfer{id, 1, 3, amount}}, id);
  }

  GatewayRequest order_in(SessionNumber session, const Operation& operation) {
    GatewayRequest request = stage().keys.request(1, {operation});
    request.order.session = session;
    request.signature = stage().cluster().sign(TestCluster::gateway_key(1), digest_of(request.order));
    return request;
  }

  Outcome settle_at_seat_0(const Request& request, const SigningKey& key = TestCluster::gateway_key(1)) {
    submit(0, key, request);
    EXPECT_TRUE(eventually([&] { return result_of(request).has_value(); }));
    return result_of(request).value().operations.at(0).outcome;
  }

  void expect_paid_once(Salvaged& salvaged, const GatewayRequest& request, Amount balance) {
    EXPECT_EQ(salvaged.ledger.execute(request.order, stage().now()).at(0).outcome, Outcome::decided_earlier);
    EXPECT_EQ(salvaged.ledger.accounts()[3].balance, balance);
  }

  void forge_log(Seat seat, const std::vector<LogRecord>& records) {
    FrameBuilder frame(1, 0);
    frame.add(LogStart{stage().cluster().id(), seat});
    for (const LogRecord& record : records) frame.add(record);
    const ByteView bytes = frame.finish();
    machines(seat).incumbent()->disk().files.put(numbered_name(log_prefix, 1000),
                                                 {bytes.begin(), bytes.end()});
  }

  StateMachine newest_checkpoint(Seat seat) {
    Files& files = machines(seat).incumbent()->disk().files;
    const Height height{list_numbered(files, checkpoint_prefix).value().back()};
    return StateMachine::restore(stage().cluster(),
                                 CheckpointFile::open(files, height).value().read_pages().value())
        .value();
  }

  // The next block, in which money appears that no operator has signed for.
  std::pair<Block, SharedBatch> minting_block(Height height, Epoch epoch, const std::vector<Tip>& tips) {
    const SharedBatch batch =
        make_batch({epoch, 0, tips[0].number + 1}, {OperatorRequest{{1, FundAccount{0, 1'000'000}}}});
    Block block{.epoch = epoch, .height = height, .tips = tips};
    block.tips[0] = {batch->number, batch->digest()};
    return {block, batch};
  }

  Bytes entries;
};

class SalvagesAtAnyMoment : public Salvages, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Moments, SalvagesAtAnyMoment, testing::Range(0, 24));

// The handover comes after the drain of 3 s.
TEST_P(SalvagesAtAnyMoment, AnyTwoSeatsHaveAllThatWasExecutedAnywhere) {
  begin();
  rebuild(0);
  stage().run_for(2900ms);
  pay_for(GetParam() * 20ms + 40ms);
  stage().run_for(GetParam() * 170us);
  cut_all_power();
  for (Seat one = 0; one < 4; ++one) {
    for (Seat other = 0; other < one; ++other)
      EXPECT_TRUE(keeps_everything(salvage_from(disks_of({one, other})))) << one << " and " << other;
  }
}

TEST_F(Salvages, ABlockThatTheSurvivorsOnlyLockedIsKept) {
  begin();
  pay_for(100ms);
  stage().run_for(100ms);
  drop([](Seat, Seat to, const PeerMessage& message) {
    return to >= 2 && (is<Commit>(message) || is<Attestation>(message) || is<Blocks>(message));
  });
  const GatewayRequest request = order(1, 7);
  ASSERT_EQ(settle_at_seat_0(request), Outcome::ok);
  ASSERT_LT(std::max(report(2).journal_size, report(3).journal_size), last_header().journal_size);
  cut_all_power();
  auto salvaged = salvage_from(disks_of({2, 3}));
  ASSERT_TRUE(keeps_everything(salvaged));
  EXPECT_LT(salvaged->descent.proved_size, salvaged->descent.journal_size);
  expect_paid_once(*salvaged, request, 1007);
}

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

// `audit` calls a range closed once a block is dated after it, even a block without entries.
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

TEST_F(Salvages, VaultsAloneGiveEverySealedSegment) {
  begin();
  ASSERT_EQ(settle_at_seat_0(order(20'000, 5)), Outcome::ok);
  ASSERT_EQ(settle_at_seat_0(stage().keys.request(OperatorOrder{1, FundAccount{3, 10}}),
                             TestCluster::operator_key(0)),
            Outcome::ok);
  pay_for(100ms);
  stage().run_for(2s);
  cut_all_power();
  const u64 sealed_entries =
      last_header().journal_size / stage().cluster().segment_entries() * stage().cluster().segment_entries();
  EXPECT_THAT(salvage_from(disks_of({1}, Role::vault)).error().message, HasSubstr("nothing confirms"));
  auto salvaged = salvage_from(disks_of({1, 2}, Role::vault)).value();
  EXPECT_EQ(salvaged.descent.proved_size, sealed_entries);
  expect_paid_once(salvaged, order(20'000, 5), 1015);
}

TEST_F(Salvages, VaultsThatAreAheadOfTheOnlyLogCarryItOn) {
  begin();
  pay_for(30ms);
  stage().run_for(100ms);
  const u64 behind = report(3).journal_size;
  drop([](Seat, Seat to, const PeerMessage&) { return to == 3; });
  pay_for(100ms);
  stage().run_for(2s);
  cut_all_power();
  std::vector<SurvivingDisk> disks = disks_of({1, 2}, Role::vault);
  disks.push_back(disks_of({3}, Role::replica).at(0));
  EXPECT_GT(salvage_from(disks, 3).value().descent.proved_size, behind + 32);
}

// No log gives the segment's root, and the damaged entry obeys the ledger's rules.
TEST_F(Salvages, ATrustedSeatsDamagedSegmentIsNeitherBelievedNorPassedOver) {
  begin();
  ASSERT_EQ(settle_at_seat_0(order(1, 1)), Outcome::ok);
  pay_for(100ms);
  stage().run_for(2s);
  cut_all_power();
  ASSERT_EQ(salvage_from(disks_of({1}, Role::vault), 1).value().ledger.accounts()[3].balance, 1001U);
  for (const SeatMachines::Room& room : machines(1).rooms()) {
    const Bytes* stored = room.disk().files.peek(segment_name(0));
    if (stored == nullptr) continue;
    Bytes bytes = *stored;
    JournalEntry entry = decode<JournalEntry>(ByteView(bytes).first(JournalEntry::encoded_bytes)).value();
    entry.amount ^= 256;
    encode_at(bytes.data(), entry);
    room.disk().files.put(segment_name(0), bytes);
  }
  const auto expect_refused = [&](const std::vector<SurvivingDisk>& disks) {
    const auto salvaged = salvage_from(disks, 1);
    ASSERT_FALSE(salvaged) << "account 3 has " << salvaged->ledger.accounts()[3].balance;
    EXPECT_THAT(salvaged.error().message, HasSubstr("no intact " + segment_name(0)));
  };
  std::vector<SurvivingDisk> disks = disks_of({1}, Role::vault);
  expect_refused(disks);
  fakes::MemoryFiles liars_disk;
  liars_disk.put(segment_name(1'000'000), {});
  disks.push_back({2, &liars_disk});
  expect_refused(disks);
}

TEST_F(Salvages, DamagedHistoryComesFromAnotherSeatOrIsMissed) {
  begin();
  pay_for(600ms);
  stage().run_for(2s);
  cut_all_power();
  const auto damage = [&](Seat seat) {
    for (const SeatMachines::Room& room : machines(seat).rooms()) {
      if (const Bytes* bytes = room.disk().files.peek(segment_name(0)))
        room.disk().files.put(segment_name(0), Bytes(bytes->size()));
    }
  };
  damage(1);
  EXPECT_TRUE(keeps_everything(salvage_from(disks_of({1, 2}))));
  damage(2);
  EXPECT_THAT(salvage_from(disks_of({1, 2})).error().message,
              HasSubstr("no survivor has " + segment_name(0)));
}

TEST_F(Salvages, ASegmentDamagedAtADifferentEntryInEachSeatIsPiecedTogether) {
  begin();
  pay_for(600ms);
  stage().run_for(2s);
  cut_all_power();
  for (const Seat seat : {1, 2}) {
    for (const SeatMachines::Room& room : machines(seat).rooms()) {
      if (room.disk().files.peek(segment_name(0)) != nullptr)
        room.disk().files.flip_bit(segment_name(0), 8 * JournalEntry::encoded_bytes * seat);
    }
  }
  EXPECT_TRUE(keeps_everything(salvage_from(disks_of({1, 2}))));
}

TEST_F(Salvages, GatewaysKeepTheKeysThatTheOperatorsGaveThem) {
  begin();
  const PublicKey key = test_key("later").public_key();
  for (const OperatorOrder& given :
       {OperatorOrder{1, AdmitGateway{2, 1, key}}, OperatorOrder{2, RevokeGateway{1}}}) {
    ASSERT_EQ(settle_at_seat_0(stage().keys.request(given), TestCluster::operator_key(0)), Outcome::ok);
  }
  cut_all_power();
  const auto salvaged = salvage_from(disks_of({0, 3}));
  ASSERT_TRUE(keeps_everything(salvaged));
  EXPECT_EQ(salvaged->ledger.gateway(2).value().key, key);
  EXPECT_FALSE(salvaged->ledger.gateway(1));
}

// Seat 3 lags while seats 0 to 2 save a transfer. Then seats 0 and 1 are lost.
class DamagedSalvages : public Salvages {
 protected:
  void SetUp() override {
    begin();
    ASSERT_EQ(settle_at_seat_0(order(1, 1)), Outcome::ok);
    stage().run_for(100ms);
    log = numbered_name(log_prefix, list_numbered(disk(), log_prefix).value().back());
    const Bytes& bytes = *disk().peek(log);
    end_before = bytes.rend() - std::find_if(bytes.rbegin(), bytes.rend(), [](u8 byte) { return byte != 0; });
    drop([](Seat, Seat to, const PeerMessage&) { return to == 3; });
    ASSERT_EQ(settle_at_seat_0(saved.emplace(order(2, 900))), Outcome::ok);
    stage().run_for(100ms);
    cut_all_power();
  }

  fakes::MemoryFiles& disk() { return machines(2).incumbent()->disk().files; }

  void expect_reported_and_kept(LogFlaw::Kind kind) {
    auto salvaged = salvage_from(disks_of({2, 3}), 2);
    ASSERT_TRUE(salvaged) << salvaged.error().message;
    EXPECT_THAT(salvaged->descent.flaws, testing::Contains(LogFlaw{2, kind}));
    expect_paid_once(*salvaged, *saved, 1901);
  }

  std::string log;
  u64 end_before = 0;  // of the log, before the transfer
  std::optional<GatewayRequest> saved;
};

TEST_F(DamagedSalvages, IntactLogsHaveNoFlaw) {
  EXPECT_THAT(salvage_from(disks_of({2, 3})).value().descent.flaws, testing::IsEmpty());
}

TEST_F(DamagedSalvages, AFlippedBitIsReportedAndHidesNothingAfterIt) {
  for (u64 byte = 0; byte < end_before && !HasFailure(); byte += 7) {
    SCOPED_TRACE(byte);
    disk().flip_bit(log, 8 * byte);
    expect_reported_and_kept(LogFlaw::Kind::damaged);
    disk().flip_bit(log, 8 * byte);
  }
}

TEST_F(DamagedSalvages, AFailedReadIsReported) {
  const Bytes amount = encode(saved->order);
  disk().fail_reads([&](ByteView bytes) { return !std::ranges::search(bytes, amount).empty(); });
  EXPECT_THAT(salvage_from(disks_of({2, 3}), 3).value().descent.flaws,
              testing::Contains(LogFlaw{2, LogFlaw::Kind::unreadable}));
}

TEST_F(DamagedSalvages, TheOperatorsMustAcceptDamageThatMayHideATransfer) {
  disk().flip_bit(log, 8 * (end_before - 40));
  const auto recover_from = [&](std::initializer_list<Seat> seats) {
    return salvage(stage().cluster(), {disks_of(seats), stage().keys.gateway_keys(), {}, true},
                   [](const SealedSegment&) { return Expected<>{}; });
  };
  const auto refused = recover_from({2, 3});
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr("--accept-damage"));
  EXPECT_TRUE(recover_from({0, 1, 2, 3}));
}

TEST_F(DamagedSalvages, OnlyTheSeatedReplicasOwnLogWithAllItsVotesIsIntact) {
  const auto flaws_with = [&](const LogStart& start) {
    for (const u64 number : list_numbered(disk(), log_prefix).value_or(std::vector<u64>{}))
      EXPECT_TRUE(disk().remove(numbered_name(log_prefix, number)));
    FrameBuilder frame(1, 0);
    frame.add(start);
    EXPECT_TRUE(write_atomically(disk(), log, frame.finish()));
    return salvage_from(disks_of({2, 3}), 3).value().descent.flaws;
  };
  const Digest id = stage().cluster().id();
  using enum LogFlaw::Kind;
  EXPECT_THAT(flaws_with({id, 2, Incarnation{2}}), testing::Contains(LogFlaw{2, unseated}));
  EXPECT_THAT(flaws_with({id, 2, Incarnation{1}, Height{}, true}), testing::Contains(LogFlaw{2, forgetful}));
  EXPECT_THAT(flaws_with({id, 2, Incarnation{1}, Height{99}}), testing::Contains(LogFlaw{2, unfollowed}));
  EXPECT_THAT(flaws_with({id, 1, Incarnation{1}}), testing::Contains(LogFlaw{2, foreign}));
}

class HostileSalvages : public Salvages {
 protected:
  static constexpr Seat liar = 1;
  static constexpr Seat honest = 2;

  void SetUp() override {
    begin();
    pay_for(100ms);
    stage().run_for(1s);
    stolen.emplace(replica(liar).identity());
    cut_all_power();
  }

  void expect_refused_until_the_operators_choose() {
    EXPECT_THAT(salvage_from(disks_of({liar, honest})).error().message, HasSubstr("seats {1}"));
    expect_nothing_minted(salvage_from(disks_of({liar, honest}), honest));
  }

  void expect_nothing_minted(const Expected<Salvaged>& salvaged) {
    ASSERT_TRUE(keeps_everything(salvaged));
    EXPECT_EQ(salvaged->ledger.accounts().money(), 4000);
  }

  std::optional<Identity> stolen;
};

TEST_F(HostileSalvages, ALaterCheckpointIsNotFollowedOnOneSeatsWord) {
  StateMachine state = newest_checkpoint(liar);
  const auto [minting, batch] = minting_block(state.height() + 1, Epoch{}, state.chain().tips);
  state.execute(minting, {batch});
  while (state.height() <= last_header().height || state.chain().last_checkpoint != state.height())
    state.execute(Block{.height = state.height() + 1}, {});
  ASSERT_TRUE(
      CheckpointFile::write(machines(liar).incumbent()->disk().files, state.height(), state.snapshot()));
  expect_refused_until_the_operators_choose();
}

TEST_F(HostileSalvages, ABlockThatOnlyOneSeatExecutedIsNotFollowed) {
  const auto [block, batch] = minting_block(last_header().height + 1, Epoch{}, std::vector<Tip>(4));
  forge_log(liar, {FetchedBatch{batch}, LoggedBlock{block}});
  expect_refused_until_the_operators_choose();
}

TEST_F(HostileSalvages, AForgedLockAndUnsignedRequestsCountForNothing) {
  auto [block, batch] = minting_block(last_header().height + 1, Epoch{}, {{1'000'000}});
  const Endorsement vote = stolen->endorse(stage().cluster(), digest_of(ballot_of(View{9}, block)));
  GatewayRequest unsigned_order = order(1, 999);
  unsigned_order.signature[0] ^= 1;
  forge_log(liar, {OrderingRecord{batch}, OrderingRecord{make_batch({Epoch{5}}, {unsigned_order})},
                   OrderingRecord{Lock{View{9}, block, {vote, vote, vote}}}});
  const auto salvaged = salvage_from(disks_of({liar, honest}));
  expect_nothing_minted(salvaged);
  EXPECT_EQ(salvaged.value().descent.journal_size, last_header().journal_size);
}

// An attacker that moves has, in time, a key of every member of the roster.
TEST_F(HostileSalvages, ALockThatIsForgedWithAWholeRostersKeysMintsNothing) {
  const Remains remains = read_remains(stage().cluster(), disks_of({liar, honest})).value();
  const Chain chain = follow_trail(stage().cluster(), remains, {}).state->chain();
  const auto [block, batch] = minting_block(chain.header.height + 1, Epoch{}, chain.tips);
  Lock lock{View{9}, block};
  for (const Seat seat : {0, 1, 2}) {
    const Identity member = stage().keys.identity(seat);
    lock.prepares.push_back(member.endorse(stage().cluster(), digest_of(ballot_of(lock.view, block))));
  }
  forge_log(liar, {OrderingRecord{batch}, OrderingRecord{lock}});
  const auto refused = salvage_from(disks_of({liar, honest}));
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr("nobody signed"));
  expect_nothing_minted(salvage_from(disks_of({liar, honest}), honest));
}

// An honest survivor has locked a block that may have been decided. Another payment has the same id, and
// would go first outside any block, so the balance shows whether that block was followed.
class RivalLocks : public HostileSalvages {
 protected:
  void SetUp() override {
    HostileSalvages::SetUp();
    const Remains remains = read_remains(stage().cluster(), disks_of({liar, honest})).value();
    chain = follow_trail(stage().cluster(), remains, {}).state->chain();
    saved = batch_in(0, order(1, 900));
    rival = batch_in(1, stage().keys.request(1, {Transfer{1, 1, 3, 5}}, 0));
    forge_log(honest, {OrderingRecord{saved}, OrderingRecord{rival}, lock_on(saved, View{2})});
  }

  SharedBatch batch_in(Seat lane, const GatewayRequest& request) const {
    return make_batch({Epoch{}, lane, chain.tips[lane].number + 1}, {request});
  }

  OrderingRecord lock_on(const SharedBatch& batch, View view) {
    Lock lock{view, {.height = chain.header.height + 1, .tips = chain.tips}};
    lock.block.tips[batch->lane] = {batch->number, batch->digest()};
    for (const Seat seat : {0, 1, 2}) {
      const Identity member = stage().keys.identity(seat);
      lock.prepares.push_back(member.endorse(stage().cluster(), digest_of(ballot_of(view, lock.block))));
    }
    return lock;
  }

  Expected<Amount> balance(std::optional<Seat> trusted = {}) {
    return salvage_from(disks_of({liar, honest, 3}), trusted).map([](const Salvaged& salvaged) {
      return salvaged.ledger.accounts()[3].balance;
    });
  }

  void expect_disputed() {
    const auto refused = balance();
    ASSERT_FALSE(refused) << "account 3 has " << *refused;
    EXPECT_THAT(refused.error().message, HasSubstr("hold another block"));
    EXPECT_EQ(balance(honest).value(), 1900U);
  }

  Chain chain;
  SharedBatch saved;
  SharedBatch rival;
};

TEST_F(RivalLocks, AForgedOneWithoutItsBatchesDoesNotHideAnHonestOne) {
  forge_log(liar, {lock_on(batch_in(2, order(2, 1)), View{9})});
  expect_disputed();
}

TEST_F(RivalLocks, AForgedOneDoesNotReviveAnHonestSeatsOlderOne) {
  forge_log(3, {lock_on(rival, View{1})});
  forge_log(liar, {lock_on(rival, View{9})});
  expect_disputed();
}

TEST_F(RivalLocks, EnoughLaterOnesOverruleAnOlderOne) {
  forge_log(3, {lock_on(rival, View{1})});
  forge_log(liar, {lock_on(saved, View{3})});
  EXPECT_EQ(balance().value(), 1900U);
}

TEST_F(HostileSalvages, ASeatThatHidesItsLogsLosesNothingThatAnotherHolds) {
  Files& files = machines(liar).incumbent()->disk().files;
  const std::vector<u64> logs = list_numbered(files, log_prefix).value();
  for (const u64 number : logs) ASSERT_TRUE(files.remove(numbered_name(log_prefix, number)));
  expect_nothing_minted(salvage_from(disks_of({liar, honest}), honest));
}

TEST_F(HostileSalvages, OneSeatsDisksDoNotCountAsTwo) {
  std::vector<SurvivingDisk> disks = disks_of({liar}, Role::replica);
  disks.push_back({honest, disks.at(0).files});
  EXPECT_THAT(salvage_from(disks).error().message, HasSubstr("no 2 seats"));
}

TEST_F(HostileSalvages, NoBytesOnASurvivorCrashItOrChangeTheResult) {
  for (int round = 0; round < 40; ++round) {
    for (const SeatMachines::Room& room : machines(liar).rooms()) {
      for (const std::string& name : room.disk().files.names()) {
        Bytes bytes = *room.disk().files.peek(name);
        if (stage().random().percent(20)) bytes[stage().random().below(bytes.size())] ^= 0x10;
        room.disk().files.put(name, bytes);
      }
    }
    expect_nothing_minted(salvage_from(disks_of({liar, honest}), honest));
  }
}

// The attacker held seat 2, whose disk outlived its wipe. It has moved on to seat 1 since.
class SalvagesWithAnOldDisk : public Salvages {
 protected:
  void SetUp() override {
    begin();
    pay_for(100ms);
    stage().run_for(1s);
    old.copy_from(machines(2).incumbent()->disk().files);
    forged.emplace(newest_checkpoint(2));
    rebuild(2);
    ASSERT_TRUE(eventually([&] { return seated(2) == Incarnation{2} && machines(2).is_voting(); }));
    pay_for(100ms);
    stage().run_for(1s);
    cut_all_power();
    disks = disks_of({0, 1, 2, 3});
    disks.push_back({2, &old});
  }

  std::array<fakes::MemoryFiles*, 2> attackers_disks() {
    return {&old, &machines(1).incumbent()->disk().files};
  }

  void expect_nothing_minted() {
    const auto refused = salvage_from(disks);
    ASSERT_FALSE(refused) << "the ledger has " << refused->ledger.accounts().money();
    EXPECT_THAT(refused.error().message, HasSubstr("seats {1, 2} claim"));
    for (const Seat trusted : {0, 2}) {
      const auto salvaged = salvage_from(disks, trusted);
      ASSERT_TRUE(keeps_everything(salvaged));
      EXPECT_EQ(salvaged->ledger.accounts().money(), 4000);
    }
  }

  fakes::MemoryFiles old;
  std::optional<StateMachine> forged;
  std::vector<SurvivingDisk> disks;
};

TEST_F(SalvagesWithAnOldDisk, ItDoesNoHarmIfItIsHonest) {
  EXPECT_TRUE(keeps_everything(salvage_from(disks)));
}

TEST_F(SalvagesWithAnOldDisk, ItConfirmsNoCheckpointFromAfterItsHandover) {
  const auto [minting, batch] = minting_block(forged->height() + 1, Epoch{}, forged->chain().tips);
  forged->execute(minting, {batch});
  for (u64 serial = 2; forged->ledger().journal().size() <= last_header().journal_size; ++serial)
    forged->ledger().execute(OperatorOrder{serial, FundAccount{0, 1}}, forged->chain().header.time);
  while (forged->height() <= last_header().height || forged->chain().last_checkpoint != forged->height())
    forged->execute(Block{.height = forged->height() + 1}, {});
  for (fakes::MemoryFiles* files : attackers_disks())
    ASSERT_TRUE(CheckpointFile::write(*files, forged->height(), forged->snapshot()));
  for (const SealedSegment& segment : forged->ledger().journal().take_sealed())
    ASSERT_TRUE(write_segment(stage().cluster(), *attackers_disks()[1], segment));
  expect_nothing_minted();
}

// A log has room for millions of guesses at where the cluster will stop.
TEST_F(SalvagesWithAnOldDisk, ItConfirmsNoBlockFromAfterItsHandover) {
  const Remains remains = read_remains(stage().cluster(), disks).value();
  const Chain chain = follow_trail(stage().cluster(), remains, {}).state->chain();
  const auto [block, batch] = minting_block(chain.header.height + 1, chain.terms.epoch, chain.tips);
  for (const Seat seat : {1, 2}) {
    FrameBuilder frame(1, 0);
    frame.add(LogStart{stage().cluster().id(), seat, chain.terms.roster[seat]});
    frame.add(FetchedBatch{batch});
    frame.add(LoggedBlock{block});
    ASSERT_TRUE(
        write_atomically(*attackers_disks()[2 - seat], numbered_name(log_prefix, 1000), frame.finish()));
  }
  expect_nothing_minted();
}

TEST_F(Salvages, TakeALedgerWithFutureDatesAndWithItsTimeSetBack) {
  begin();
  const Time future = stage().now() + 1000h;
  u64 serial = 0;
  for (const Time time : {future, stage().now(), future}) {
    const Request request = stage().keys.request(OperatorOrder{++serial, SetTime{time}});
    ASSERT_EQ(settle_at_seat_0(request, TestCluster::operator_key(0)), Outcome::ok);
    pay_for(100ms);
  }
  cut_all_power();
  const auto salvaged = salvage_from(disks_of({0, 1, 2}));
  ASSERT_TRUE(keeps_everything(salvaged));
  EXPECT_EQ(salvaged->descent.time, future);
  EXPECT_EQ(salvaged->ledger.era(), 3U);
}

}  // namespace
}  // namespace keelhold::sim
