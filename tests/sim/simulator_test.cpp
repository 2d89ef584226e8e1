#include <gtest/gtest.h>

#include "sim/audit.hpp"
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
    add({1, 0, 1, 70}, Outcome::ok, 1s);
    add({2, 0, 1, 70}, Outcome::insufficient_funds, 3s);
    record.reads.push_back({0, 0, {at(5s), at(6s)}, Outcome::ok, 2, 30, 10, {{0, journal[0]}}});
  }

  static Time at(Duration time) { return start_of_time + time; }

  void add(const Transfer& transfer, Outcome outcome, Duration sent) {
    record.sent[{0, transfer.id}] = {transfer, at(sent)};
    record.verdicts.push_back({0, transfer, at(sent + 1s), outcome, journal.size()});
    journal.push_back(
        {EntryKind::transfer, outcome, 0, transfer.id, transfer.debit, transfer.credit, transfer.amount});
  }

  bool passes() const { return check_record({2, 1, 1, 100}, record, journal).has_value(); }

  Record record;
  std::vector<JournalEntry> journal;
};

TEST_F(RecordCheck, PassesARightRecord) {
  EXPECT_TRUE(passes());
}

TEST_F(RecordCheck, CatchesAWrongBalance) {
  ++record.reads[0].balance;
  EXPECT_FALSE(passes());
}

TEST_F(RecordCheck, CatchesAShortStatement) {
  record.reads[0].statement.clear();
  EXPECT_FALSE(passes());
}

TEST_F(RecordCheck, CatchesAStaleRead) {
  record.reads[0].position = 1;
  EXPECT_FALSE(passes());
}

TEST_F(RecordCheck, CatchesALostVerdict) {
  record.reads.clear();
  journal.pop_back();
  EXPECT_FALSE(passes());
}

TEST_F(RecordCheck, CatchesAnOverdraft) {
  record.reads.clear();
  record.verdicts[1].outcome = journal[1].outcome = Outcome::ok;
  EXPECT_FALSE(passes());
}

TEST_F(RecordCheck, CatchesAnIdDecidedTwice) {
  journal.push_back(journal[1]);
  EXPECT_FALSE(passes());
}

TEST_F(RecordCheck, CatchesATransferThatNobodySent) {
  journal.push_back(journal[1]);
  journal.back().id = 3;
  EXPECT_FALSE(passes());
}

}  // namespace
}  // namespace keelhold::sim
