#include <gtest/gtest.h>

#include "ledger/test_ledger.hpp"
#include "sim/audit.hpp"
#include "sim/house_record.hpp"
#include "sim/operator_record.hpp"
#include "sim/record.hpp"
#include "sim/run.hpp"

namespace keelhold::sim {
namespace {

TEST(Simulator, ASeedGivesTheSameTraceTwice) {
  std::set<u64> traces;
  for (u64 seed = 1; seed <= 8; ++seed) {
    const RunResult first = run_seed(seed, Verbosity::quiet);
    const RunResult second = run_seed(seed, Verbosity::quiet);
    EXPECT_EQ(first.trace, second.trace) << "seed " << seed;
    EXPECT_EQ(first.counts, second.counts) << "seed " << seed;
    traces.insert(first.trace);
  }
  EXPECT_EQ(traces.size(), 8U);
}

TEST(Simulator, ALostSegmentIsNoticedThoughEverySeatWasOnceFaulty) {
  World world(1, calm_plan({}), Verbosity::quiet);
  const SegmentWatch watch(world);
  for (const auto& seat : world.seats) {
    ASSERT_TRUE(world.admit_fault(seat->seat(), world.stage.now()));
    world.stage.run_for(1s);
  }
  world.members[0]->pay(std::vector(100, Payment{.debit = 0, .credit = 1, .amount = 1}));
  world.stage.run_for(3s);
  ASSERT_EQ(world.stage.failure(), std::nullopt);

  for (const Seat seat : {Seat{0}, Seat{1}}) {
    world.seats[seat]->cut_power();
    world.seats[seat]->store().wipe();
  }
  world.stage.run_for(1s);
  EXPECT_NE(world.stage.failure().value_or("").find("was called safe"), std::string::npos);
}

// The clocks of all seat 0's hosts are far behind. Then seat `sender`'s replica sends after its lease's end.
bool may_outlive_its_lease(Seat sender) {
  World world(1, calm_plan({}), Verbosity::quiet);
  Stage& stage = world.stage;
  stage.run_for(1s);
  for (const auto& host : world.seats[0]->hosts()) stage.note_clock_behind(host->site(), 24h);
  Process& replica = *world.seats[sender]->incumbent()->process();
  for (const auto& seat : world.seats) {
    seat->stop_warden();
    for (const auto& host : seat->hosts()) host->freeze();
  }
  stage.run_for(replica.lease().terms.expires + 2 * limits::clock_skew - stage.now());
  EXPECT_EQ(stage.failure(), std::nullopt);
  stage.network.on_peer_send(replica.node(), RecoveryMessage(Echo{}));
  return stage.failure().value_or("").find("outlived its lease") == std::string::npos;
}

TEST(Simulator, OnlyItsOwnHostsClockExcusesAProcessThatOutlivesItsLease) {
  EXPECT_TRUE(may_outlive_its_lease(0));
  EXPECT_FALSE(may_outlive_its_lease(1));
}

// Seat 0 attests block 1 after these seats' commits.
bool passes_after_commits(std::initializer_list<Seat> sent, std::initializer_list<Seat> unsent = {},
                          std::initializer_list<Seat> withheld = {}) {
  Stage stage(1, {}, Verbosity::quiet);
  const Block block{.height = Height{1}};
  const PeerMessage commit = OrderingMessage(Commit{{{}, {}, block.height, digest_of(block)}});
  const PeerMessage prepare = OrderingMessage(Prepare{as<Commit>(commit)->ballot});
  for (Seat seat = 0; seat < 4; ++seat) stage.watch.on_send(stage.keys.identity(seat).lease, prepare);
  for (const Seat seat : sent) stage.watch.on_send(stage.keys.identity(seat).lease, commit);
  for (const Seat seat : unsent) stage.watch.tally(stage.keys.identity(seat).lease, commit);
  for (const Seat seat : withheld) stage.watch.note_intercepted(stage.keys.identity(seat).lease, commit);
  const BlockHeader header{.height = block.height, .block = digest_of(block), .roster = Roster(4)};
  stage.watch.on_send(stage.keys.identity(0).lease, RecoveryMessage(Attestation{header, block}));
  return !stage.failure();
}

TEST(Simulator, ABlockNeedsAQuorumOfCommitsThatWereCastWhetherOrNotTheyWereSent) {
  EXPECT_TRUE(passes_after_commits({1, 2, 3}));
  EXPECT_TRUE(passes_after_commits({0, 1}, {2}));
  EXPECT_TRUE(passes_after_commits({1, 2}, {}, {0}));
  EXPECT_FALSE(passes_after_commits({0, 1}, {}, {2}));
  EXPECT_FALSE(passes_after_commits({0, 1}));
  EXPECT_FALSE(passes_after_commits({1, 2})) << "the attester is not presumed to have committed";
}

// Hands the watch the votes of chosen replicas, in an epoch whose roster is all first incarnations.
class Watch : public testing::Test {
 protected:
  Watch() { attest({.roster = Roster(4, Incarnation{1})}); }

  Lease lease(Seat seat, u64 incarnation = 1) const {
    return stage.keys.identity(seat, Role::replica, Incarnation{incarnation}).lease;
  }
  void send(const Lease& sender, const OrderingMessage& vote) { stage.watch.on_send(sender, vote); }
  void attest(const BlockHeader& header) {
    stage.watch.on_send(lease(0), RecoveryMessage(Attestation{header}));
  }

  Stage stage{1, {}, Verbosity::quiet};
  const Ballot ballot{{}, {}, Height{2}, Digest{1}};
};

TEST_F(Watch, CountsNoVoteFromOutsideTheRoster) {
  for (const Lease& voter : {lease(0), lease(1), lease(2, 2)}) send(voter, Prepare{ballot});
  send(lease(0), Commit{ballot});
  EXPECT_NE(stage.failure().value_or("").find("without a quorum of prepares"), std::string::npos);
}

TEST_F(Watch, NoticesARivalOfABlockThatAFaultyReplicasCommitDecided) {
  stage.watch.note_stolen(lease(2));
  for (Seat seat = 0; seat < 3; ++seat) send(lease(seat), Prepare{ballot});
  for (Seat seat = 0; seat < 3; ++seat) send(lease(seat), Commit{ballot});
  attest({.height = ballot.height, .block = ballot.block, .roster = Roster(4, Incarnation{1})});
  ASSERT_EQ(stage.failure(), std::nullopt);
  send(lease(3), Prepare{{{}, View{1}, ballot.height, Digest{2}}});
  EXPECT_NE(stage.failure().value_or("").find("prepares a rival"), std::string::npos);
}

// Two payments from account 0, the second declined, and then a statement. Each test spoils one thing.
class RecordCheck : public testing::Test {
 protected:
  RecordCheck() {
    add(1s);
    add(3s);
    record.reads.push_back(
        {0, 0, {at(5s), at(6s)}, 10, {.position = 2, .balance = 30, .lines = {{0, seen(0)}}}});
    record.events.push_back({0, 0, 2, ledger.feed(0).entries, true});
    record.look_ups.push_back({0, 2, 2, ledger.feed(0).entries[1]});
  }

  static Time at(Duration time) { return start_of_time + time; }

  Entry seen(Position position) const { return decode_view(ledger.feed(0).entries[position].view).value(); }

  void add(Duration sent) {
    const Call call = ledger.call_of(0, {MakeTransfer{0, 1, 70}});
    record.note_sent(call, at(sent));
    record.answers.push_back(
        {0, {0, call.key}, {call.operations}, at(sent + 1s), {PayStatus::decided, execute(call)}});
  }

  CallResult execute(const Call& call) {
    const CallResult result = ledger.call(0, call);
    journal.push_back(ledger.last_entry());
    return result;
  }

  bool passes() const { return check_record(ledger.shape().opening, record, journal).has_value(); }
  void keep_only_answers() { record = {record.sent, record.answers}; }

  TestLedger ledger{{.opening = {2, 2, 2, 100}, .ring = 0}};
  Record record;
  std::vector<Entry> journal;
};

TEST_F(RecordCheck, PassesARightRecord) {
  EXPECT_TRUE(passes());
}

TEST_F(RecordCheck, CatchesAWrongBalance) {
  ++record.reads[0].reply.balance;
  EXPECT_FALSE(passes());
}

TEST_F(RecordCheck, CatchesAShortStatement) {
  record.reads[0].reply.lines.clear();
  EXPECT_FALSE(passes());
}

TEST_F(RecordCheck, CatchesAStaleRead) {
  record.reads[0].reply.position = 1;
  EXPECT_FALSE(passes());
}

TEST_F(RecordCheck, CatchesALostVerdict) {
  keep_only_answers();
  journal.pop_back();
  EXPECT_FALSE(passes());
}

TEST_F(RecordCheck, CatchesAnOverdraft) {
  keep_only_answers();
  record.answers[1].answer.result.verdict = journal[1].verdict = Verdict::ok;
  EXPECT_FALSE(passes());
}

TEST_F(RecordCheck, CatchesAnIdDecidedTwice) {
  journal.push_back(journal[1]);
  EXPECT_FALSE(passes());
}

TEST_F(RecordCheck, CatchesATransferThatNobodySent) {
  execute(ledger.call_of(1, {MakeTransfer{1, 0, 1}}));
  EXPECT_FALSE(passes());
}

TEST_F(RecordCheck, CatchesAKeyThatPaidTwice) {
  execute({0, journal[0].first.key, 2, false, {MakeTransfer{0, 1, 70}}});
  EXPECT_FALSE(passes());
}

TEST_F(RecordCheck, CatchesAKeyThatPaidAgainAfterALeapOfTheClocks) {
  keep_only_answers();
  record.ring = 0;
  ledger.block(std::chrono::days{234});
  execute({0, journal[0].first.key, 2, false, {MakeTransfer{0, 1, 70}}});
  EXPECT_FALSE(passes());
}

TEST_F(RecordCheck, CatchesAWrongDebt) {
  record.members.push_back({2, std::get<MemberReading>(ledger.read(0, ReadMember{}))});
  EXPECT_TRUE(passes());
  record.members[0].reading.debt += 1;
  EXPECT_FALSE(passes());
}

TEST(HouseCheck, CatchesAUsedUpStopAnUnwantedClosingAndWrongTotals) {
  TestLedger ledger;
  ledger.call(0, MakeTransfer{0, 1, 70});
  ledger.numbered(ResumeMember{1, ledger.stop(SuspendMember{1, 0}).position});
  const HouseRecord right{
      {SuspendMember{1, 0}, SuspendMember{1, 1}},
      {{SuspendMember{1, 0}, 3, ledger.stop(SuspendMember{1, 0})},
       {SuspendMember{1, 1}, 3, ledger.stop(SuspendMember{1, 1})}},
      {{1, 4, ledger.clerk(CloseWindow{1})}},
      {{1, 8, 8, WindowStatement{WindowState::closed, {{0, {1, {70}}}, {1, {0, {}, 1, {70}}}, {2}}}}}};
  std::vector<Entry> journal;
  while (journal.size() < ledger.journal().size()) journal.push_back(ledger.entry(journal.size()));
  const auto passes = [&](const std::function<void(HouseRecord&)>& change) {
    HouseRecord record = right;
    change(record);
    return check_house_record(ledger.shape().opening, record, journal).has_value();
  };
  EXPECT_TRUE(passes([](HouseRecord& /*right*/) {}));
  EXPECT_FALSE(passes([](HouseRecord& record) { record.signed_stops.pop_back(); }));
  EXPECT_FALSE(
      passes([](HouseRecord& record) { record.stops[0].result.disposition = Disposition::already; }));
  EXPECT_FALSE(passes([](HouseRecord& record) { record.stops[0].size_before = 4; }));
  EXPECT_FALSE(passes([](HouseRecord& record) { record.closings.clear(); }));
  EXPECT_FALSE(
      passes([](HouseRecord& record) { record.windows[0].statement->members[1].totals.received += 1; }));
}

TEST(OperatorCheck, ExcusesARefusalOnlyOfOfficersWhoWereDismissedByThen) {
  TestLedger ledger(fakes::LedgerShape{.version = 3});
  const Delegation next = fakes::delegation_numbered(1);
  ledger.give(next);
  const std::vector journal{ledger.entry(0)};
  const auto passes = [&](const NumberedAction& action, u64 size_after, const Delegation& under) {
    const SeenOrder seen{{1, action}, 0, size_after, order_outcome::Refused{}, under};
    return check_operator_record({.signed_delegations = {next}, .orders = {seen}}, journal).has_value();
  };
  EXPECT_TRUE(passes(AddMember{7}, 1, {}));
  EXPECT_FALSE(passes(AddMember{7}, 0, {}));
  EXPECT_FALSE(passes(AddMember{7}, 1, next));
  EXPECT_FALSE(passes(RaiseVersion{3}, 1, {}));
}

TEST(HouseCheck, WantsAStopRefusedExactlyIfItsOfficersWereDismissedByThen) {
  TestLedger ledger(fakes::LedgerShape{.version = 3});
  const Delegation next = fakes::delegation_numbered(1);
  ledger.give(next);
  const std::vector journal{ledger.entry(0)};
  const auto passes = [&](Disposition told, Position position, const Delegation& under) {
    const SeenStop seen{SuspendMember{7, 0}, 0, {.disposition = told, .position = position}, under};
    return check_house_record(ledger.shape().opening, {.stops = {seen}}, journal).has_value();
  };
  EXPECT_TRUE(passes(Disposition::not_admitted, 1, {}));
  EXPECT_FALSE(passes(Disposition::not_admitted, 0, {}));
  EXPECT_FALSE(passes(Disposition::not_admitted, 1, next));
  EXPECT_TRUE(passes(Disposition::invalid, 1, next));
  EXPECT_FALSE(passes(Disposition::invalid, 1, {}));
}

TEST_F(RecordCheck, CatchesAVerdictForOtherContents) {
  record.answers[0].contents.operations = {MakeTransfer{0, 1, 71}};
  EXPECT_FALSE(passes());
}

TEST_F(RecordCheck, CatchesAReplayThatIsToldAsNew) {
  record.answers.push_back(record.answers[0]);
  EXPECT_FALSE(passes());
  record.answers.back().answer.is_replay = true;
  EXPECT_TRUE(passes());
}

TEST_F(RecordCheck, CatchesAGapInAFeed) {
  record.events[0] = {0, 0, 2, {record.events[0].entries[1]}};
  EXPECT_FALSE(passes());
}

TEST_F(RecordCheck, CatchesAFeedThatEndsEarly) {
  record.events[0].entries.pop_back();
  EXPECT_FALSE(passes());
}

TEST_F(RecordCheck, CatchesAnOpenSideOfAnotherMember) {
  record.events[0].entries[0].view.second = ledger.feed(1).entries[0].view.second;
  EXPECT_FALSE(passes());
}

TEST_F(RecordCheck, CatchesAnIdThatIsDenied) {
  record.look_ups[0].found.reset();
  EXPECT_FALSE(passes());
}

}  // namespace
}  // namespace keelhold::sim
