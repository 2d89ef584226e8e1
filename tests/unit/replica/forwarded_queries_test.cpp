// What the doors of other seats can take from a replica by flooding it with history queries.

#include "replica/forwarded_queries.hpp"

#include <gtest/gtest.h>

#include "fakes/fake_process.hpp"
#include "protocol/caller_gone.hpp"

namespace keelhold {
namespace {

// The replica is in seat 0. Each door's link has the number of its seat, plus one.
struct OtherSeatsQueries : testing::Test {
  static constexpr u32 institutions = 8;  // each with the gateway of its own number
  static constexpr Seat own_seat = 0;

  OtherSeatsQueries() {
    runtime.drive([this] {
      for (const auto& [caller, query, payer] : queries.take_admitted(state))
        admitted.push_back(
            {static_cast<Seat>(std::get<FindVerdict>(query).query), *gateway_of(query), payer});
      return queries.poll();
    });
  }

  StateMachine first_state() const {
    Ledger ledger = Ledger::open(cluster, keys.gateway_keys());
    return StateMachine::restore(cluster, StateMachine::first_snapshot(cluster, ledger)).value();
  }

  // The seat's door repeats one signed query, as if from that many connections. No time passes.
  void flood(Seat seat, GatewayId gateway, u64 count) {
    const SigningKey key = keys.gateway_key(gateway);
    FindVerdict find{seat, gateway, gateway, 1, 1};
    find.signature = cluster.sign(key, query_digest(find));
    for (u64 caller = 0; caller < count; ++caller) {
      queries.on_query(seat + 1U, seat != own_seat ? std::optional(seat) : std::nullopt,
                       {caller, key.public_key(), find}, &state);
    }
  }

  void serve() {
    runtime.wake();
    scheduler.run_for(2s);
  }

  struct Admitted {
    Seat seat = 0;  // whose door asked
    GatewayId gateway = 0;
    InstitutionId payer = 0;
  };

  fakes::TestCluster keys{
      {.opening = {.accounts = 16, .gateways = institutions, .institutions = institutions, .balance = 1}}};
  const Cluster& cluster = keys.cluster();
  fakes::Scheduler scheduler;
  fakes::FakeRuntime runtime{scheduler};
  fakes::FakePeerLinks links;
  Executor state{runtime, first_state()};
  Verifier wardens{cluster};
  ForwardedQueries queries{wardens, runtime, links};
  std::vector<Admitted> admitted;
};

TEST_F(OtherSeatsQueries, TogetherGetOneDoorsShareAndDivideItEqually) {
  for (const Seat seat : {1, 2, 3}) flood(seat, 0, 150);
  flood(own_seat, 0, 450);
  serve();
  ASSERT_EQ(admitted.size(), 900U);
  const auto first = std::span(admitted).first(480);
  EXPECT_GE(std::ranges::count(first, own_seat, &Admitted::seat), 220);
  for (const Seat seat : {1, 2, 3}) EXPECT_GE(std::ranges::count(first, seat, &Admitted::seat), 70) << seat;
}

// A query costs a little over 0.1 ms of the quota.
TEST_F(OtherSeatsQueries, OfOneInstitutionWaitForAtMostTwentyMillisecondsOfTheQuota) {
  flood(1, 0, 1000);
  flood(1, 1, 1);
  serve();
  const auto served = std::ranges::count(admitted, 0U, &Admitted::gateway);
  EXPECT_GT(served, 150);
  EXPECT_LE(served, 200);
  EXPECT_EQ(std::ranges::count(admitted, 1U, &Admitted::gateway), 1) << "another institution has room";
  EXPECT_EQ(std::ssize(links.sent<DoorLinkMessage, QueryReply>()), 1000 - served) << "the rest are refused";
}

TEST_F(OtherSeatsQueries, OfOneDoorWaitForAtMostATenthOfASecondOfTheQuota) {
  for (GatewayId gateway = 0; gateway < institutions; ++gateway) flood(1, gateway, 180);
  flood(2, 0, 1);
  serve();
  const auto served = std::ranges::count(admitted, 1, &Admitted::seat);
  EXPECT_GT(served, 900);
  EXPECT_LE(served, 1000);
  EXPECT_EQ(std::ranges::count(admitted, 2, &Admitted::seat), 1) << "another door has room";
}

// Otherwise a hostile door could use up a member's share in every seat, by repeating what it has signed.
TEST_F(OtherSeatsQueries, AreChargedToTheirSeatAndNotToTheMember) {
  for (Seat seat = 0; seat < cluster.seats(); ++seat) {
    for (GatewayId gateway = 0; gateway < institutions; ++gateway) flood(seat, gateway, 1);
  }
  serve();
  ASSERT_EQ(admitted.size(), cluster.seats() * institutions);
  std::map<Seat, std::set<InstitutionId>> payers;
  std::set<InstitutionId> all;
  for (const Admitted& one : admitted) {
    payers[one.seat].insert(one.payer);
    all.insert(one.payer);
  }
  EXPECT_EQ(payers[own_seat].size(), institutions);
  for (const Seat seat : {1, 2, 3}) EXPECT_EQ(payers[seat].size(), 1U) << seat;
  EXPECT_EQ(all.size(), institutions + 3);
}

TEST_F(OtherSeatsQueries, CostNoSecondSignatureCheckWhenTheyAreAskedAgain) {
  flood(1, 0, 1);
  serve();
  flood(1, 0, 1);
  queries.poll();
  EXPECT_EQ(queries.take_admitted(state).size(), 1U) << "it waits for a job";
}

TEST_F(OtherSeatsQueries, AreEndedOnlyByTheirOwnDoor) {
  runtime.drive([this] { return queries.poll(); });
  flood(own_seat, 0, 1);
  serve();
  const CallerId caller = std::get<CallerId>(queries.take_admitted(state).at(0));
  int ends = 0;
  queries.on_callers_gone = [&](CallerId first, CallerId last) { ends += first <= caller && caller <= last ? 1 : 0; };
  queries.on_query(2, Seat{1}, caller_gone(0), &state);
  queries.on_link_down(2);
  EXPECT_EQ(ends, 0);
  queries.on_query(own_seat + 1U, std::nullopt, caller_gone(0), &state);
  queries.on_link_down(own_seat + 1U);
  EXPECT_EQ(ends, 2);
}

TEST_F(OtherSeatsQueries, CanUseAFollowersSignatureOnlyNearItsCursor) {
  runtime.drive([this] { return queries.poll(); });
  const SigningKey key = keys.gateway_key(0);
  const auto after = [](SequenceNumber sequence) { return PageQuery{0, FeedAfter{sequence}, 10, true}; };
  const auto is_admitted = [&](const PageQuery& page, const Signature& signature) {
    queries.on_query(2, Seat{1}, {1, key.public_key(), ReadPage{1, page, signature}}, &state);
    serve();
    return !queries.take_admitted(state).empty();
  };
  const Signature signature = cluster.sign(key, query_digest(ReadPage{1, after(5)}));
  for (int round = 0; round < 2; ++round) {
    EXPECT_FALSE(is_admitted(after(5), {}));
    EXPECT_TRUE(is_admitted(after(ReadPage::signed_span - 1), signature));
    EXPECT_FALSE(is_admitted(after(ReadPage::signed_span), signature));
  }
}

}  // namespace
}  // namespace keelhold
