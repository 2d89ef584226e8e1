#include "replica/witnesses.hpp"

#include <gtest/gtest.h>

#include "fakes/fake_runtime.hpp"

namespace keelhold {
namespace {

Lock lock_at(u64 height, u64 view = 0, u64 epoch = 0) {
  return {{view}, {.epoch = {epoch}, .height = {height}}};
}

// The views of the locks, by height.
std::map<u64, u64> locks_in(const VotePiece& piece) {
  std::map<u64, u64> locks;
  for (const VoteRecord& record : piece.records) {
    if (const auto* lock = std::get_if<Lock>(&record)) locks[lock->block.height.value] = lock->view.value;
  }
  return locks;
}

// The test plays four witnesses.
struct ReplicasWitnesses : testing::Test, WitnessLinks {
  void dial(std::size_t index, const WitnessContact& /*contact*/, const WitnessHello& /*hello*/) override {
    ++dials.at(index);
  }
  void send(std::size_t index, const StorePiece& message) override { sent.at(index).push_back(message); }

  void start(bool is_first_process, const VotePiece& logged = {}) {
    witnesses.start(hello, std::vector<WitnessContact>(4, {0, {1, 1}}), logged, is_first_process);
    runtime.drive([this] { return witnesses.poll(log_synced); });
    settle();
  }

  void start_and_write_to_all() {
    start(true);
    for (const std::size_t index : {0, 1, 2, 3}) show(index, {});
    for (const std::size_t index : {0, 1, 2, 3}) answer(index);
    sent = {};
  }

  // What a process with these votes reports as its lease ends, if no witness is up.
  Bytes final_copy_of(const VotePiece& votes, bool is_sure = true) {
    WitnessHello ending = hello;
    ending.lease.terms.starts = scheduler.now() - 20s;
    ending.lease.terms.expires = scheduler.now() + 1s;
    Witnesses predecessor{runtime, *this};
    predecessor.start(ending, std::vector<WitnessContact>(4), votes, is_sure);
    for (const std::size_t index : {0, 1, 2}) {
      predecessor.on_message(index, ShownCopy{{Bytes{}}});
      predecessor.on_down(index);
    }
    predecessor.poll(0);
    return predecessor.final_copy().value();
  }

  void settle(Duration duration = 100us) {
    runtime.wake();
    scheduler.run_for(duration);
  }

  void show(std::size_t index, const std::vector<VotePiece>& pieces) {
    ShownCopy shown;
    for (const VotePiece& piece : pieces) shown.pieces.push_back(encode(piece));
    witnesses.on_message(index, shown);
    settle();
  }

  void answer(std::size_t index) {
    witnesses.on_message(index, PieceStored{sent.at(index).at(sent.at(index).size() - 1).serial});
    settle();
  }

  LogMark vote(const OrderingRecord& record) {
    witnesses.on_record(record, ++last_mark);
    settle();
    return last_mark;
  }

  std::array<std::size_t, 4> writes() const {
    return {sent[0].size(), sent[1].size(), sent[2].size(), sent[3].size()};
  }
  bool has_written() const { return writes() != std::array<std::size_t, 4>{}; }
  VotePiece last_piece(std::size_t index) { return decode<VotePiece>(sent.at(index).back().piece).value(); }

  fakes::Scheduler scheduler;
  fakes::FakeRuntime runtime{scheduler};
  Witnesses witnesses{runtime, *this};
  WitnessHello hello;
  std::array<int, 4> dials{};
  std::array<std::vector<StorePiece>, 4> sent;
  LogMark last_mark = 0;
  LogMark log_synced = 0;
};

TEST_F(ReplicasWitnesses, AProcessIsSureOnceAllButOneShowMarksAndOnlyThenLeavesAny) {
  const ShownCopy marked{{Bytes{}}, {true}};
  start(false);
  for (const std::size_t index : {0, 1}) witnesses.on_message(index, marked);
  show(2, {VotePiece{}});
  EXPECT_FALSE(witnesses.is_sure());
  EXPECT_FALSE(sent[2].at(0).is_sure.value);
  witnesses.on_message(3, marked);
  EXPECT_TRUE(witnesses.is_sure());
  answer(2);
  EXPECT_TRUE(sent[2].at(1).is_sure.value);
}

TEST_F(ReplicasWitnesses, AProcessThatWaitsOutItsLeasePassesTheFinalCopyOn) {
  hello.lease.terms.starts = scheduler.now();
  hello.lease.terms.expires = scheduler.now() + 20s;
  const Bytes outline = final_copy_of({.records = {lock_at(1)}});
  start(false);
  witnesses.on_predecessors_final_copy(outline);
  settle(19s);
  EXPECT_EQ(witnesses.final_copy(), outline);
}

TEST_F(ReplicasWitnesses, AFinalCopyMakesAProcessSureOnlyIfItsWriterWas) {
  start(false);
  witnesses.on_predecessors_final_copy(final_copy_of({}, false));
  EXPECT_FALSE(witnesses.is_sure());
  witnesses.on_predecessors_final_copy(final_copy_of({}, true));
  EXPECT_TRUE(witnesses.is_sure());
}

TEST_F(ReplicasWitnesses, ARecordGoesAsADeltaToTwoAndCountsOnceBothHaveIt) {
  start_and_write_to_all();
  const LogMark mark = vote(lock_at(1));
  ASSERT_EQ(writes(), (std::array<std::size_t, 4>{1, 1, 0, 0}));
  EXPECT_TRUE(sent[0].back().base);
  EXPECT_EQ(last_piece(0).records.size(), 1U);
  answer(0);
  witnesses.on_message(1, PieceStored{99});
  EXPECT_LT(witnesses.witnessed(), mark);
  answer(1);
  EXPECT_EQ(witnesses.witnessed(), mark);
  settle(90ms);
  EXPECT_TRUE(sent[2].empty());
  settle(20ms);
  EXPECT_EQ(writes(), (std::array<std::size_t, 4>{1, 1, 1, 1}));
}

TEST_F(ReplicasWitnesses, ASlowOneCostsOneShortWaitAndLosesItsPlace) {
  start_and_write_to_all();
  const LogMark first = vote(lock_at(1));
  answer(0);
  settle(3ms);
  answer(3);
  ASSERT_EQ(witnesses.witnessed(), first);
  const LogMark second = vote(lock_at(2));
  answer(0);
  answer(3);
  EXPECT_EQ(witnesses.witnessed(), second);
}

TEST_F(ReplicasWitnesses, ADeltaHoldsAllThatItsWitnessLacksAndACopyStaysWithinItsLimits) {
  start_and_write_to_all();
  std::array<VoteCopy, 2> copies;
  std::array<std::size_t, 2> pieces{1, 1};
  for (u64 height = 1; height < 200;) {
    for (u64 burst = height % 23; burst > 0; --burst) witnesses.on_record(lock_at(height++), ++last_mark);
    vote(lock_at(height++));
    for (const std::size_t index : {0, 1}) {
      if (!sent[index].back().base) copies[index] = {}, pieces[index] = 0;
      copies[index].join(last_piece(index));
      ASSERT_EQ(encode(copies[index].whole()), encode(witnesses.copy().whole()));
      answer(index);
    }
  }
  for (u64 height = 300; height < 400; ++height) {
    vote(lock_at(height));
    pieces[0] = sent[0].back().base ? pieces[0] + 1 : 1;
    ASSERT_LE(pieces[0], WitnessLimits::copy_pieces);
    answer(0);
    answer(1);
  }
}

TEST_F(ReplicasWitnesses, ANewConnectionBeginsWithAWhole) {
  start_and_write_to_all();
  vote(lock_at(1));
  settle(3s);
  ASSERT_EQ(dials[0], 2);
  show(0, {});
  EXPECT_FALSE(sent[0].back().base);
  EXPECT_EQ(locks_in(last_piece(0)).size(), 1U);
}

TEST_F(ReplicasWitnesses, AnAnswerAfterTheTimeoutCountsAndItsConnectionIsUsedAgain) {
  start_and_write_to_all();
  const LogMark first = vote(lock_at(1));
  settle(3s);
  witnesses.on_down(0);
  settle(20s);
  answer(0);
  answer(1);
  ASSERT_EQ(witnesses.witnessed(), first);
  const LogMark second = vote(lock_at(2));
  answer(0);
  answer(1);
  EXPECT_EQ(witnesses.witnessed(), second);
}

TEST_F(ReplicasWitnesses, ACopyThatIsShownAfterANewerDialHasFailedCounts) {
  start(true);
  settle(3s);
  witnesses.on_down(0);
  show(0, {});
  EXPECT_EQ(sent[0].size(), 1U);
}

TEST_F(ReplicasWitnesses, ItsOwnPauseCountsAgainstNoWitness) {
  start_and_write_to_all();
  vote(lock_at(1));
  runtime.pause_for(1min);
  settle(1min + 1s);
  EXPECT_EQ(dials, (std::array{1, 1, 1, 1}));
  EXPECT_FALSE(witnesses.is_stuck());
  settle(5s);
  EXPECT_GT(dials[0], 1);
  EXPECT_TRUE(witnesses.is_stuck());
}

TEST_F(ReplicasWitnesses, NoVoteCountsOnceACopyIsDeclaredFinal) {
  hello.lease.terms.starts = scheduler.now();
  hello.lease.terms.expires = scheduler.now() + 20s;
  start_and_write_to_all();
  for (const std::size_t index : {1, 2, 3}) witnesses.on_down(index);
  settle(17s);
  ASSERT_FALSE(witnesses.final_copy());
  settle(1100ms);
  ASSERT_TRUE(witnesses.final_copy());
  const LogMark mark = vote(lock_at(1));
  show(1, {{.records = {lock_at(2)}}});
  EXPECT_TRUE(witnesses.take_news());
  for (const std::size_t index : {0, 1, 0, 1}) answer(index);
  EXPECT_LT(witnesses.witnessed(), mark);
  EXPECT_FALSE(witnesses.is_ready());
}

TEST_F(ReplicasWitnesses, OneCopyIsNotEnoughIfAnotherWasFinal) {
  const Bytes outline = final_copy_of({.records = {lock_at(1), lock_at(2)}});
  start(false);
  witnesses.on_predecessors_final_copy(outline);
  show(0, {{.records = {lock_at(1)}}});
  for (const std::size_t index : {1, 2, 3}) show(index, {});
  settle(6s);
  EXPECT_FALSE(has_written());
  EXPECT_TRUE(witnesses.lacks_copies());
}

TEST_F(ReplicasWitnesses, TheDiskAndAWitnessTogetherMayMakeUpTheFinalCopy) {
  const Bytes outline = final_copy_of({.records = {lock_at(1), lock_at(2, 3)}});
  start(false, {.records = {lock_at(2, 3)}});
  witnesses.on_predecessors_final_copy(outline);
  show(1, {});
  EXPECT_FALSE(has_written());
  show(0, {{.records = {lock_at(1), lock_at(2)}}});
  EXPECT_EQ(locks_in(last_piece(1)), (std::map<u64, u64>{{1, 0}, {2, 3}}));
}

TEST_F(ReplicasWitnesses, AnotherVotersFinalCopyOrJunkProvesNothing) {
  const Bytes outline = final_copy_of({});
  hello.first_key = PublicKey{1};
  start(false);
  for (const Bytes& told : {outline, Bytes{}, Bytes{1, 2, 3}}) witnesses.on_predecessors_final_copy(told);
  show(0, {{}});
  EXPECT_FALSE(has_written());
}

TEST_F(ReplicasWitnesses, TheOperatorsWordCountsOnlyOnceTwoWitnessesHaveAnswered) {
  start(false, {{.executed = {5}}});
  show(1, {});
  settle(6s);
  witnesses.on_disks_are_true();
  witnesses.on_state({.executed = {6}}, 0);  // it follows the blocks meanwhile
  show(0, {{{.executed = {5}}}});
  EXPECT_FALSE(has_written());
  witnesses.on_disks_are_true();
  settle();
  EXPECT_TRUE(has_written());
}

TEST_F(ReplicasWitnesses, TheOperatorsWordDoesNotCountIfACopyRefutesIt) {
  start(false, {{.executed = {5}}});
  show(0, {{{.executed = {6}}}});
  for (const std::size_t index : {1, 2, 3}) show(index, {});
  settle(6s);
  witnesses.on_disks_are_true();
  settle();
  EXPECT_FALSE(has_written());
}

TEST_F(ReplicasWitnesses, AResumedProcessReadsAllButOneBeforeItWritesAndJoinsThem) {
  start(false, {.records = {lock_at(1, 2), lock_at(2)}});
  show(0, {{.records = {lock_at(1, 1)}}, {.records = {lock_at(3)}}});
  show(1, {{.records = {lock_at(2, 4)}}});
  EXPECT_FALSE(has_written() || witnesses.take_news());
  show(2, {{}});
  EXPECT_TRUE(witnesses.take_news());
  EXPECT_EQ(locks_in(last_piece(0)), (std::map<u64, u64>{{1, 2}, {2, 4}, {3, 0}}));
}

TEST_F(ReplicasWitnesses, AResumedProcessIsReadyOnlyOnceTwoHaveWhatItFound) {
  start(false, {.records = {lock_at(1)}});
  for (const std::size_t index : {0, 1, 2}) show(index, {{}});
  EXPECT_FALSE(witnesses.is_ready());
  answer(0);
  EXPECT_FALSE(witnesses.is_ready());
  answer(2);
  EXPECT_TRUE(witnesses.is_ready());
}

TEST_F(ReplicasWitnesses, OneWithoutACopyProvesNothingUntilAllHaveAnswered) {
  start(false);
  show(0, {{}});
  show(1, {{}});
  show(2, {});
  EXPECT_FALSE(has_written());
  show(3, {});
  EXPECT_TRUE(has_written());
}

TEST_F(ReplicasWitnesses, OneCopyIsNeverEnoughAndJunkIsNoCopy) {
  start(false);
  show(0, {{}});
  witnesses.on_message(1, ShownCopy{{{1, 2, 3}}});
  show(2, {});
  show(3, {});
  settle(4s);
  EXPECT_FALSE(has_written() || witnesses.is_stuck());
  settle(2s);
  EXPECT_TRUE(witnesses.is_stuck());
}

TEST_F(ReplicasWitnesses, ACopyThatComesLateIsNewsOnlyIfItAddsSomething) {
  start(false, {.records = {lock_at(20)}});
  for (const std::size_t index : {0, 1, 2}) show(index, {{}});
  for (const std::size_t index : {0, 1, 2}) answer(index);
  show(3, {{.records = {lock_at(1), lock_at(20), EnteredView{}}}});
  EXPECT_TRUE(witnesses.is_ready());
  witnesses.on_down(3);
  settle(300ms);
  show(3, {{.records = {lock_at(21)}}});
  EXPECT_TRUE(witnesses.take_news());
  EXPECT_FALSE(witnesses.is_ready());
  answer(0);
  answer(1);
  EXPECT_TRUE(witnesses.is_ready());
  EXPECT_EQ(locks_in(last_piece(0)).size(), 2U);
}

TEST_F(ReplicasWitnesses, ACopyNamesNoBlockOrEpochThatTheDiskLacks) {
  start_and_write_to_all();
  witnesses.on_state({.executed = {5}, .newest = {1}}, 7);
  vote(lock_at(5));
  EXPECT_EQ(last_piece(0).basis.executed, Height{0});
  answer(0);
  answer(1);
  const LogMark of_next_epoch = vote(lock_at(6, 0, 1));
  EXPECT_EQ(sent[0].size(), 1U);
  log_synced = 7;
  settle();
  answer(0);
  answer(1);
  EXPECT_EQ(witnesses.witnessed(), of_next_epoch);
  EXPECT_EQ(last_piece(0).basis.executed, Height{5});
  EXPECT_EQ(locks_in(witnesses.copy().whole()).size(), 2U) << "it may still vote in the epoch before";
  witnesses.on_state({.executed = {6}, .oldest = {1}, .newest = {1}}, 7);
  settle();
  EXPECT_EQ(locks_in(witnesses.copy().whole()).size(), 1U);
}

TEST(VoteCopies, KeepTheLaterOfEachWhateverTheOrder) {
  std::vector<VoteRecord> records{EnteredView{{}, {3}},       EnteredView{{}, {1}}, Reservation{{}, {2}, {9}},
                                  Reservation{{}, {1}, {50}}, lock_at(4, 1),        lock_at(4, 2)};
  for (int turn = 0; turn < 2; ++turn, std::ranges::reverse(records)) {
    VoteCopy copy;
    copy.join(VotePiece{.records = records});
    EXPECT_EQ(encode(copy.whole()),
              encode(VotePiece{.records = {EnteredView{{}, {3}}, Reservation{{}, {2}, {9}}, lock_at(4, 2)}}));
  }
}

TEST(VoteCopies, CoverAnOutlineOnlyWithItsBlockAndEachOfItsRecords) {
  const VotePiece all{{.executed = {3}}, {EnteredView{{}, {2}}, Reservation{{}, {2}, {9}}, lock_at(4, 2)}};
  const auto copy_of = [](const VotePiece& piece) {
    VoteCopy copy;
    copy.join(piece);
    return copy;
  };
  const VotePiece outline = copy_of(all).outline();
  EXPECT_TRUE(copy_of(all).covers(outline));
  EXPECT_FALSE(copy_of({{.executed = {2}}, all.records}).covers(outline));
  for (std::size_t index = 0; index < all.records.size(); ++index) {
    VotePiece older = all;
    older.records[index] = lock_at(4, 1);
    EXPECT_FALSE(copy_of(older).covers(outline)) << index;
  }
}

TEST(VoteCopies, HoldTwoEpochsAndOnePipelineWhateverAWitnessShows) {
  VoteCopy copy;
  for (u64 number = 0; number < 2000; ++number) copy.join(lock_at(number, 0, number / 100));
  EXPECT_EQ(locks_in(copy.whole()).size(), 16U);
}

}  // namespace
}  // namespace keelhold
