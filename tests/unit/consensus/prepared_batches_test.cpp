// A prepare vote promises that the block's batches are authentic and on this disk, down to the executed tips.

#include <gtest/gtest.h>

#include "unit/consensus/voter.hpp"

namespace keelhold {
namespace {

struct PreparedBatches : testing::Test, Voter {
  static constexpr Seat writer = 6;

  SharedBatch written(const SharedBatch& batch) {
    deliver(member(writer), batch);
    settle(4 * beat);
    return batch;
  }
  SharedBatch written_after(const Tip& parent) { return written(batch_after(epoch, parent)); }

  SharedBatch forged_after(const Tip& parent) {
    Request request = batch_after(epoch, parent)->request(0);
    std::get<GatewayRequest>(request).signature[0] ^= 1;
    return make_batch(header_after(epoch, parent), {request});
  }

  Proposal without_proof(const Tip& tip, Height height = first) {
    Proposal bare = proposal(height);
    bare.block.tips = {tip};
    bare.summaries.clear();
    return bare;
  }

  Proposal with_proof(const Tip& tip, Height height = first, std::size_t seats_in_proof = f + 1) {
    Proposal proved = without_proof(tip, height);
    Summary listing = summary();
    listing.lanes = {{tip.lane, tip.run, std::max<u64>(tip.number, 1)}};
    if (tip.number > 0) listing.lanes[0].digests = {tip.digest};
    for (const Seat seat : std::span(others).first(seats_in_proof))
      proved.summaries.push_back(sign(member(seat), listing));
    return proved;
  }

  bool is_prepared(const Proposal& proposed, const std::vector<SharedBatch>& copies = {}) {
    propose(proposed);
    for (const SharedBatch& copy : copies) deliver(member(0), copy);
    return has_prepared(ballot_of(proposed));
  }

  void others_prepare(const Proposal& proposed, std::size_t count) {
    const Ballot ballot = ballot_of(proposed);
    for (const Seat seat : std::span(others).first(count))
      deliver(member(seat), Prepare{ballot, endorse(member(seat), ballot).signature, proposed.block});
  }
};

TEST_F(PreparedBatches, OneIsListedFromMemoryAndPreparedOnlyOnceItIsSynced) {
  outlet.hold_syncs();
  const SharedBatch batch = written_after(opening(writer));
  EXPECT_TRUE(has_listed(batch));
  const Proposal proposed = without_proof(batch->tip());
  EXPECT_FALSE(is_prepared(proposed));
  outlet.sync();
  EXPECT_TRUE(is_prepared(proposed));
}

TEST_F(PreparedBatches, ACopyIsSyncedTooEvenOfARunThatIsSuperseded) {
  Tip later = opening(writer);
  ++later.run.attempt;
  written_after(later);
  outlet.hold_syncs();
  const SharedBatch batch = batch_after(epoch, opening(writer));
  const Proposal proposed = with_proof(batch->tip());
  EXPECT_FALSE(is_prepared(proposed, {batch}));
  outlet.sync();
  EXPECT_TRUE(is_prepared(proposed));
  restart(Log::appended);
  EXPECT_EQ(ordering->lanes().find(batch->tip()), batch);
}

TEST_F(PreparedBatches, TheLeaderCannotWriteInAnothersLane) {
  const SharedBatch batch = batch_after(epoch, opening(writer));
  EXPECT_FALSE(is_prepared(with_proof(batch->tip(), first, f), {batch}));
  EXPECT_TRUE(is_prepared(with_proof(batch->tip(), first + 1), {batch}));
}

TEST_F(PreparedBatches, NorOpenARunThereNorSpoilOne) {
  written_after(opening(writer));
  Tip opened = opening(writer);
  ++opened.run.attempt;
  EXPECT_FALSE(is_prepared(with_proof(opened, first, f)));
  Tip spoiled = opened;
  spoiled.digest[0] = 1;
  EXPECT_FALSE(is_prepared(with_proof(spoiled, first + 1)));
  Proposal of_another_run = with_proof(opening(writer), first + 2);
  of_another_run.block.tips = {opened};
  EXPECT_FALSE(is_prepared(of_another_run));
  EXPECT_TRUE(is_prepared(with_proof(opened, first + 3)));
}

TEST_F(PreparedBatches, AFalseSignatureNeedsTheProof) {
  const SharedBatch batch = written(forged_after(opening(writer)));
  EXPECT_FALSE(is_prepared(without_proof(batch->tip())));
  EXPECT_TRUE(is_prepared(with_proof(batch->tip(), first + 1)));
}

// The block before may never be decided, and this one would then execute the forgery.
TEST_F(PreparedBatches, AVoteCoversTheLaneDownToTheExecutedTip) {
  const SharedBatch forged = forged_after(opening(writer));
  const SharedBatch child = batch_after(epoch, forged->tip());
  ordering->on_message(member(writer).lease, forged);
  written(child);
  EXPECT_FALSE(is_prepared(without_proof(forged->tip())));
  EXPECT_FALSE(is_prepared(without_proof(child->tip(), first + 1)));
}

TEST_F(PreparedBatches, AllOfThemMustBeHeld) {
  const SharedBatch lower = batch_after(epoch, opening(writer));
  const SharedBatch upper = batch_after(epoch, lower->tip());
  const Proposal proposed = with_proof(upper->tip());
  EXPECT_FALSE(is_prepared(proposed, {upper}));
  settle(3 * beat);
  EXPECT_EQ(outlet.sent<FetchBatches>().back().tip, lower->tip());
  EXPECT_TRUE(is_prepared(proposed, {lower}));
}

TEST_F(PreparedBatches, RivalsAreKeptSideBySideThroughViewsAndRestarts) {
  const SharedBatch own = written_after(opening(writer));
  const SharedBatch rival = batch_after(epoch, opening(writer));
  ASSERT_TRUE(is_prepared(without_proof(own->tip())));
  ASSERT_TRUE(is_prepared(with_proof(rival->tip(), first + 1), {rival}));
  deliver(member(2), new_view(View{2}));
  for (const Log log : {Log::rewritten, Log::appended}) {
    restart(log);
    EXPECT_EQ(ordering->lanes().find(own->tip()), own);
    EXPECT_EQ(ordering->lanes().find(rival->tip()), rival);
  }
}

TEST_F(PreparedBatches, AWritersJunkLeavesRoomForCopies) {
  Tip end = opening(writer);
  while (end.number < limits::seat_batches) {
    const SharedBatch junk = batch_after(epoch, end);
    ordering->on_message(member(writer).lease, junk);
    end = junk->tip();
  }
  const SharedBatch rival = batch_after(epoch, opening(writer));
  EXPECT_TRUE(is_prepared(with_proof(rival->tip()), {rival}));
}

TEST_F(PreparedBatches, AnAdoptedBlockNeedsThemToo) {
  const SharedBatch batch = forged_after(opening(writer));
  const Proposal missed = without_proof(batch->tip());
  others_prepare(missed, f + 1);
  EXPECT_FALSE(has_prepared(ballot_of(missed)));
  EXPECT_EQ(outlet.sent<FetchBatches>().at(0).tip, batch->tip());
  deliver(member(2), batch);
  EXPECT_TRUE(has_prepared(ballot_of(missed)));
}

TEST_F(PreparedBatches, FPlusOneVotesStandInForAProofAndFDoNot) {
  const Proposal bare = without_proof(written(forged_after(opening(writer)))->tip());
  propose(bare);
  others_prepare(bare, f);
  EXPECT_FALSE(has_prepared(ballot_of(bare)));
  others_prepare(bare, f + 1);
  EXPECT_TRUE(has_prepared(ballot_of(bare)));
}

TEST_F(PreparedBatches, ABlockWithALockNeedsNone) {
  const Proposal missed = without_proof(batch_after(epoch, opening(writer))->tip());
  others_prepare(missed, quorum);
  EXPECT_TRUE(has_committed(ballot_of(missed)));

  const Block carried = without_proof(batch_after(epoch, opening(writer))->tip(), first + 1).block;
  deliver(member(2), new_view(View{2}, {lock_of({}, carried)}));
  EXPECT_TRUE(has_prepared(ballot_of(View{2}, carried)));
}

TEST_F(PreparedBatches, AProposalBeforeTheLeadersSyncIsNoVote) {
  Proposal early = proposal();
  early.is_vote = false;
  const Ballot ballot = ballot_of(early);
  ASSERT_TRUE(is_prepared(early));
  for (const Seat seat : {2, 3, 4}) prepare(member(seat), ballot);
  deliver(member(0), Prepare{ballot, endorse(member(0), ProposedBallot{ballot}).signature});
  EXPECT_FALSE(has_committed(ballot));
  prepare(member(0), ballot);
  EXPECT_TRUE(has_committed(ballot));
}

TEST_F(PreparedBatches, TheLeadersClockStopsOnlyAtAProposalThatLacksNothingButTheSync) {
  outlet.hold_syncs();
  const SharedBatch batch = batch_after(epoch, opening(writer));
  propose(with_proof(batch->tip()));
  EXPECT_EQ(ordering->agreement().proposed_through(), start);
  deliver(member(0), batch);
  EXPECT_EQ(ordering->agreement().proposed_through(), first);
}

TEST_F(PreparedBatches, ABlockFromTheFutureWaitsForThisClockOrForFPlusOneVotes) {
  Proposal soon = proposal();
  soon.block.time += 1s;
  Proposal later = proposal(first + 1);
  later.block.time += 3s;
  EXPECT_FALSE(is_prepared(soon));
  EXPECT_FALSE(is_prepared(later));
  settle(1s);
  EXPECT_TRUE(has_prepared(ballot_of(soon)));
  EXPECT_FALSE(has_prepared(ballot_of(later)));
  others_prepare(later, f + 1);
  EXPECT_TRUE(has_prepared(ballot_of(later)));
}

}  // namespace
}  // namespace keelhold
