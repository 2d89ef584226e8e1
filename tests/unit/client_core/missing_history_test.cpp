// A payer whose book cannot be read, in whole or in part: the vaults are down, or a segment is lost.

#include <gtest/gtest.h>

#include "fakes/known_bug.hpp"
#include "unit/client_core/payer_world.hpp"

namespace keelhold::fakes {
namespace {

constexpr u64 ring = 8;

class MissingHistory : public testing::Test {
 protected:
  MissingHistory() { start(); }

  void start() {
    process.emplace(world, &files, options);
    process->meet_cluster();
  }

  void start_without_history() {
    start();
    process->withholds_pages = true;
  }

  void pay_more(u64 count) {
    for (; count > 0; --count) ASSERT_EQ(status_of(fmt::format("key-{}", paid++)), PayStatus::decided);
  }

  // Their verdicts may be out of reach.
  void expect_none_pays_again() {
    const TransferId last_id = world.last_id();
    for (u64 number = 0; number < paid; ++number) status_of(fmt::format("key-{}", number));
    EXPECT_EQ(world.last_id(), last_id);
  }

  // The key file's last entries are lost, and the recovery gives up nothing.
  void recover_past_a_hole() {
    pay_more(3 * ring);
    process->run_for(2min);
    process.reset();
    world.recover(world.ledger->steps().size());
    options.payer.cluster = {1};
    start();
    process->lost_ids = {1, paid};
  }

  PayStatus status_of(const std::string& key) { return process->pay(request_of(key)).status; }

  bool is_healthy() {
    std::optional<bool> has_caught_up;
    process->payer.catch_up(process->runtime.now() + 5s, [&](bool told) { has_caught_up = told; });
    process->run_for(6s);
    return has_caught_up.value() && process->payer.is_warm();
  }

  PayerWorld world{ring};
  MemoryFiles files;
  ProcessOptions options;
  std::optional<PayerProcess> process;
  u64 paid = 0;
};

TEST_F(MissingHistory, AKilledPayerNeedsNoneForTheKeysThatItKnew) {
  for (const u64 count : {40, 10, 2}) {
    pay_more(count);
    process->run_for(2min);
  }
  pay_more(3 * ring);
  process->run_for(2s);
  start_without_history();
  pay_more(3 * ring);
  EXPECT_TRUE(is_healthy());
  process->run_for(2min);
  start_without_history();
  pay_more(1);
  expect_none_pays_again();
}

TEST_F(MissingHistory, AFileFromBeforeARecoveryWaitsForItsProof) {
  pay_more(3 * ring);
  process->run_for(2min);
  options.payer.cluster = {1};
  start_without_history();
  EXPECT_EQ(status_of("new"), PayStatus::not_ready);
  EXPECT_FALSE(is_healthy());
  process->withholds_pages = false;
  EXPECT_EQ(status_of("new"), PayStatus::decided);
}

TEST_F(MissingHistory, AFileThatEndsInAHoleOutlivesARecovery) {
  recover_past_a_hole();
  process->run_for(2min);
  expect_none_pays_again();
  const KnownBug known("G1220");
  EXPECT_EQ(status_of("new"), PayStatus::decided);
  EXPECT_TRUE(is_healthy());
}

TEST_F(MissingHistory, ARecoveryPastAHoleStopsNoNewDatedKeyAndNoKeyOnceTheHoleIsFilled) {
  recover_past_a_hole();
  process->run_for(2min);
  for (u64 number = 0; number < 3 * ring; ++number)
    ASSERT_EQ(status_of(uuid_v7(world.scheduler.now(), number)), PayStatus::decided);
  process->lost_ids = {};
  EXPECT_EQ(status_of("new"), PayStatus::decided);
  EXPECT_TRUE(is_healthy());
  expect_none_pays_again();
}

TEST_F(MissingHistory, ADraftDoesNotOutliveTheEntriesThatItWasMadeFrom) {
  const std::size_t steps = world.ledger->steps().size();
  pay_more(2 * ring);
  process->run_for(2s);
  process.reset();
  world.recover(steps, [&] { world.fill(2 * ring); });
  start();
  EXPECT_EQ(process->pay(request_of("filler-1")).result.id, 1U);
}

TEST_F(MissingHistory, AnEmptyDiskNeedsNoneThatTheLedgerRemembers) {
  pay_more(2);
  process.reset();
  files.wipe();
  start_without_history();
  pay_more(2);
  EXPECT_TRUE(is_healthy());
  expect_none_pays_again();
}

TEST_F(MissingHistory, ALostIdStopsOnlyUndatedKeysAndOnlyOnceTheLedgerForgetsIt) {
  pay_more(3 * ring);
  process->run_for(2s);
  process.reset();
  world.pay_directly("lost", {transfer_of(1)});
  start();
  process->lost_ids = {world.last_id(), world.last_id()};
  pay_more(2);
  EXPECT_TRUE(is_healthy());

  world.fill(ring);
  EXPECT_FALSE(is_healthy());
  EXPECT_FALSE(is_final(status_of("lost")));
  process->run_for(2min);
  for (u64 number = 0; number < 3 * ring; ++number)
    ASSERT_EQ(status_of(uuid_v7(world.scheduler.now(), number)), PayStatus::decided);
  EXPECT_EQ(status_of("lost"), PayStatus::not_ready);
  EXPECT_FALSE(is_healthy());

  process->lost_ids = {};
  EXPECT_TRUE(process->pay(request_of("lost")).is_replay);
  EXPECT_TRUE(is_healthy());
  expect_none_pays_again();
  EXPECT_EQ(world.calls_with("lost").size(), 1U);
}

TEST_F(MissingHistory, LostIdsThatAFileHasStopNoKeyAfterASiblingHasPaid) {
  pay_more(40);
  process->run_for(2min);
  process.reset();
  world.fill(ring + 3);  // the ledger forgets three ids that are in no file, but can be read
  start();
  process->lost_ids = {1, paid};
  process->run_for(2min);
  EXPECT_EQ(status_of("new"), PayStatus::decided);
}

TEST_F(MissingHistory, RetriesOfLostCallsHoldUpNoOthersAndAreGivenUp) {
  constexpr u64 lost = 40;
  pay_more(2 * lost);
  process->lost_ids = {1, lost};
  for (u64 number = 0; number < lost; ++number) {
    process->begin(request_of(fmt::format("key-{}", number)), 1min);
    process->run_for(10ms);
  }
  // This one shares a page with lost ones.
  const Reply neighbour = process->begin(request_of(fmt::format("key-{}", lost)), 5min);
  EXPECT_EQ(status_of(fmt::format("key-{}", paid - 1)), PayStatus::decided);
  EXPECT_EQ(process->wait_for(neighbour).status, PayStatus::decided);
  EXPECT_GE(process->pages_given_up, 32U);
  process->lost_ids = {};
  EXPECT_EQ(process->pay(request_of("key-0")).result.id, 1U);
}

TEST_F(MissingHistory, AStandbyThatIsOnlyBehindIsHealthy) {
  world.fill(10 * ring);
  EXPECT_TRUE(is_healthy());
}

}  // namespace
}  // namespace keelhold::fakes
