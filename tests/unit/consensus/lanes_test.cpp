// A summary that lists a batch promises that it is held here, and authentic.

#include <gtest/gtest.h>

#include "unit/consensus/voter.hpp"

namespace keelhold {
namespace {

struct Summarising : testing::Test, Voter {
  static constexpr Seat lane = 0;

  bool is_listed(const SharedBatch& batch, const std::optional<Identity>& from = std::nullopt) {
    deliver(from.value_or(member(batch->lane.seat)), batch);
    settle(4 * beat);
    return has_listed(batch);
  }

  GatewayRequest honest() { return keys.read_request(0, {ReadMember{}}); }
  GatewayRequest forged() {
    GatewayRequest request = honest();
    request.signature[0] ^= 1;
    return request;
  }
  SharedBatch first_in(Seat owner, const std::vector<Request>& requests) const {
    return make_batch(header_after(epoch, opening(owner)), requests);
  }

  Identity door(Seat seat, u8 slot) const {
    Identity process_of_door = keys.identity(seat, Role::door);
    process_of_door.lease.terms.slot = slot;
    return process_of_door;
  }
  static Tip opening_of(const Identity& writer, u32 attempt = 1) {
    const LeaseTerms& lease = writer.lease.terms;
    return {{lease.seat, lease.slot}, {lease.number, attempt}};
  }

  // As gateway 0 would tag it for this replica, were the replica in `seat`.
  GatewayRequest tagged(GatewayRequest request, Seat seat = own_seat) const {
    const auto key = derive_tag_key(cluster, keys.gateway_key(0), identity.key.public_key());
    request.tags.resize(seats);
    request.tags[seat] = tag_of(key.value(), digest_of(request.command));
    return request;
  }
  void derive_tag_keys() {
    tag_keys.sweep(2, [&](GatewayId gateway) { return keys.gateway_key(gateway).public_key(); });
    settle();
  }
};

TEST_F(Summarising, ListsABatchOnlyFromItsLanesOwner) {
  const SharedBatch batch = batch_after(epoch, opening(lane));
  for (const Identity& sender : {member(2), successor(lane), predecessor(lane), vault(lane), door(lane, 1)})
    EXPECT_FALSE(is_listed(batch, sender));
  EXPECT_TRUE(is_listed(batch));
}

TEST_F(Summarising, ListsADoorsBatchOnlyInItsOwnLaneAndARunOfItsOwnLease) {
  const Identity writer = door(lane, 1);
  const SharedBatch batch = batch_after(epoch, opening_of(writer));
  for (const Identity& sender : {member(lane), door(lane, 2), door(2, 1)})
    EXPECT_FALSE(is_listed(batch, sender));
  Tip of_later_process = opening_of(writer);
  ++of_later_process.run.lease;
  EXPECT_FALSE(is_listed(batch_after(epoch, of_later_process), writer));
  EXPECT_TRUE(is_listed(batch, writer));
}

TEST_F(Summarising, ChecksItsOwnSeatsLanesLikeAnyOther) {
  for (const Identity& writer : {member(own_seat), door(own_seat, 1)})
    EXPECT_FALSE(is_listed(make_batch(header_after(epoch, opening_of(writer)), {forged()}), writer));
}

TEST_F(Summarising, HoldsNoMoreForASeatThatRunsMoreDoorsAndStillServesEachLane) {
  for (u8 slot = 1; slot < limits::lanes_per_seat; ++slot) {
    Tip end = opening_of(door(lane, slot));
    for (std::size_t count = 0; count < limits::lane_batches; ++count) {
      const SharedBatch batch = batch_after(epoch, end);
      ordering->on_message(door(lane, slot).lease, batch);
      end = batch->tip();
    }
  }
  settle(4 * beat);
  const auto is_batch = [](const OrderingRecord& one) { return std::holds_alternative<SharedBatch>(one); };
  EXPECT_EQ(std::ranges::count_if(outlet.records, is_batch), limits::seat_batches);

  const SharedBatch batch = batch_after(epoch, opening(lane));
  ASSERT_FALSE(is_listed(batch));
  ASSERT_EQ(outlet.sent<SharedSummary>().back()->summary.lanes.at(0).end(), opening(lane));
  ordering->on_executed(first, {opening(lane)});
  EXPECT_TRUE(is_listed(batch));
  EXPECT_TRUE(is_well_formed(cluster, outlet.sent<SharedSummary>().back()->summary));
}

// Or each stall would bring every door's batches again, twenty times a second.
TEST_F(Summarising, AsksAgainOnlyForBatchesThatItHasRoomFor) {
  const auto write = [&](u8 slot) {
    Tip end = opening_of(door(lane, slot));
    while (end.number < limits::lane_batches) {
      const SharedBatch batch = batch_after(epoch, end);
      ordering->on_message(door(lane, slot).lease, batch);
      end = batch->tip();
    }
    return end;
  };
  const Tip held = write(1);
  write(2);
  const Tip dropped = write(3);
  const auto missing = [&] {
    const LaneReport report = ordering->lanes().on_query({epoch, dropped.lane, dropped.id()});
    return report.sent.number - report.received;
  };
  EXPECT_EQ(missing(), 1U);
  ordering->on_executed(first, {held});
  EXPECT_EQ(missing(), limits::lane_batches);
}

TEST_F(Summarising, AsksAgainForNoBatchThatIsTooFarAheadToKeep) {
  Tip end = opening_of(door(lane, 1));
  end.number = 10 * limits::seat_batches;
  const SharedBatch batch = batch_after(epoch, end);
  ordering->on_message(door(lane, 1).lease, batch);
  EXPECT_EQ(ordering->lanes().on_query({epoch, end.lane, batch->id()}).sent.number, limits::seat_batches);
}

TEST_F(Summarising, ASteadyLaneStaysSoInTheNextEpochUntilItFallsQuiet) {
  for (Tip end = opening(lane); end.number < limits::seat_batches; settle(1500us)) {
    const SharedBatch batch = batch_after(epoch, end);
    ordering->on_message(member(lane).lease, batch);
    end = batch->tip();
  }
  Ordering next(process, outlet.queue, {epoch + 1, start, terms.roster}, start, {});
  next.go_on_from(*ordering);
  EXPECT_TRUE(next.lanes().has_steady_lane());
  settle(beat);
  EXPECT_FALSE(next.lanes().has_steady_lane());
}

TEST_F(Summarising, ASeatThatHasUsedUpItsShareGetsNoFreshOneInTheNextEpoch) {
  const std::vector<Request> heavy(5, fakes::unsigned_request(0, 1000));
  Tip end = opening(lane);
  for (int count = 0; count < 16; ++count) {
    const SharedBatch batch = make_batch(header_after(epoch, end), heavy);
    ordering->on_message(member(lane).lease, batch);
    end = batch->tip();
  }
  const auto logged_by = [](Ordering& one) {
    one.lanes().poll();
    return std::ranges::count_if(one.lanes().all().at({lane}).chain(), &Lane::Held::logged);
  };
  ASSERT_GT(logged_by(*ordering), 1);
  ASSERT_LT(logged_by(*ordering), 16);
  Ordering next(process, outlet.queue, {epoch + 1, start, terms.roster}, start, {});
  next.go_on_from(*ordering);
  next.on_message(member(lane).lease, make_batch(header_after(epoch + 1, opening(lane)), heavy));
  EXPECT_EQ(logged_by(next), 0);
}

TEST_F(Summarising, ListsOnlyAnUnbrokenChain) {
  const SharedBatch batch = batch_after(epoch, opening(lane));
  ASSERT_TRUE(is_listed(batch));
  EXPECT_FALSE(is_listed(batch_after(epoch, {batch->lane, batch->run, 2, batch->digest()})));
  EXPECT_FALSE(is_listed(batch_after(epoch, {{2}, batch->run, 0, batch->digest()})));
}

TEST_F(Summarising, GoesOnFromTheBatchThatWasExecutedAndFromNoRivalOfIt) {
  const SharedBatch held = batch_after(epoch, opening(lane));
  const SharedBatch executed = batch_after(epoch, opening(lane));
  const SharedBatch executed_elsewhere = batch_after(epoch, opening(2));
  ASSERT_TRUE(is_listed(held));
  const Tips tips{executed->tip(), executed_elsewhere->tip()};
  ordering->on_executed(first, tips);
  EXPECT_FALSE(is_listed(batch_after(epoch, held->tip())));
  EXPECT_FALSE(is_listed(batch_after(epoch, opening(2))));
  const SharedBatch next = batch_after(epoch, executed_elsewhere->tip());
  ASSERT_TRUE(is_listed(next));
  EXPECT_TRUE(lists(outlet.sent<SharedSummary>().back()->summary, next->tip()));
}

TEST_F(Summarising, SurvivesEveryIndexThatIsOutOfRange) {
  deliver(door(0, limits::lanes_per_seat), batch_after(epoch, opening_of(door(0, limits::lanes_per_seat))));
  deliver(member(0), first_in(seats, {honest()}));
  const Tip nowhere{{seats}, {1, 1}, 1};
  EXPECT_TRUE(ordering->lanes().on_fetch({epoch, 0, nowhere}).empty());
  EXPECT_EQ(ordering->lanes().on_query({epoch, nowhere.lane}).received, 0U);
  ordering->lanes().on_decided({.epoch = epoch, .height = first, .tips = {nowhere}});
  ordering->restore(first_in(seats, {honest()}));
  EXPECT_EQ(ordering->lanes().find(first_in(seats, {honest()})->tip()), nullptr);
  EXPECT_TRUE(ordering->lanes().all().empty());
  deliver(member(2), sign(member(2), Summary{.epoch = epoch, .lanes = {{nowhere.lane}}}));
  SignedBallot shown{ballot_of(lock()), {member(0).lease}};
  shown.endorsement.lease.terms.seat = seats;
  deliver(member(4), shown);
  EXPECT_TRUE(is_listed(batch_after(epoch, opening(2))));
}

TEST_F(Summarising, NeverListsTwoBatchesUnderOneNumberEvenAcrossRestarts) {
  const SharedBatch batch = batch_after(epoch, opening(lane));
  ASSERT_TRUE(is_listed(batch));
  EXPECT_FALSE(is_listed(batch_after(epoch, opening(lane))));
  for (const Log log : {Log::rewritten, Log::appended}) {
    restart(log);
    EXPECT_FALSE(is_listed(batch_after(epoch, opening(lane))));
    EXPECT_TRUE(has_listed(batch));
  }
}

TEST_F(Summarising, ListsNoBatchThatIsOverALimit) {
  const Request large = keys.request(0, std::vector<CallOperation>(limits::operations_per_request));
  const Request many = keys.read_request(0, std::vector<LedgerRead>(limits::operations_per_request));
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
    EXPECT_FALSE(is_listed(batch_after(epoch, batch->tip()))) << place;
  }
  EXPECT_TRUE(is_listed(first_in(lane, std::vector<Request>(size, honest()))));
}

TEST_F(Summarising, ListsNoForgedOrderOfAnOperatorOrAWarden) {
  NumberedRequest funding = keys.request(numbered_command(1, FundAccount{0, 5}));
  funding.signatures.pop_back();
  HandoverRequest handover = keys.request(HandoverOrder{4, {2}, {3}});
  handover.signature[0] ^= 1;
  EXPECT_FALSE(is_listed(first_in(2, {funding})));
  EXPECT_FALSE(is_listed(first_in(3, {handover})));
}

TEST_F(Summarising, ListsNoBatchWhileItsSignaturesAreBeingChecked) {
  runtime.stall_compute(1s);
  const SharedBatch batch = batch_after(epoch, opening(lane));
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

TEST_F(Summarising, ReportsAForgeryToItsWriterWhoseNextRunLeavesItOut) {
  const SharedBatch batch = first_in(lane, {honest(), forged()});
  ASSERT_FALSE(is_listed(batch));
  ASSERT_EQ(outlet.sent<LaneReport>().size(), 1U);
  EXPECT_EQ(outlet.sent<LaneReport>()[0].forgery.value().index, 1U);
  EXPECT_TRUE(is_listed(batch_after(epoch, opening_of(member(lane), 2))));
  EXPECT_FALSE(has_listed(batch));
}

TEST_F(Summarising, KeepsWhatItListedOfASupersededRunEvenAcrossRestarts) {
  const SharedBatch batch = batch_after(epoch, opening(lane));
  ASSERT_TRUE(is_listed(batch));
  ASSERT_TRUE(is_listed(batch_after(epoch, opening_of(member(lane), 2))));
  for (const Log log : {Log::rewritten, Log::appended}) {
    restart(log);
    EXPECT_EQ(ordering->lanes().find(batch->tip()), batch);
  }
}

// All signatures are false, so each request passes by its own tag or not at all.
TEST_F(Summarising, ChecksTheTagOfEveryRequestOfALongBatch) {
  derive_tag_keys();
  std::vector<Request> requests;
  for (u64 serial = 0; serial < 11; ++serial) {
    GatewayRequest request = forged();
    request.command.admissions += serial;
    requests.emplace_back(tagged(request));
  }
  EXPECT_TRUE(is_listed(first_in(lane, requests)));
  Seat owner = own_seat;
  for (const std::size_t place : {0, 3, 4, 10}) {
    std::vector<Request> spoiled = requests;
    std::get<GatewayRequest>(spoiled[place]).tags[own_seat][0] ^= 1;
    EXPECT_FALSE(is_listed(first_in(++owner, spoiled))) << place;
  }
}

TEST_F(Summarising, ATagStandsInForASignatureOnlyForItsOwnOrderSeatAndKey) {
  derive_tag_keys();
  GatewayRequest changed = tagged(forged());
  ++changed.command.admissions;
  GatewayRequest in_anothers_name = honest();
  in_anothers_name.command.key = keys.gateway_key(1).public_key();
  GatewayRequest half_right = tagged(forged());
  half_right.tags[own_seat].back() ^= 1;
  GatewayRequest empty = forged();
  empty.command.operations = 0;
  const auto authenticates = [&](const GatewayRequest& request) {
    return tag_keys.authenticates(request, digest_of(request.command));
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
  EXPECT_FALSE(is_listed(batch_after(epoch, opening(lane))));
}

TEST_F(Summarising, CertifiesOnlyWhatAQuorumLists) {
  const SharedBatch batch = batch_after(epoch, opening(lane));
  const SharedBatch rival = batch_after(epoch, opening(lane));
  for (const Seat listing : {Seat{quorum - 1}, quorum}) {
    Summaries summaries;
    for (Seat seat = 0; seat < seats; ++seat) {
      Summary one = summary({seat < listing ? batch : rival});
      summaries.push_back(sign(member(seat), one));
    }
    EXPECT_EQ(certified_tips(cluster, summaries), Tips{listing == quorum ? batch->tip() : opening(lane)});
  }
}

}  // namespace
}  // namespace keelhold
