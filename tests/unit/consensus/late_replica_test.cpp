// A replica that reads its links late must not be sent more than one that keeps up, nor ask for more.

#include <gtest/gtest.h>

#include <numeric>

#include "consensus/lane_writer.hpp"
#include "unit/consensus/voter.hpp"

namespace keelhold {
namespace {

struct LateReplica : testing::Test, Voter {
  // From now on nothing is synced.
  template <class Message>
  void count_by_recipient() {
    runtime.drive([this] {
      const Time wake = ordering->poll();
      for (const Effects::Message& one : outlet.queue.take().send) {
        if (!std::holds_alternative<Message>(one.message)) continue;
        for (Seat seat = 0; seat < seats; ++seat) counts.at(seat) += one.seats[seat] ? 1 : 0;
      }
      return wake;
    });
  }

  int total() const { return std::reduce(counts.begin(), counts.end()); }

  // A batch of each of the last so many seats is missing, and all others hold it.
  void miss_batches_of(Seat writers) {
    for (Seat seat = seats - writers; seat < seats; ++seat)
      ordering->lanes().on_prepared({batch_after(epoch, opening(seat))->tip()}, ~SeatSet());
  }

  std::array<int, seats> counts{};
};

TEST_F(LateReplica, GetsVotesAgainOnlyAsOftenAsItAnswers) {
  constexpr Seat late = 3;
  constexpr Seat prompt = 4;
  propose(proposal());
  gauge.on_sample(late, 500ms);
  gauge.on_sample(prompt, 1ms);
  count_by_recipient<Prepare>();
  settle(40 * beat);
  EXPECT_GE(counts[prompt], 35);
  EXPECT_GE(counts[late], 1);
  EXPECT_LE(counts[late], 3);

  gauge.on_sample(late, 1ms);
  counts = {};
  settle(2 * beat);
  EXPECT_GE(counts[late], 1);
}

TEST_F(LateReplica, AsksSeveralHoldersAtOnceForWhatHostileSeatsCanWithhold) {
  count_by_recipient<FetchBatches>();
  miss_batches_of(f);
  settle(1ms);
  EXPECT_EQ(total(), f * (f + 1));
}

TEST_F(LateReplica, AsksOneHolderOnceMoreSeatsLanesHaveGaps) {
  count_by_recipient<FetchBatches>();
  constexpr Seat writers = 5;
  miss_batches_of(writers);
  settle(1ms);
  EXPECT_EQ(total(), f * (f + 1) + writers - f);
}

TEST_F(LateReplica, WaitsEverLongerForRepliesOnceMoreSeatsLanesHaveGaps) {
  count_by_recipient<FetchBatches>();
  constexpr Seat writers = 5;
  miss_batches_of(writers);
  settle(20 * gauge.delay());
  counts = {};
  settle(40 * gauge.delay());
  EXPECT_GE(total(), writers);
  EXPECT_LE(total(), 3 * writers);
}

TEST_F(LateReplica, AsksForNoSingleBatchWhileItIsBehind) {
  count_by_recipient<FetchBatches>();
  ordering->set_behind(true);
  miss_batches_of(1);
  settle(4 * beat);
  EXPECT_EQ(total(), 0);
  ordering->set_behind(false);
  settle(1ms);
  EXPECT_GT(total(), 0);
}

struct WritingToALateReplica : testing::Test, fakes::FakeProcess {
  SharedBatch add() { return writer.add({keys.read_request(0, {ReadMember{}})}); }

  // On the next beat, the replica has the first `received` batches.
  std::vector<SharedBatch> resent_after_a_beat(u64 received = 0) {
    settle(beat);
    const LaneQuery query = writer.take_query().value();
    LaneReport report{query.epoch, query.lane, query.sent};
    report.received = received;
    return writer.on_report(3, report);
  }

  LaneWriter writer{cluster, identity.lease, runtime};
};

TEST_F(WritingToALateReplica, ABatchThatStaysMissingIsSentEverMoreRarelyButWithoutEnd) {
  add();
  const auto copies_in = [&](Duration time) {
    std::size_t copies = 0;
    for (; time > 0s; time -= beat) copies += resent_after_a_beat().size();
    return copies;
  };
  EXPECT_EQ(copies_in(2 * beat), 2U);
  EXPECT_LE(copies_in(4s), 6U);
  EXPECT_GE(copies_in(4s), 2U);
}

TEST_F(WritingToALateReplica, AnotherBatchThatIsLostWaitsForNoPause) {
  add();
  while (!resent_after_a_beat().empty()) continue;
  add();
  EXPECT_EQ(resent_after_a_beat(1).size(), 1U);
  const std::vector third{add()};
  EXPECT_EQ(resent_after_a_beat(2), third);
}

}  // namespace
}  // namespace keelhold
