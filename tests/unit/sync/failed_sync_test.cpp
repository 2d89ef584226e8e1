// After a failed sync, the next process can still read that frame from the page cache.

#include <gtest/gtest.h>

#include "fakes/fake_runtime.hpp"
#include "fakes/memory_files.hpp"
#include "storage/log.hpp"

namespace keelhold {
namespace {

class FailedSyncs : public testing::Test {
 protected:
  // The sync of block 1's record fails. Then the disk is sound again.
  void SetUp() override {
    fakes::FakeRuntime first(scheduler);
    Log log(first, files);
    first.drive([&] { return log.poll(); });
    log.start_file({}, {});
    scheduler.run_for(100ms);
    files.fail_after(1);
    log.append(ExecutedBlock{{.height = Height{1}}});
    first.wake();
    scheduler.run_for(100ms);
    ASSERT_TRUE(first.halted());
    files.repair();
  }

  bool has_the_block(bool is_whole = true) {
    fakes::FakeRuntime runtime(scheduler);
    Log log(runtime, files);
    EXPECT_EQ(log.read().has_value(), is_whole);
    return log.find(Height{1}) != nullptr;
  }

  fakes::Scheduler scheduler;
  fakes::MemoryFiles files;
};

TEST_F(FailedSyncs, ABlockThatTheNextProcessBuildsOnSurvivesAPowerCut) {
  ASSERT_TRUE(has_the_block());
  files.cut_power();
  EXPECT_TRUE(has_the_block());
}

TEST_F(FailedSyncs, SoItDoesInADamagedFile) {
  files.flip_bit(files.names().back(), 8 * (FrameHeader::encoded_bytes + 10));
  ASSERT_TRUE(has_the_block(false));
  files.cut_power();
  EXPECT_TRUE(has_the_block(false));
}

TEST_F(FailedSyncs, SoItDoesIfTheNextProcessFailsToo) {
  for (const u64 changes : {0, 1, 2}) {
    fakes::FakeRuntime runtime(scheduler);
    files.fail_after(changes);
    EXPECT_FALSE(Log(runtime, files).read());
    EXPECT_TRUE(runtime.halted());
  }
  files.repair();
  ASSERT_TRUE(has_the_block());
  files.cut_power();
  EXPECT_TRUE(has_the_block());
}

// The frame leaves the cache at each of the reads in turn, and what is on the disk takes its place.
TEST_F(FailedSyncs, SoItDoesIfThePagesAreEvictedMeanwhile) {
  const std::string name = files.names().back();
  const Bytes cached = *files.peek(name);
  Bytes stored = *files.peek_synced(name);
  stored.resize(cached.size());
  for (int reads = 0, left = -1; left < 0; ++reads) {
    files.put(name, cached);
    left = reads;
    files.set_unreadable([&] {
      if (left-- == 0) files.put(name, stored);
      return false;
    });
    const bool is_believed = has_the_block();
    files.set_unreadable({});
    files.cut_power();
    EXPECT_TRUE(!is_believed || has_the_block()) << reads;
  }
}

// One process after another reads the log, begins a file and votes. Each is stopped by a write or a sync that
// fails, at any step, that of the rewriting included. After some, the power fails and tears what it can.
TEST(FailedSyncsAndPowerCuts, LoseNothingThatAProcessHasReadOrSynced) {
  for (u64 seed = 1; seed <= 100; ++seed) {
    fakes::Random random(seed);
    fakes::Scheduler scheduler;
    fakes::MemoryFiles files;
    // Each step is a vote and a block. This many of each are relied on.
    u64 votes = 0;
    u64 blocks = 0;
    const auto live = [&](bool is_first) {
      fakes::FakeRuntime runtime(scheduler);
      Log log(runtime, files);
      std::vector<OrderingRecord> records;
      if (!is_first) {
        files.fail_after(random.below(random.one_of<u64>({4, 20})));
        auto read = log.read();
        if (runtime.halted()) return;
        ASSERT_TRUE(read) << read.error().message;
        records = std::move(read->records);
        ASSERT_GE(records.size(), votes);
        votes = records.size();
        for (u64 height = 1; height <= blocks; ++height) ASSERT_NE(log.find(Height{height}), nullptr);
        while (log.find(Height{blocks + 1}) != nullptr) ++blocks;
      }
      runtime.drive([&] { return log.poll(); });
      log.start_file({}, records);
      do {
        // Long enough to be torn.
        GatewayRequest padded;
        padded.tags.resize(random.below(100));
        log.append(Reservation{});
        log.append(ExecutedBlock{{.height = {blocks + 1}}, {make_batch({.number = 1}, {padded})}});
        runtime.wake();
        scheduler.run_for(random.one_of<Duration>({5ms, 50ms}));
        if (!scheduler.run_until([&] { return log.is_synced(log.last_mark()); }, 1s)) return;
        ++votes;
        ++blocks;
      } while (!is_first && !runtime.halted());
    };
    for (int life = 0; life < 12; ++life) {
      ASSERT_NO_FATAL_FAILURE(live(life == 0)) << "seed " << seed;
      files.repair();
      if (random.percent(40)) files.cut_power(random);
    }
  }
}

}  // namespace
}  // namespace keelhold
