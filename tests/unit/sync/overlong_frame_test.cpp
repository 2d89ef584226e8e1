// A log file begins with every batch that is held. However many those are, it must be read back.

#include <gtest/gtest.h>

#include "fakes/fake_runtime.hpp"
#include "fakes/memory_files.hpp"
#include "protocol/limits.hpp"
#include "storage/log.hpp"

namespace keelhold {
namespace {

// What a replica may hold when the writers of all lanes of so many seats are hostile.
void expect_to_read_back_the_batches_of(std::size_t seats) {
  fakes::Scheduler scheduler;
  fakes::FakeRuntime runtime{scheduler};
  fakes::MemoryFiles files;
  Log log{runtime, files};
  runtime.drive([&] { return log.poll(); });
  GatewayRequest padded;
  padded.tags.resize((limits::batch_bytes - kib) / sizeof(Tag));
  const std::size_t batches = seats * (limits::seat_bytes / limits::batch_bytes + limits::lanes_per_seat);
  log.start_file({}, std::vector<OrderingRecord>(batches, make_batch({.number = 1}, {padded})));
  runtime.wake();
  ASSERT_TRUE(scheduler.run_until([&] { return log.is_synced(log.last_mark()); }, 1s));
  const auto votes = Log(runtime, files).read();
  EXPECT_TRUE(votes) << votes.error().message;
}

// The control.
TEST(OverlongFrames, TheBatchesOfTwentyTwoSeatsAreReadBack) {
  expect_to_read_back_the_batches_of(22);
}

TEST(OverlongFrames, TheBatchesOfTwentyFiveSeatsAreReadBack) {
  expect_to_read_back_the_batches_of(25);
}

struct LongWrites : testing::Test {
  LongWrites() {
    runtime.drive([this] { return log.poll(); });
    padded.tags.resize((limits::batch_bytes - kib) / sizeof(Tag));
  }

  bool syncs() {
    runtime.wake();
    return scheduler.run_until([&] { return log.is_synced(log.last_mark()); }, 1s);
  }

  fakes::Scheduler scheduler;
  fakes::FakeRuntime runtime{scheduler};
  fakes::MemoryFiles files;
  Log log{runtime, files};
  GatewayRequest padded;
};

TEST_F(LongWrites, AFetchedBlockThatNoFrameCouldHoldIsReadBack) {
  log.start_file({}, {});
  const std::size_t count = largest_frame_bytes / limits::batch_bytes + 16;
  log.append(ExecutedBlock{{.height = {1}}, std::vector(count, make_batch({.number = 1}, {padded}))});
  ASSERT_TRUE(syncs());
  Log later(runtime, files);
  ASSERT_TRUE(later.read());
  ASSERT_NE(later.find(Height{1}), nullptr);
  EXPECT_EQ(later.find(Height{1})->batches.size(), count);
}

TEST_F(LongWrites, ABadFrameHidesNoLaterBlockHoweverMuchFollowsIt) {
  log.start_file({}, {});
  log.append(ExecutedBlock{{.height = {1}}});
  ASSERT_TRUE(syncs());
  const std::size_t count = largest_frame_bytes / limits::batch_bytes + 16;
  log.append(ExecutedBlock{{.height = {2}}, std::vector(count, make_batch({.number = 1}, {padded}))});
  log.start_file({.executed = {2}}, {});
  ASSERT_TRUE(syncs());
  const std::string older = files.names().front();
  const u8* bad = files.peek(older)->data() + log.find(Height{2})->batches[1].offset;
  const auto finds_both = [&] {
    Log later(runtime, files);
    return later.read() && later.find(Height{1}) != nullptr && later.find(Height{2}) != nullptr;
  };

  files.fail_reads([&](ByteView wanted) {
    return std::less_equal{}(wanted.data(), bad) && std::less{}(bad, wanted.data() + wanted.size());
  });
  EXPECT_TRUE(finds_both()) << "after a bad sector";
  files.repair();
  files.flip_bit(older, 8 * (FrameHeader::encoded_bytes + 10));
  EXPECT_TRUE(finds_both()) << "after a flipped bit";
}

TEST_F(LongWrites, AStartThatLacksItsLastFrameIsDamagedAndNotTorn) {
  log.start_file({}, std::vector<OrderingRecord>(300, make_batch({.number = 1}, {padded})));
  ASSERT_TRUE(syncs());
  ASSERT_TRUE(Log(runtime, files).read());
  const std::string name = files.names().back();
  files.put(name, Bytes(files.peek(name)->begin(), files.peek(name)->begin() + 70 * mib));
  EXPECT_FALSE(Log(runtime, files).read());
}

}  // namespace
}  // namespace keelhold
