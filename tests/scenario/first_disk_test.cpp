// Whoever deploys has prepared the first disks, and the first processes on them do not get far.

#include "storage/first_disk.hpp"

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

class InterruptedFirstStarts : public Scenario {
 protected:
  static constexpr u64 balance = 1000;

  void deploy_with_balance(u64 planted) {
    prepare(calm_plan({.opening = {.accounts = 4, .gateways = 2, .institutions = 2, .balance = balance}}));
    Genesis genesis = stage().cluster().genesis();
    genesis.opening.balance = planted;
    const Cluster other = Cluster::from(genesis).value();
    for (Seat seat = 0; seat < 4; ++seat) {
      Ledger ledger = Ledger::open(other, stage().keys.gateway_keys());
      first_disk(seat).files.wipe();
      ASSERT_TRUE(keelhold::format_first_disk(stage().cluster(), seat, ledger, first_disk(seat).files));
    }
  }

  Host& first_host(Seat seat) {
    return *machines(seat).hosts()[machines(seat).settings().first_replica_place().host];
  }
  BayDisk& first_disk(Seat seat) { return first_host(seat).disk(0); }

  // The agents kill what was leased, before it runs.
  void start_with_wrong_clocks() {
    for (Seat seat = 0; seat < 4; ++seat) first_host(seat).set_clock(1h);
    stage().run_for(1s);
    for (Seat seat = 0; seat < 4; ++seat) first_host(seat).set_clock(0s);
  }

  // In each seat, so many reads succeed, and then none for a second.
  void start_with_failing_reads(int lucky) {
    const Time until = stage().now() + 1s;
    for (Seat seat = 0; seat < 4; ++seat) {
      first_disk(seat).failing = true;
      first_disk(seat).files.set_unreadable(
          [this, until, left = lucky]() mutable { return left-- <= 0 && stage().now() < until; });
    }
  }

  std::string balance_read() {
    member().read(0, 0);
    stage().run_for(15s);
    const auto& reads = world().record.reads;
    return reads.empty() ? "none" : std::to_string(reads.front().reply.balance);
  }
};

TEST_F(InterruptedFirstStarts, WrongClocksLetNoPlantedBalanceThrough) {
  deploy_with_balance(balance + 1);
  start_with_wrong_clocks();
  EXPECT_EQ(balance_read(), "none");
}

TEST_F(InterruptedFirstStarts, FailedReadsLetNoPlantedBalanceThrough) {
  for (int lucky = 0; lucky < 12; ++lucky) {
    deploy_with_balance(balance + 1);
    start_with_failing_reads(lucky);
    EXPECT_EQ(balance_read(), "none") << lucky;
  }
}

TEST_F(InterruptedFirstStarts, HonestDisksServeAfterwards) {
  deploy_with_balance(balance);
  start_with_failing_reads(3);
  start_with_wrong_clocks();
  EXPECT_EQ(balance_read(), std::to_string(balance));
}

TEST_F(InterruptedFirstStarts, AHalfWrittenClaimCondemnsNoDisk) {
  deploy_with_balance(balance);
  for (Seat seat = 0; seat < 4; ++seat) {
    first_disk(seat).failing = true;
    first_host(seat).set_clock(1h);
  }
  stage().run_for(1s);
  for (Seat seat = 0; seat < 4; ++seat) {
    first_disk(seat).files.put("lease" + std::string(partial_suffix), {});
    first_host(seat).set_clock(0s);
  }
  EXPECT_EQ(balance_read(), std::to_string(balance));
}

// No warden has heard of a vote, so only the disks can tell that their votes were not planted.
TEST_F(InterruptedFirstStarts, VotesOfTheFirstSecondAreKept) {
  begin();
  for (Seat seat = 0; seat < 4; ++seat) machines(seat).stop_warden();
  ASSERT_TRUE(settles());
  restart({0, 1, 2, 3});
  EXPECT_TRUE(settles());
}

}  // namespace
}  // namespace keelhold::sim
