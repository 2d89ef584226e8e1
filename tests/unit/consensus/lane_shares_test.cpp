#include "consensus/lane_shares.hpp"

#include <gtest/gtest.h>

#include <numeric>
#include <set>

#include "fakes/test_cluster.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

// Offers each lane's requests for a simulated second, and returns how many it was let carry.
std::vector<u64> carried(const std::vector<u64>& offered, std::size_t transfers_in_each = 1) {
  const fakes::TestCluster keys({.seats = static_cast<Seat>(offered.size())});
  LaneShares shares(keys.cluster());
  const Request request = fakes::unsigned_request(transfers_in_each);
  std::vector<u64> done(offered.size());
  for (u64 step = 1; step <= 1000; ++step) {
    shares.advance_to(Time(1h) + step * 1ms);
    for (Seat lane = 0; lane < offered.size(); ++lane) {
      const u64 count = std::min<u64>(1000, offered[lane] * step / 1000 - done[lane]);
      if (!shares.has_room(lane)) continue;
      shares.charge(Batch({.lane = {lane}}, std::vector(count, request)));
      done[lane] += count;
    }
  }
  return done;
}

// The same for three seconds, of which the last is returned. `paid_percent` of the requests pay, 20 ms later.
std::vector<u64> carried_when_paid(const std::vector<u64>& offered, u64 paid_percent,
                                   u32 transfers_in_each = 1) {
  const fakes::TestCluster keys({.seats = static_cast<Seat>(offered.size())});
  LaneShares shares(keys.cluster());
  const Request request = fakes::unsigned_request(transfers_in_each);
  std::vector<std::vector<u64>> done(1, std::vector<u64>(offered.size()));
  for (u64 step = 1; step <= 3000; ++step) {
    shares.advance_to(Time(1h) + step * 1ms);
    done.push_back(done.back());
    for (Seat lane = 0; lane < keys.cluster().seats(); ++lane) {
      const auto paid_by = [&](u64 at) { return at < 20 ? 0 : done[at - 20][lane] * paid_percent / 100; };
      const auto paid = static_cast<u32>(paid_by(step) - paid_by(step - 1));
      shares.on_paid(lane, {paid, paid * transfers_in_each});
      if (!shares.has_room(lane)) continue;
      const u64 count = offered[lane] * step / 1000 - offered[lane] * (step - 1) / 1000;
      shares.charge(Batch({.lane = {lane}}, std::vector(count, request)));
      done.back()[lane] += count;
    }
  }
  std::ranges::transform(done[3000], done[2000], done[0].begin(), std::minus());
  return done[0];
}

// Seats 1 to 3 each carry 10,000 payments a second. Seat 0 logs `batch` whenever it has room, at most once
// in a millisecond, and `paid` comes of it 20 ms later. Returns seat 0's operations a second.
u64 carried_beside_payments(const Batch& batch, PaidWork paid = {}) {
  const fakes::TestCluster keys;
  LaneShares shares(keys.cluster());
  const std::vector<Request> payments(10, fakes::unsigned_request(1));
  std::set<u64> logged_at;
  for (u64 step = 1; step <= 5500; ++step) {
    shares.advance_to(Time(1h) + step * 1ms);
    for (Seat lane = 1; lane < 4; ++lane) {
      shares.charge(Batch({.lane = {lane}}, payments));
      if (step > 20) shares.on_paid(lane, {10, 10});
    }
    if (step <= 500) continue;
    if (logged_at.contains(step - 20)) shares.on_paid(0, paid);
    if (!shares.has_room(0)) continue;
    shares.charge(batch);
    logged_at.insert(step);
  }
  return logged_at.size() * batch.operations() / 5;
}

Batch batch_of(std::size_t requests, const Request& request = fakes::unsigned_request(1)) {
  return {{.lane = {0}}, std::vector(requests, request)};
}

std::size_t requests_in_full_batch() {
  return limits::batch_bytes / encoded_size(Request(fakes::unsigned_request(1))) - 1;
}

TEST(LaneShares, OthersPaymentsBuyALaneNoReplays) {
  EXPECT_LT(carried_beside_payments(batch_of(50)), 14'000U);
}

TEST(LaneShares, FullBatchesThatPayNothingGetLittle) {
  EXPECT_LT(carried_beside_payments(batch_of(requests_in_full_batch())), 3 * requests_in_full_batch());
  EXPECT_LT(carried_beside_payments(batch_of(5, fakes::unsigned_request(0, 1000))), 20'000U);
}

// That is what one member may always have under way at an honest door, however late the others are.
TEST(LaneShares, AThiefAtAnIdleDoorCostsItsSeatNoneOfTheAllowance) {
  EXPECT_GT(carried_beside_payments(batch_of(140)), 10'000U);
}

TEST(LaneShares, TheFirstPaymentsOfAnIdleSeatEndItsPause) {
  const auto requests = static_cast<u32>(requests_in_full_batch());
  EXPECT_GT(carried_beside_payments(batch_of(requests), {requests, requests}), 100'000U);
  EXPECT_GT(carried_beside_payments(batch_of(3, fakes::unsigned_request(1000)), {3, 3000}), 400'000U);
}

TEST(LaneShares, PaymentsAreNotHeldBackHoweverUnevenlyTheyCome) {
  for (const std::vector<u64>& offered : {std::vector<u64>{70'000, 70'000, 70'000, 70'000},
                                          {130'000, 5000, 5000, 0},
                                          {90'000, 60'000, 50'000, 40'000, 40'000, 0, 0}}) {
    EXPECT_EQ(carried_when_paid(offered, 85), offered);
  }
}

TEST(LaneShares, NorIsAPayoutThroughOneSeat) {
  const std::vector<u64> offered{500, 0, 0, 0};
  EXPECT_EQ(carried_when_paid(offered, 100, 1000), offered);
}

TEST(LaneShares, AFewPaymentsBuyNoFlood) {
  for (const u64 done : carried_when_paid({300'000, 300'000, 0, 0}, 20)) EXPECT_LT(done, 55'000U);
}

TEST(LaneShares, PaymentsTooStayBelowWhatALaggardFetchesAndExecutes) {
  constexpr u64 ceiling = limits::ordered_bytes_per_microsecond * 1'000'000 / limits::least_request_bytes;
  const std::vector<u64> done = carried_when_paid(std::vector<u64>(7, 200'000), 100);
  EXPECT_LT(std::reduce(done.begin(), done.end()), ceiling * 11 / 10);
  EXPECT_LT(carried_when_paid({300'000, 0, 0, 0}, 100)[0], ceiling * 6 / 10);
}

// Right up to the ceiling, and however unevenly the rule for shares allows.
TEST(LaneShares, LanesThatAreBusyTogetherAreNotHeldBack) {
  for (const std::vector<u64>& offered : {std::vector<u64>{50'000, 36'667, 0, 33'333},
                                          {50'000, 50'000, 50'000, 50'000},
                                          {50'000, 27'000, 0, 0},
                                          {50'000, 50'000, 27'000, 0, 0, 0, 0}}) {
    EXPECT_EQ(carried(offered), offered);
  }
}

TEST(LaneShares, NorAreTheirBatchesOfTransfers) {
  const std::vector<u64> offered{4000, 4000, 0, 4000};
  EXPECT_EQ(carried(offered, 100), offered);
}

// As when the doors of all other seats are hostile or down.
TEST(LaneShares, OneSeatAloneHasRoomForThePeak) {
  const std::vector<u64> offered{30'000, 0, 0, 0};
  EXPECT_EQ(carried(offered), offered);
}

TEST(LaneShares, SoItHasBesideASeatThatFloods) {
  const std::vector<u64> done = carried({100'000, 30'000, 0, 0, 0, 0, 0});
  EXPECT_EQ(done[1], 30'000U);
}

TEST(LaneShares, ItHasIfThreeTransfersShareARequest) {
  const std::vector<u64> offered{10'000, 0, 0, 0};
  EXPECT_EQ(carried(offered, 3), offered);
}

TEST(LaneShares, LanesThatFloodTogetherMeetTheCeiling) {
  for (const u64 done : carried({300'000, 220'000, 1'000'000, 200'000})) {
    EXPECT_GT(done, 50'000U);
    EXPECT_LE(done, 60'000U) << "the ceiling, a burst, and part of a batch for each fading time";
  }
}

TEST(LaneShares, AllSeatsTogetherStayBelowWhatALaggardFetches) {
  const fakes::TestCluster keys({.seats = 7});
  LaneShares shares(keys.cluster());
  const Request full = fakes::unsigned_request(1000);
  std::size_t bytes = 0;
  std::vector<Batch> floods;
  for (Seat seat = 0; seat < 7; ++seat)
    floods.emplace_back(BatchHeader{.lane = {seat}}, std::vector(4, full));
  for (u64 step = 1; step <= 10'000; ++step) {
    shares.advance_to(Time(1h) + step * 1ms);
    for (const Batch& batch : floods) {
      for (; shares.has_room(batch.lane.seat); bytes += batch.bytes()) shares.charge(batch);
    }
  }
  EXPECT_LT(bytes / 10'000'000, limits::fetched_bytes_per_microsecond * 6 / 10);
}

TEST(LaneShares, NorDoTheyOutrunItsExecutionOrCrowdOutAQuietSeat) {
  std::vector<u64> offered(7, 50'000);
  offered.back() = 10'000;
  const std::vector<u64> done = carried(offered);
  EXPECT_LT(std::reduce(done.begin(), done.end()), 240'000U);
  EXPECT_EQ(done.back(), offered.back());
}

TEST(LaneShares, FLanesGetLittleMoreThanTheBusiestOfTheRest) {
  const std::vector<u64> done = carried({1'000'000, 1'000'000, 8000, 7000, 7000, 5000, 0});
  EXPECT_LT(done[0], 30'000U);
  EXPECT_LT(done[1], 30'000U);
  EXPECT_GT(done[0], 15'000U);
  EXPECT_EQ(done[2], 8000U);
}

TEST(LaneShares, OthersSingleTransfersBuyALaneNoFloodOfOperations) {
  const fakes::TestCluster keys;
  LaneShares shares(keys.cluster());
  const Request single = fakes::unsigned_request(1);
  const Request heavy = fakes::unsigned_request(0, 1000);
  u64 operations = 0;
  for (u64 step = 1; step <= 1000; ++step) {
    shares.advance_to(Time(1h) + step * 1ms);
    for (Seat lane = 1; lane < 4; ++lane) shares.charge(Batch({.lane = {lane}}, std::vector(10, single)));
    for (; shares.has_room(0); operations += 1000) shares.charge(Batch({.lane = {0}}, {heavy}));
  }
  EXPECT_GT(operations, 100'000U);
  EXPECT_LT(operations, 150'000U);
}

// A batch is logged before it is authenticated, so one request may be padded to fill it.
TEST(LaneShares, PaddingGetsNoMoreOfTheLogThanTransfers) {
  const fakes::TestCluster keys;
  LaneShares shares(keys.cluster());
  const Batch padded({.lane = {0}}, {GatewayRequest{.tags = std::vector<Tag>(16'000)}});
  std::size_t bytes = 0;
  for (u64 step = 1; step <= 500; ++step) {
    shares.advance_to(Time(1h) + step * 1ms);
    for (; shares.has_room(0); bytes += padded.bytes()) shares.charge(padded);
  }
  EXPECT_LT(bytes, 16 * mib);
}

}  // namespace
}  // namespace keelhold
