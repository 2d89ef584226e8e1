#include <gtest/gtest.h>

#include "unit/client_core/payer_world.hpp"

namespace keelhold::fakes {
namespace {

using std::chrono::days;

// The ring is empty, so only the cache stands between a retry and a second payment.
class CachedKeys : public testing::Test {
 protected:
  CachedKeys() {
    options.payer.files = {.max_table_keys = 10, .max_table_age = 1s};
    start();
  }

  void start() {
    process.emplace(world, &files, options);
    process->meet_cluster();
  }

  void pay_more(u64 count) {
    for (; count > 0; --count) ASSERT_EQ(process->pay(request_of(key(paid++))).status, PayStatus::decided);
    process->run_for(2s);
  }

  void expect_all_remembered() {
    const TransferId last_id = world.last_id();
    for (u64 number = 0; number < paid; ++number) {
      ASSERT_EQ(process->pay(request_of(key(number))).status, PayStatus::decided);
      ASSERT_EQ(world.last_id(), last_id) << key(number) << " is paid again";
    }
  }

  void move_clocks(Duration gateway, Duration ledger) {
    options.skew += gateway;
    world.ledger_skew += ledger;
    ASSERT_TRUE(process->runtime.set_clock(options.skew));
    process->run_for(1s);
  }

  static std::string key(u64 number) { return fmt::format("key-{}", number); }

  PayerWorld world{0};
  MemoryFiles files;
  ProcessOptions options;
  std::optional<PayerProcess> process;
  u64 paid = 0;
};

TEST_F(CachedKeys, FilesAreMergedAndARestartReadsOnlyAProofOfEach) {
  pay_more(1000);
  const std::size_t count = files.names().size();
  EXPECT_LE(count, 10U);
  start();
  process->warm_up();
  EXPECT_EQ(process->entries, count);
  expect_all_remembered();
  EXPECT_TRUE(process->warnings.empty());
}

TEST_F(CachedKeys, AnEmptyDiskOrAnOldCopyIsFilledFromTheJournal) {
  pay_more(100);
  MemoryFiles copy;
  copy.copy_from(files);
  pay_more(100);
  process.reset();
  files.copy_from(copy);
  start();
  expect_all_remembered();
  process.reset();
  files.wipe();
  start();
  expect_all_remembered();
}

TEST_F(CachedKeys, ADamagedPageIsReadAgainAndItsFileRemoved) {
  pay_more(70);
  const std::vector<std::string> names = files.names();
  for (const std::string& name : names) files.flip_bit(name, 3);
  expect_all_remembered();
  process->run_for(2s);
  for (const std::string& name : names) EXPECT_EQ(files.peek(name), nullptr);
  EXPECT_FALSE(process->warnings.empty());
}

TEST_F(CachedKeys, AMergeDoesNotBlessADamagedPage) {
  pay_more(10);
  files.flip_bit(files.names().at(0), 3);
  pay_more(30);
  expect_all_remembered();
}

TEST_F(CachedKeys, AFileUnderAnotherNameIsNotBelieved) {
  pay_more(10);
  const std::string name = files.names().at(0);
  const Bytes bytes = *files.peek(name);
  process.reset();
  files.wipe();
  // Another book's file, with the same ids and the same journal.
  const KeyFile::Shared real = (files.put("real", bytes), KeyFile::open(files, "real").value());
  KeyFileHeader header = real->header();
  header.book = 3;
  ASSERT_TRUE(KeyFile::write(files, name, header, {}));
  start();
  expect_all_remembered();
}

TEST_F(CachedKeys, PaymentsGoOnWhileTheDiskFails) {
  pay_more(25);
  files.fail_after(0);
  files.set_unreadable([] { return true; });
  pay_more(25);
  expect_all_remembered();
  files.repair();
  files.set_unreadable({});
  process->run_for(1min);
  start();
  process->warm_up();
  EXPECT_LT(process->entries, 10U);
  expect_all_remembered();
}

TEST_F(CachedKeys, TwoProcessesShareADirectoryWithoutFillingIt) {
  std::optional<PayerProcess> sibling(std::in_place, world, &files, options);
  sibling->warm_up();
  for (; paid < 600; ++paid) {
    ASSERT_EQ((paid % 3 == 0 ? sibling : process)->pay(request_of(key(paid))).status, PayStatus::decided);
  }
  process->run_for(1min);
  EXPECT_LE(files.names().size(), 16U);
  sibling.reset();
  start();
  process->warm_up();
  EXPECT_LE(process->entries, 16U);
  expect_all_remembered();
}

TEST_F(CachedKeys, AKeyLasts31DaysByBothClocks) {
  pay_more(20);
  for (int day = 0; day < 31; ++day) {
    move_clocks(days{1} - 10s, days{1} - 10s);
    pay_more(1);
  }
  expect_all_remembered();
  move_clocks(days{5}, 0s);
  pay_more(9);
  expect_all_remembered();
  options.skew -= days{5};
  world.ledger_skew += days{5};
  start();
  expect_all_remembered();

  const std::vector<std::string> names = files.names();
  move_clocks(days{5}, 0s);
  EXPECT_EQ(process->pay(request_of(key(0), 7)).result.id, 61U);
  EXPECT_EQ(process->pay(request_of(key(0), 7)).result.id, 61U);
  EXPECT_EQ(process->pay(request_of(key(20))).result.id, 21U);
  // A file has up to four days.
  for (int day = 0; day < 5; ++day) {
    move_clocks(days{1}, days{1});
    pay_more(1);
  }
  EXPECT_GE(process->payer.cache()->begin(), 20U);
  EXPECT_FALSE(std::ranges::includes(files.names(), names));
}

// W412
TEST_F(CachedKeys, ALeapOfEveryClockExpiresNone) {
  pay_more(25);
  move_clocks(days{234}, days{234});
  expect_all_remembered();
  for (int round = 0; round < 6; ++round) {
    process.reset();
    if (round % 2 == 1) files.wipe();
    start();
    if (round >= 2) pay_more(15);
    expect_all_remembered();
  }
}

TEST_F(CachedKeys, AnOldOutboxsKeyNeverExpires) {
  options.payer.keeps_whole_book = true;
  start();
  pay_more(30);
  move_clocks(days{100}, days{100});
  pay_more(30);
  EXPECT_EQ(process->pay({key(0), false, {transfer_of(1)}, true}).result.id, 1U);
}

TEST_F(CachedKeys, OfTwoCallsWithOneKeyTheOlderAnswers) {
  pay_more(1);
  world.pay_directly(key(0), {transfer_of(99)});
  process->run_for(1min);
  EXPECT_EQ(process->pay(request_of(key(0))).result.id, 1U);
  process.reset();
  files.wipe();
  start();
  EXPECT_EQ(process->pay(request_of(key(0))).result.id, 1U);
}

TEST_F(CachedKeys, FilesOutliveARecoveryThatLostNothing) {
  pay_more(200);
  process.reset();
  world.recover(world.ledger->steps().size());
  start();
  pay_more(30);
  EXPECT_GT(world.last_id(), u64{1} << 50);
  EXPECT_LT(process->entries, 20U);
  expect_all_remembered();
}

TEST_F(CachedKeys, AFileDoesNotOutliveTheEntriesThatItWasMadeFrom) {
  const std::size_t steps = world.ledger->steps().size();
  pay_more(10);
  process.reset();
  world.recover(steps, [&] {
    world.pay_directly("unproved", {transfer_of(1)});
    world.fill(9);
  });
  start();
  EXPECT_EQ(process->pay(request_of("unproved")).result.id, 1U);
  const PayAnswer lost = process->pay(request_of(key(0)));
  EXPECT_EQ(lost.status, PayStatus::decided);
  EXPECT_FALSE(lost.is_replay);
}

}  // namespace
}  // namespace keelhold::fakes
