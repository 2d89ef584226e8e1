// A summary that lists a batch promises that it is on this disk, authentic, and the only one of its number.

#include <gtest/gtest.h>

#include "unit/ordering/voter.hpp"

namespace keelhold {
namespace {

struct Summarising : testing::Test, Voter {
  static constexpr Seat lane = 0;

  bool is_listed(const SharedBatch& batch, const std::optional<Identity>& from = std::nullopt) {
    deliver(from.value_or(member(batch->lane)), batch);
    settle(4 * beat);
    return has_listed(batch);
  }

  GatewayRequest honest() { return keys.request(0, {ReadNextId{}}); }
  GatewayRequest forged() {
    GatewayRequest request = honest();
    request.signature[0] ^= 1;
    return request;
  }
  static SharedBatch first_in(Seat owner, const std::vector<Request>& requests) {
    return make_batch({epoch, owner, 1}, requests);
  }

  // As gateway 0 would tag it for this replica, were the replica in `seat`.
  GatewayRequest tagged(GatewayRequest request, Seat seat = own_seat) const {
    const auto key = derive_tag_key(cluster, keys.gateway_key(0), identity.key.public_key());
    request.tags.resize(seats);
    request.tags[seat] = tag_of(key.value(), digest_of(request.order));
    return request;
  }
  void derive_tag_keys() {
    tag_keys.sweep(2, [&](GatewayId gateway) { return keys.gateway_key(gateway).public_key(); });
    settle();
  }
};

TEST_F(Summarising, ListsABatchOnlyFromItsLanesOwner) {
  const SharedBatch batch = batch_after(epoch, lane, {});
  for (const Identity& sender : {member(2), successor(lane), predecessor(lane)})
    EXPECT_FALSE(is_listed(batch, sender));
  EXPECT_TRUE(is_listed(batch));
}

TEST_F(Summarising, ListsABatchOnlyOnceItIsSynced) {
  const SharedBatch batch = batch_after(epoch, lane, {});
  outlet.hold_syncs();
  EXPECT_FALSE(is_listed(batch));
  outlet.sync();
  EXPECT_TRUE(is_listed(batch));
}

TEST_F(Summarising, SendsItsOwnBatchOnlyOnceItIsSynced) {
  deliver(member(2), sign(member(2), summary()));
  outlet.hold_syncs();
  ordering->lanes().add_own({honest()});
  settle(10 * beat);
  EXPECT_TRUE(outlet.sent<SharedBatch>().empty());
  outlet.sync();
  settle();
  EXPECT_FALSE(outlet.sent<SharedBatch>().empty());
}

TEST_F(Summarising, ListsOnlyAnUnbrokenChain) {
  const SharedBatch batch = batch_after(epoch, lane, {});
  ASSERT_TRUE(is_listed(batch));
  EXPECT_FALSE(is_listed(batch_after(epoch, lane, {2, batch->digest()})));
  EXPECT_FALSE(is_listed(batch_after(epoch, 2, {0, batch->digest()})));
}

TEST_F(Summarising, GoesOnFromTheBatchThatWasExecutedAndFromNoRivalOfIt) {
  const SharedBatch held = batch_after(epoch, lane, {});
  const SharedBatch executed = batch_after(epoch, lane, {});
  const SharedBatch executed_elsewhere = batch_after(epoch, 2, {});
  ASSERT_TRUE(is_listed(held));
  std::vector<Tip> tips(seats);
  tips[lane] = tip_of(executed);
  tips[2] = tip_of(executed_elsewhere);
  ordering->on_executed(first, tips);
  EXPECT_FALSE(is_listed(batch_after(epoch, lane, tip_of(held))));
  EXPECT_FALSE(is_listed(batch_after(epoch, 2, {})));
  const SharedBatch next = batch_after(epoch, 2, tips[2]);
  ASSERT_TRUE(is_listed(next));
  EXPECT_TRUE(lists(outlet.sent<SharedSummary>().back()->summary.lanes[2], tip_of(next)));
}

TEST_F(Summarising, SurvivesEveryIndexThatIsOutOfRange) {
  ordering->lanes().add_own({honest()});
  deliver(member(0), first_in(seats, {honest()}));
  EXPECT_TRUE(ordering->lanes().on_fetch({epoch, seats, 0, {1}}).empty());
  ordering->lanes().on_decided({epoch, first});
  ordering->restore(first_in(seats, {honest()}));
  deliver(member(2), sign(member(2), Summary{epoch}));
  Summary complaint = summary();
  complaint.lanes[own_seat].forgery = Forgery{1, 1};
  deliver(member(3), sign(member(3), complaint));
  SignedBallot shown{ballot_of(lock()), {member(0).lease}};
  shown.endorsement.lease.terms.seat = seats;
  deliver(member(4), shown);
  EXPECT_TRUE(is_listed(batch_after(epoch, lane, {})));
}

TEST_F(Summarising, NeverListsTwoBatchesUnderOneNumberEvenAcrossRestarts) {
  const SharedBatch batch = batch_after(epoch, lane, {});
  ASSERT_TRUE(is_listed(batch));
  EXPECT_FALSE(is_listed(batch_after(epoch, lane, {})));
  for (const Log log : {Log::rewritten, Log::appended}) {
    restart(log);
    EXPECT_FALSE(is_listed(batch_after(epoch, lane, {})));
    EXPECT_TRUE(has_listed(batch));
  }
}

TEST_F(Summarising, ListsNoBatchThatIsOverALimit) {
  const Request large = keys.request(0, std::vector<Operation>(limits::operations_per_request, Transfer{}));
  const Request many = keys.request(0, std::vector<Operation>(limits::operations_per_request, ReadNextId{}));
  const std::size_t most = limits::batch_operations / limits::operations_per_request;
  std::vector<Request> long_batch(most, large);
  long_batch.resize(most + 200, honest());
  ASSERT_GT(first_in(0, long_batch)->bytes(), limits::batch_bytes);
  EXPECT_FALSE(is_listed(first_in(0, long_batch)));
  EXPECT_FALSE(is_listed(first_in(2, std::vector(most + 1, many))));
  EXPECT_TRUE(is_listed(first_in(3, std::vector(most, many))));
}

TEST_F(Summarising, ListsNothingAtOrAfterAForgeryWhereverItHides) {
  constexpr std::size_t size = 20;
  Seat owner = own_seat;
  for (const std::size_t place : {0, 7, 8, 19}) {
    std::vector<Request> requests(size, honest());
    requests[place] = forged();
    const SharedBatch batch = first_in(++owner, requests);
    EXPECT_FALSE(is_listed(batch)) << place;
    EXPECT_FALSE(is_listed(batch_after(epoch, owner, tip_of(batch)))) << place;
  }
  EXPECT_TRUE(is_listed(first_in(lane, std::vector<Request>(size, honest()))));
}

TEST_F(Summarising, ListsNoForgedOrderOfAnOperatorOrAWarden) {
  OperatorRequest funding = keys.request(OperatorOrder{1, FundAccount{0, 5}});
  funding.signatures.pop_back();
  HandoverRequest handover = keys.request(HandoverOrder{4, {2}, {3}});
  handover.signature[0] ^= 1;
  EXPECT_FALSE(is_listed(first_in(2, {funding})));
  EXPECT_FALSE(is_listed(first_in(3, {handover})));
}

TEST_F(Summarising, ListsNoBatchWhileItsSignaturesAreBeingChecked) {
  runtime.stall_compute(1s);
  const SharedBatch batch = batch_after(epoch, lane, {});
  EXPECT_FALSE(is_listed(batch));
  settle(1s);
  EXPECT_TRUE(has_listed(batch));
}

TEST_F(Summarising, ChecksARestoredBatchAgain) {
  const SharedBatch batch = first_in(lane, {forged()});
  ASSERT_FALSE(is_listed(batch));
  restart(Log::appended);
  EXPECT_FALSE(is_listed(batch));
}

TEST_F(Summarising, TakesTheWordOfFPlusOneSeatsForABatch) {
  // Summaries that are under an ended lease, of a rival, or shown by another seat add nothing.
  const auto is_listed_on_the_word_of = [&](Seat owner, std::size_t witnesses) {
    const SharedBatch batch = first_in(owner, {forged()});
    Summary listing = summary({batch});
    listing.serial = owner + 1;
    deliver(expiring(6), sign(expiring(6), listing));
    settle(short_lease);
    Summary rival = summary({first_in(owner, {forged()})});
    rival.serial = listing.serial;
    deliver(member(5), sign(member(5), rival));
    deliver(member(4), sign(member(2), listing));
    for (const Seat seat : std::span(others).first(witnesses))
      deliver(member(seat), sign(member(seat), listing));
    return is_listed(batch);
  };
  EXPECT_FALSE(is_listed_on_the_word_of(0, f));
  EXPECT_TRUE(is_listed_on_the_word_of(2, f + 1));
}

TEST_F(Summarising, ListsAWithdrawnBatchAsZerosSoThatNoBlockEndsWithIt) {
  const SharedBatch batch = first_in(lane, {forged()});
  ASSERT_FALSE(is_listed(batch));
  EXPECT_TRUE(is_listed(make_batch({epoch, lane, 2, batch->digest(), 1}, {})));
  EXPECT_FALSE(has_listed(batch));

  Summaries summaries;
  for (const Seat seat : others) {
    Summary zeros = summary();
    zeros.lanes[lane].digests.emplace_back();
    summaries.push_back(sign(member(seat), zeros));
  }
  EXPECT_EQ(certified_tips(cluster, summaries)[lane], Tip{});
}

TEST_F(Summarising, AWithdrawalCoversNoMoreThanItSays) {
  const SharedBatch batch = first_in(lane, {forged()});
  const SharedBatch next = batch_after(epoch, lane, tip_of(batch));
  for (const SharedBatch& sent : {batch, next}) deliver(member(lane), sent);
  EXPECT_FALSE(is_listed(make_batch({epoch, lane, 3, next->digest(), 1}, {})));
}

TEST_F(Summarising, ATagStandsInForASignatureOnlyForItsOwnOrderSeatAndKey) {
  derive_tag_keys();
  GatewayRequest changed = tagged(forged());
  ++changed.order.floor;
  GatewayRequest in_anothers_name = honest();
  in_anothers_name.order.key = keys.gateway_key(1).public_key();
  GatewayRequest half_right = tagged(forged());
  half_right.tags[own_seat].back() ^= 1;
  GatewayRequest empty = forged();
  empty.order.operations.clear();
  const auto authenticates = [&](const GatewayRequest& request) {
    return tag_keys.authenticates(request, digest_of(request.order));
  };
  for (const GatewayRequest& bad :
       {forged(), changed, tagged(in_anothers_name), half_right, tagged(empty), tagged(forged(), 0)}) {
    EXPECT_FALSE(authenticates(bad));
  }
  EXPECT_FALSE(is_listed(first_in(2, {tagged(forged()), forged()})));
  EXPECT_FALSE(is_listed(first_in(3, {forged(), tagged(forged())})));
  EXPECT_TRUE(is_listed(first_in(lane, {tagged(forged())})));
}

TEST_F(Summarising, AClosedEpochTakesNoMoreBatches) {
  ordering->close();
  EXPECT_FALSE(is_listed(batch_after(epoch, lane, {})));
}

TEST_F(Summarising, CertifiesOnlyWhatAQuorumListsAndAgreesOnAnHonestTime) {
  const SharedBatch batch = batch_after(epoch, lane, {});
  const SharedBatch rival = batch_after(epoch, lane, {});
  for (const Seat listing : {Seat{quorum - 1}, quorum}) {
    Summaries summaries;
    for (Seat seat = 0; seat < seats; ++seat) {
      Summary one = summary({seat < listing ? batch : rival});
      one.time += seat * 1s;
      summaries.push_back(sign(member(seat), one));
    }
    EXPECT_EQ(certified_tips(cluster, summaries)[lane], listing == quorum ? tip_of(batch) : Tip{});
    EXPECT_EQ(agreed_time(cluster, summaries), fakes::start_of_time + (seats - 1 - f) * 1s);
  }
}

}  // namespace
}  // namespace keelhold
