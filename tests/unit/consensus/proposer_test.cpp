// An honest leader proposes only what every honest seat is sure to prepare.

#include <gtest/gtest.h>

#include "unit/consensus/voter.hpp"

namespace keelhold {
namespace {

struct Leading : testing::Test, Voter {
  static constexpr Seat writer = 6;

  Leading() {
    const View own{own_seat};
    wish_for(own);
    for (const SignedViewChange& change : new_view(own).changes)
      deliver(member(change.endorsement.seat()), change);
    EXPECT_TRUE(is_in(own));
  }

  void write(const SharedBatch& written) {
    deliver(member(writer), written);
    settle(4 * beat);
  }

  SharedSummary listing(const Identity& author, const std::vector<SharedBatch>& batches) {
    Summary newest = summary(batches);
    newest.serial = ++serial;
    return sign(author, newest);
  }

  void hear(const Identity& author, const std::vector<SharedBatch>& batches) {
    deliver(author, listing(author, batches));
  }

  bool is_proposed(const SharedBatch& one) {
    settle();
    return std::ranges::any_of(outlet.sent<Proposal>(),
                               [&](const Proposal& sent) { return sent.block.tips == Tips{one->tip()}; });
  }

  // The leader does not run yet.
  void remind(Seat from, const SharedBatch& hidden) {
    Reminder reminder{epoch};
    for (const Seat seat : others) reminder.summaries.push_back(listing(member(seat), {hidden}));
    ordering->on_message(member(from).lease, reminder);
  }

  // Each is sent twice: with its proof, and without.
  std::map<Height, Proposal> proposals() {
    runtime.wake();
    settle(beat);
    std::map<Height, Proposal> found;
    for (const Proposal& sent : outlet.sent<Proposal>()) {
      if (!sent.summaries.empty()) found[sent.block.height] = sent;
    }
    return found;
  }

  SharedBatch batch = batch_after(epoch, opening(writer));
  u64 serial = 0;
};

TEST_F(Leading, ProposesWhatItHoldsOnceFPlusOneSeatsListIt) {
  write(batch);
  hear(member(2), {batch});
  EXPECT_FALSE(is_proposed(batch));
  hear(member(3), {batch});
  ASSERT_TRUE(is_proposed(batch));
  EXPECT_EQ(outlet.sent<Proposal>().at(0).summaries.size(), 0U) << "for those that have listed it";
  EXPECT_EQ(outlet.sent<Proposal>().at(1).summaries.size(), f + 1U);
}

TEST_F(Leading, CountsNoSummaryThatAFollowerMightRefuse) {
  write(batch);
  hear(member(2), {batch});
  hear(expiring(3), {batch});
  auto forged = std::make_shared<SignedSummary>(*listing(member(4), {batch}));
  forged->endorsement.signature[0] ^= 1;
  deliver(member(4), SharedSummary(forged));
  EXPECT_FALSE(is_proposed(batch));
  hear(member(5), {batch});
  EXPECT_TRUE(is_proposed(batch));
}

TEST_F(Leading, ProposesWhatItLacksOnceAQuorumListsIt) {
  for (const Seat seat : others) {
    EXPECT_FALSE(is_proposed(batch));
    hear(member(seat), {batch});
  }
  EXPECT_TRUE(is_proposed(batch));
}

TEST_F(Leading, FollowsAReminderOnlyWhileFPlusOneOfItsAuthorsStillRun) {
  Reminder reminder{epoch};
  for (const Seat seat : others)
    reminder.summaries.push_back(listing(seat == last ? expiring(seat) : member(seat), {batch}));
  settle(short_lease);
  hear(keys.identity(4, Role::replica, incarnation, runtime.now()), {});
  for (const Seat seat : std::span(others).first(f + 1)) {
    EXPECT_FALSE(is_proposed(batch));
    hear(member(seat), {});
    deliver(member(2), reminder);
  }
  EXPECT_TRUE(is_proposed(batch));
}

TEST_F(Leading, ItsProposalIsItsVoteOnlyIfTheBatchesAreSynced) {
  outlet.hold_syncs();
  write(batch);
  for (const Seat seat : {2, 3}) hear(member(seat), {batch});
  ASSERT_TRUE(is_proposed(batch));
  const Proposal early = outlet.sent<Proposal>().back();
  EXPECT_FALSE(early.is_vote);
  EXPECT_FALSE(has_prepared(ballot_of(early)));
  outlet.sync();
  const SharedBatch next = batch_after(epoch, batch->tip());
  write(next);
  EXPECT_TRUE(has_prepared(ballot_of(early)));
  for (const Seat seat : {2, 3}) hear(member(seat), {batch, next});
  ASSERT_TRUE(is_proposed(next));
  EXPECT_TRUE(outlet.sent<Proposal>().back().is_vote);
}

TEST_F(Leading, DatesNoBlockByTheClockOfAMemberThatHasHandedOver) {
  const Time behind = runtime.now() - 3s;
  for (const Seat seat : {0, 2, 3, 4, 5, 6})
    deliver(member(seat), sign(member(seat), Summary{epoch, 1, seat < 5 ? runtime.now() : behind}));
  EpochTerms next = terms;
  next.first_leader = own_seat;
  ++next.roster[4];
  fakes::FakeOutlet later_outlet;
  Ordering later(process, later_outlet.queue, next, start, {});
  later.go_on_from(*ordering);
  later.start_voting();
  later.poll();
  later_outlet.take_effects(process);
  for (const Seat seat : {0, 2, 3, 5, 6}) {
    Summary own = summary({batch});
    own.time = seat < 5 ? runtime.now() : behind;
    later.on_message(member(seat).lease, sign(member(seat), own));
  }
  later.poll();
  later_outlet.take_effects(process);
  EXPECT_EQ(later_outlet.sent<Proposal>().at(0).block.time, behind);
}

TEST_F(Leading, FollowsNoReminderThatIsShortOfAQuorum) {
  for (const Seat seat : others) hear(member(seat), {});
  Reminder reminder{epoch};
  for (const Seat seat : others) reminder.summaries.push_back(listing(member(seat), {batch}));
  const SharedSummary real = reminder.summaries.back();
  const auto forged =
      std::make_shared<const SignedSummary>(SignedSummary{real->summary, {real->endorsement.lease}});
  for (const SharedSummary& fifth :
       {reminder.summaries[3], forged, listing(successor(last), {batch}), real}) {
    reminder.summaries.back() = fifth;
    deliver(member(2), reminder);
    settle(beat);
    EXPECT_EQ(is_proposed(batch), fifth == real);
  }
}

TEST_F(Leading, PutsTheTableAndAllRemindersInOneBlock) {
  write(batch);
  for (const Seat seat : others) hear(member(seat), {});
  const SharedBatch hidden = batch_after(epoch, opening(5));
  const SharedBatch further = batch_after(epoch, hidden->tip());
  for (const Seat seat : {2, 3}) ordering->on_message(member(seat).lease, listing(member(seat), {batch}));
  remind(2, hidden);
  remind(3, further);
  const Proposal proposal = proposals().at(first);
  EXPECT_EQ(proposal.block.tips, (Tips{further->tip(), batch->tip()}));
  for (const Tip& tip : proposal.block.tips) EXPECT_GT(vouchers_among(proposal.summaries, tip).count(), f);
}

TEST_F(Leading, SplitsWhatWouldTakeMoreSummariesThanAFollowerAccepts) {
  write(batch);
  for (const Seat seat : others) hear(member(seat), {});
  for (const Seat seat : {2, 3}) ordering->on_message(member(seat).lease, listing(member(seat), {batch}));
  Tips all{batch->tip()};
  for (const Seat seat : {2, 3, 4}) {
    const SharedBatch hidden = batch_after(epoch, opening(seat));
    remind(seat, hidden);
    raise_tips(all, {hidden->tip()});
  }
  Tips proposed;
  for (const auto& [height, proposal] : proposals()) {
    EXPECT_LE(proposal.summaries.size(), seats);
    for (const Tip& tip : proposal.block.tips) EXPECT_GT(vouchers_among(proposal.summaries, tip).count(), f);
    raise_tips(proposed, proposal.block.tips);
  }
  EXPECT_EQ(proposed, all);
}

TEST_F(Leading, ProposesNothingOutsideASavedReservation) {
  outlet.hold_syncs();
  execute_through(start + limits::pipeline_depth);
  for (const Seat seat : others) hear(member(seat), {batch});
  EXPECT_FALSE(is_proposed(batch));
  outlet.sync();
  EXPECT_TRUE(is_proposed(batch));
}

TEST_F(Leading, CopiesASeatsBatchesOnlyForAFollowerThatHasHadToAsk) {
  write(batch);
  for (const Seat seat : {2, 3}) hear(member(seat), {batch});
  EXPECT_TRUE(outlet.sent<SharedBatch>().empty());
  for (const Seat seat : {3, 4}) deliver(member(seat), FetchBatches{epoch, 0, batch->tip()});
  const SharedBatch next = batch_after(epoch, batch->tip());
  write(next);
  for (const Seat seat : {2, 3}) hear(member(seat), {batch, next});
  EXPECT_EQ(outlet.sent<SharedBatch>(), std::vector{next});
}

struct Copying : testing::Test, Voter {
  static constexpr Seat writer = 6;
  static constexpr Seat follower = 4;

  Copying() {
    for (Seat seat = 0; seat < seats; ++seat) tips.push_back(opening(seat));
  }

  void ask_for_batch_of(Seat seat) { sender.on_fetch(follower, {epoch, 0, tips[seat]}); }

  // With a proposal of a new batch in each seat's lane.
  SeatSet copied_seats() {
    const Tips earlier = tips;
    for (Tip& tip : tips) {
      const SharedBatch next = batch_after(epoch, tip);
      lanes.on_batch(member(tip.lane.seat).lease, next);
      tip = next->tip();
    }
    sender.send({.block = {.tips = tips}}, earlier);
    SeatSet copied;
    for (const Effects::Message& sent : effects.take().send) {
      if (const auto* copy = std::get_if<SharedBatch>(&sent.message)) copied.set((*copy)->lane.seat);
    }
    return copied;
  }

  void wait_for_delays(int delays) { settle(delays * gauge.delay()); }

  EffectQueue effects;
  Context context{process, effects, terms};
  SummaryTable table{context};
  Lanes lanes{context, table, {}};
  ProposalSender sender{context, table, lanes};
  Tips tips;
};

TEST_F(Copying, SoonEndsAfterAStall) {
  for (int fetch = 0; fetch < 10; ++fetch) ask_for_batch_of(writer);
  EXPECT_EQ(copied_seats(), SeatSet().set(writer));
  wait_for_delays(11);
  EXPECT_EQ(copied_seats(), SeatSet());
}

TEST_F(Copying, LeavesADoorThatWithholdsOneFetchIn200nDelaysAndTwoMore) {
  for (Seat seat = 0; seat < seats; ++seat) gauge.on_sample(seat, 1ms);
  int fetches = 0;
  for (int step = 0; step < 4 * seats; ++step, wait_for_delays(100)) {
    if (copied_seats()[writer]) continue;
    ask_for_batch_of(writer);
    ++fetches;
  }
  EXPECT_EQ(fetches, 2 + 2);
}

TEST_F(Copying, IsOfTheLastFSeatsThatAFollowerHasAskedAbout) {
  for (Seat seat = 0; seat < seats; ++seat) ask_for_batch_of(seat);
  EXPECT_EQ(copied_seats(), SeatSet().set(5).set(6));
  ask_for_batch_of(2);
  EXPECT_EQ(copied_seats(), SeatSet().set(2).set(6));
}

}  // namespace
}  // namespace keelhold
