// What `recover` keeps when the survivors are honest and intact.

#include "scenario/salvages.hpp"

namespace keelhold::sim {
namespace {

class SalvagesAtAnyMoment : public Salvages, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Moments, SalvagesAtAnyMoment, testing::Range(0, 24));

// The handover comes after the drain of 3 s.
TEST_P(SalvagesAtAnyMoment, AnyTwoSeatsHaveAllThatWasExecutedAnywhere) {
  begin();
  rebuild(0);
  stage().run_for(2900ms);
  pay_for(GetParam() * 20ms + 40ms);
  stage().run_for(GetParam() * 170us);
  cut_all_power();
  for (Seat one = 0; one < 4; ++one) {
    for (Seat other = 0; other < one; ++other) {
      SCOPED_TRACE(fmt::format("{} and {}", one, other));
      const std::vector<SurvivingDisk> disks = disks_of({one, other});
      const auto unaided = salvage_from(disks);
      if (unaided) {
        EXPECT_TRUE(keeps_everything(unaided));
        continue;
      }
      // W20: a last lock that only one of them holds looks just like a forged one. Nothing else may be
      // refused.
      EXPECT_THAT(unaided.error().message, HasSubstr("rest on locks that too few seats hold"));
      const Remains remains = read_remains(stage().cluster(), disks).value();
      ASSERT_FALSE(remains.locks.empty());
      std::set<Seat> holders;
      for (const auto& [height, held] : remains.locks) {
        if (height == remains.locks.rbegin()->first) holders.insert(held.author.seat);
      }
      EXPECT_EQ(holders.size(), 1U);
      EXPECT_TRUE(keeps_everything(salvage_from(disks, {}, {{one, other}})));
    }
  }
}

TEST_F(Salvages, ABlockThatTheSurvivorsOnlyLockedIsKept) {
  begin();
  pay_for(100ms);
  stage().run_for(100ms);
  drop([](Seat, Seat to, const PeerMessage& message) {
    return to >= 2 && (is<Commit>(message) || is<Attestation>(message) || is<Blocks>(message));
  });
  const GatewayRequest request = order(1, 7);
  ASSERT_EQ(settle_at_seat_0(request), "ok");
  ASSERT_LT(std::max(report(2).journal_size, report(3).journal_size), last_header().journal_size);
  cut_all_power();
  auto salvaged = salvage_from(disks_of({2, 3}));
  ASSERT_TRUE(keeps_everything(salvaged));
  EXPECT_LT(salvaged->descent.proved_size, salvaged->descent.journal_size);
  expect_paid_once(*salvaged, request, 1007);
}

TEST_F(Salvages, GatewaysKeepTheKeysThatTheOperatorsGaveThem) {
  begin();
  const PublicKey key = test_key("later").public_key();
  for (const NumberedCommand& given :
       {numbered_command(1, AdmitGateway{2, 1, key}), numbered_command(2, RevokeGateway{1})}) {
    ASSERT_EQ(settle_at_seat_0(stage().keys.request(given), TestCluster::operator_key(0)), "ok");
  }
  cut_all_power();
  const auto salvaged = salvage_from(disks_of({0, 3}));
  ASSERT_TRUE(keeps_everything(salvaged));
  EXPECT_EQ(salvaged->ledger.gateway(2).value().key, key);
  EXPECT_FALSE(salvaged->ledger.gateway(1));
}

TEST_F(Salvages, IdsLeapEvenIfNothingThatSurvivedHasATime) {
  prepare(calm_plan({.opening = {.accounts = 4, .gateways = 2, .institutions = 2, .balance = 1000}}, 16min));
  drop([](Seat, Seat, const PeerMessage& message) { return is<Proposal>(message); });
  stage().run_for(1s);
  cut_all_power();
  const auto salvaged = salvage_from(disks_of({0, 3}));
  ASSERT_TRUE(salvaged) << salvaged.error().message;
  ASSERT_TRUE(kept_entries().empty());
  const std::vector<ByteView> leaps = split_entries(entries);
  ASSERT_EQ(leaps.size(), 1 + stage().cluster().genesis().opening.gateways);
  EXPECT_EQ(decode_entry(leaps.front()).value().amount, 1'000'000'000'000'000U);
  for (const ByteView entry : std::span(leaps).subspan(1))
    EXPECT_EQ(decode_entry(entry).value().amount, 999'999'999'999'999U);
}

TEST_F(Salvages, TakeALedgerWithFutureDatesAndWithItsTimeSetBack) {
  begin();
  const Time future = stage().now() + 1000h;
  u64 serial = 0;
  for (const Time time : {future, stage().now(), future}) {
    const Request request = stage().keys.request(numbered_command(++serial, SetTime{time}));
    ASSERT_EQ(settle_at_seat_0(request, TestCluster::operator_key(0)), "ok");
    pay_for(100ms);
  }
  cut_all_power();
  const auto salvaged = salvage_from(disks_of({0, 1, 2}));
  ASSERT_TRUE(keeps_everything(salvaged));
  EXPECT_EQ(salvaged->descent.time, future);
  EXPECT_EQ(salvaged->ledger.era(), 3U);
}

}  // namespace
}  // namespace keelhold::sim
