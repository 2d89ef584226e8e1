#include "warden/clock_check.hpp"

#include <gtest/gtest.h>

#include <set>

#include "fakes/fake_runtime.hpp"
#include "fakes/test_cluster.hpp"
#include "unit/warden/seat_rig.hpp"

namespace keelhold {
namespace {

using fakes::TestCluster;

// Seat 0's, of four.
class ClockChecks : public testing::Test, public WardenLinks {
 protected:
  explicit ClockChecks(Seat seats = 4) : keys({.seats = seats}) {}

  void SetUp() override { check.poll(); }

  void send_to_agent(HostId /*host*/, const ToAgent& /*message*/) override {}
  void send_to_door(const Address& /*door*/, const ToDoor& /*message*/) override {}
  void send_to_warden(Seat /*seat*/, const ClockMessage& message) override {
    if (const auto* query = std::get_if<ClockQuery>(&message)) nonce = query->nonce;
  }

  void answer(Seat seat, Duration ahead = 0s) {
    check.on_message(seat, TestCluster::warden_key(seat).public_key(),
                     ClockReading{nonce, runtime.now() + ahead});
  }

  bool is_confirmed() { return check.confirms(runtime.now()); }

  fakes::Scheduler scheduler;
  fakes::FakeRuntime runtime{scheduler};
  TestCluster keys;
  Verifier verifier{keys.cluster()};
  ClockCheck check{verifier, verifier.wardens(), 0, runtime, *this};
  u64 nonce = 0;
};

TEST_F(ClockChecks, FOthersAreTooFewAndAnyTwoFWillDo) {
  answer(1, 1h);
  answer(2);
  answer(2);
  EXPECT_FALSE(is_confirmed());
  answer(3);
  EXPECT_TRUE(is_confirmed());
}

struct ClockChecksWithSpares : ClockChecks {
  ClockChecksWithSpares() : ClockChecks(6) {}
};

// Two sets of 2f + 1 wardens among six need share none.
TEST_F(ClockChecksWithSpares, TheRestOfAQuorumMustConfirmAndHaveSavedTheNews) {
  answer(1);
  answer(2);
  EXPECT_FALSE(is_confirmed());
  EXPECT_FALSE(check.is_announced(runtime.now()));
  answer(5);
  EXPECT_TRUE(is_confirmed());
  EXPECT_TRUE(check.is_announced(runtime.now()));
}

TEST_F(ClockChecks, TheyMustAgreeWithinTwiceTheSkewEitherWay) {
  for (const Duration ahead : {Duration(4s), Duration(-4s), 4s + 1us, -4s - 1us}) {
    scheduler.run_for(1min);
    check.poll();
    answer(1, ahead);
    answer(2, ahead);
    EXPECT_EQ(is_confirmed(), std::chrono::abs(ahead) <= 4s) << ahead.count();
  }
}

TEST_F(ClockChecks, AReadingMustAnswerAFreshNonce) {
  ++nonce;
  answer(1);
  answer(2);
  EXPECT_FALSE(is_confirmed());
}

TEST_F(ClockChecks, AStepForwardsVoidsTheReadingsAtOnce) {
  answer(1);
  answer(2);
  ASSERT_TRUE(runtime.set_clock(ClockCheck::reading_lifetime));
  EXPECT_FALSE(is_confirmed());
}

TEST_F(ClockChecks, ANewWardenCountsAndTheOneThatItReplacedDoesNot) {
  answer(1);
  answer(2);
  const SignedWardenList wardens = keys.replace_warden(1);
  verifier.learn(wardens);
  EXPECT_FALSE(is_confirmed());

  scheduler.run_for(1s);
  check.poll();
  answer(1);
  EXPECT_FALSE(is_confirmed());
  const ClockReading reading{nonce, runtime.now(), keys.replace_warden(3, wardens.list)};
  check.on_message(3, TestCluster::later_warden_key(3, 1).public_key(), reading);
  EXPECT_TRUE(is_confirmed());
}

TEST_F(ClockChecks, ANewWardenIsHeardThoughAThiefAnswersFirst) {
  answer(1);
  const PublicKey successor = TestCluster::later_warden_key(1, 1).public_key();
  check.on_message(1, successor, ClockReading{nonce, runtime.now(), keys.replace_warden(1)});
  EXPECT_EQ(verifier.warden(1).key, successor);
}

TEST_F(ClockChecks, FalseListsCostFewSignatureChecksAndSilenceNobodyElse) {
  ClockReading forged{nonce, runtime.now(), keys.replace_warden(2)};
  forged.wardens.signatures.back().signature[0] ^= 1U;
  for (int count = 0; count < 1000; ++count)
    check.on_message(1, TestCluster::warden_key(1).public_key(), forged);
  EXPECT_LT(verifier.checks(), 50U);
  answer(2);
  answer(3);
  EXPECT_TRUE(is_confirmed());
  const PublicKey successor = TestCluster::later_warden_key(1, 1).public_key();
  check.on_message(1, successor, ClockReading{nonce, runtime.now(), keys.replace_warden(1)});
  EXPECT_EQ(verifier.warden(1).key, successor);
}

TEST_F(ClockChecks, AFaultyWardenCanNameNewHostsOnlyEveryFewSeconds) {
  std::set<IpAddress> named;
  for (u32 ip = 1; ip <= 1000; ++ip) {
    check.poll();
    ClockReading reading{
        nonce, runtime.now(), verifier.wardens(), /*is_provisional=*/true, {{{ip, 1}, {ip, 2}}}};
    check.on_message(1, TestCluster::warden_key(1).public_key(), reading);
    for (const AddedHost& host : check.added_hosts()) named.insert(host.addresses.peers.ip);
    scheduler.run_for(8ms);
  }
  EXPECT_EQ(named.size(), 2U);
}

TEST(UnconfirmedWarden, SignsAndWipesNothingUntilTheOthersAreBack) {
  SeatRig rig;
  rig.archives_hold_the_rest = false;
  ASSERT_TRUE(rig.run_until([&] { return rig.seated > Incarnation{1}; }, 30s));
  rig.other_clocks = {0s, 0s, std::nullopt, 1h};
  rig.run_for(ClockCheck::reading_lifetime + 100ms);
  rig.archives_hold_the_rest = true;
  const std::size_t grants = rig.replica_grants.size();
  rig.run_for(2 * rig.settings.period);
  EXPECT_EQ(rig.replica_grants.size(), grants);
  EXPECT_NE(rig.host_of({1}), nullptr);
  EXPECT_TRUE(rig.has_alarm("clock_unconfirmed"));

  rig.other_clocks[2] = 0s;
  EXPECT_TRUE(rig.run_until([&] { return rig.host_of({1}) == nullptr; }, 30s));
  EXPECT_FALSE(rig.has_alarm("clock_unconfirmed"));
}

}  // namespace
}  // namespace keelhold
