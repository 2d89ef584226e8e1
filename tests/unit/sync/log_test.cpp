#include "storage/log.hpp"

#include <gtest/gtest.h>

#include "fakes/fake_runtime.hpp"
#include "fakes/memory_files.hpp"

namespace keelhold {
namespace {

class LogTest : public testing::Test {
 protected:
  LogTest() {
    runtime.drive([this] { return log.poll(); });
    log.start_file({}, {});
  }

  LogMark vote(u64 height) {
    const LogMark mark = log.append(Reservation{.through = {height}});
    runtime.wake();
    return mark;
  }

  void vote_and_sync(u64 height) {
    const LogMark mark = vote(height);
    ASSERT_TRUE(scheduler.run_until([&] { return log.is_synced(mark); }, 1s));
  }

  Expected<Log::Votes> read_again() { return Log(runtime, files).read(); }
  Bytes newest_file() const { return *files.peek(files.names().back()); }
  // The file goes on with zeros.
  std::size_t end_of_frames() const {
    const Bytes file = newest_file();
    std::size_t end = 0;
    while (end + FrameHeader::encoded_bytes <= file.size()) {
      const auto header =
          decode<FrameHeader>(ByteView(file).subspan(end, FrameHeader::encoded_bytes)).value();
      if (header.salt == 0) break;
      end += FrameHeader::encoded_bytes + header.length;
    }
    return end;
  }
  void replace_newest_file(Bytes bytes) { files.put(files.names().back(), std::move(bytes)); }

  fakes::Scheduler scheduler;
  fakes::FakeRuntime runtime{scheduler};
  fakes::MemoryFiles files;
  Log log{runtime, files};
};

TEST_F(LogTest, WhatIsSyncedSurvivesAPowerCut) {
  vote_and_sync(1);
  vote_and_sync(2);
  files.cut_power();
  EXPECT_EQ(read_again().value().records.size(), 2U);
}

// A faulty warden can end an epoch every second, and its lane can leave a credit's worth of batches in each.
TEST_F(LogTest, OnlyTheLastTwoEpochsAreReadBackIntoMemory) {
  LogMark mark = 0;
  for (const u64 epoch : {0, 1, 0, 2, 1, 3, 2}) mark = log.append(Reservation{Epoch{epoch}});
  runtime.wake();
  ASSERT_TRUE(scheduler.run_until([&] { return log.is_synced(mark); }, 1s));
  const Log::Votes votes = read_again().value();
  std::vector<u64> epochs;
  for (const OrderingRecord& record : votes.records)
    epochs.push_back(std::get<Reservation>(record).epoch.value);
  EXPECT_EQ(epochs, (std::vector<u64>{2, 3, 2}));
}

TEST_F(LogTest, ATornLastWriteIsDroppedWhereverItTore) {
  vote_and_sync(1);
  const std::size_t before = end_of_frames();
  vote_and_sync(2);
  const std::size_t after = end_of_frames();
  ASSERT_LT(before, after);
  const Bytes whole = newest_file();
  for (std::size_t size = before; size < after; ++size) {
    // The write may have been growing the file, or going over zeros.
    for (const std::size_t file_size : {size, whole.size()}) {
      Bytes torn(whole.begin(), whole.begin() + static_cast<std::ptrdiff_t>(size));
      torn.resize(file_size);
      replace_newest_file(torn);
      const auto votes = read_again();
      ASSERT_TRUE(votes) << size;
      EXPECT_EQ(votes->records.size(), torn == whole ? 2U : 1U);
    }
  }
}

TEST_F(LogTest, DamageToAnySyncedVoteIsNotTakenForATornWrite) {
  vote_and_sync(1);
  vote_and_sync(2);
  const std::size_t votes_end = end_of_frames();
  ASSERT_GT(votes_end, 0U);
  scheduler.run_for(100ms);
  const Bytes whole = newest_file();
  for (std::size_t index = 0; index < votes_end; ++index) {
    Bytes damaged = whole;
    damaged[index] ^= 0x10;
    replace_newest_file(damaged);
    const auto votes = read_again();
    EXPECT_TRUE(!votes || votes->records.size() == 2) << index;
  }
}

TEST_F(LogTest, DamageAfterTheLastVoteCostsNoVote) {
  vote_and_sync(1);
  vote_and_sync(2);
  const std::size_t votes_end = end_of_frames();
  scheduler.run_for(100ms);
  const Bytes whole = newest_file();
  // The empty frame, and the zeros where the next header would be.
  const std::size_t end = end_of_frames() + FrameHeader::encoded_bytes;
  for (std::size_t index = votes_end; index < end; ++index) {
    Bytes damaged = whole;
    damaged.at(index) ^= 0x10;
    replace_newest_file(damaged);
    const auto votes = read_again();
    ASSERT_TRUE(votes) << index;
    EXPECT_EQ(votes->records.size(), 2U) << index;
  }
}

TEST_F(LogTest, NoVoteButAFilesFirstWaitsForTheFileToGrow) {
  vote_and_sync(1);
  scheduler.run_for(1ms);
  const std::size_t first_size = newest_file().size();
  while (end_of_frames() < 3 * first_size) {
    const std::size_t size_before = newest_file().size();
    for (int record = 0; record < 1000; ++record) vote(2);
    vote_and_sync(2);
    ASSERT_EQ(newest_file().size(), size_before);
    scheduler.run_for(1ms);
  }
  files.cut_power();
  EXPECT_EQ(read_again().value().records.size() % 1001, 1U);
}

TEST_F(LogTest, AReplicaThatDoesNotVoteWritesNoZeros) {
  log.append(ExecutedBlock{{.height = {1}}});
  runtime.wake();
  scheduler.run_for(100ms);
  EXPECT_EQ(newest_file().size(), end_of_frames());
}

// These bytes, and then a terabyte that takes no room.
struct HollowFile final : File {
  explicit HollowFile(Bytes first) : start(std::move(first)) {}

  Expected<u64> size() override { return length; }
  Expected<Bytes> read(u64 offset, std::size_t count) override {
    if ((bytes_read += count) > 1024 * mib) return failure("the test has seen enough");
    Bytes bytes(count);
    for (u64 at = offset; at < std::min<u64>(start.size(), offset + count); ++at)
      bytes[at - offset] = start[at];
    return bytes;
  }
  Expected<> write(u64 /*offset*/, ByteView /*bytes*/) override { return {}; }
  Expected<> truncate(u64 /*size*/) override { return {}; }
  Expected<> sync() override { return {}; }

  Bytes start;
  u64 length = u64{1} << 40;
  u64 bytes_read = 0;
};

TEST_F(LogTest, AnEndThatIsLongerThanAnyWriteIsDamageAndIsNotSearched) {
  vote_and_sync(1);
  HollowFile file(newest_file());
  EXPECT_EQ(read_frames(file, [](ByteView /*record*/) { return true; }), LogEnd::damaged);
  EXPECT_LT(file.bytes_read, 1 * mib);
}

TEST_F(LogTest, AShorterOneIsDamageTooAndIsSearchedForTheLengthOfAFrame) {
  vote_and_sync(1);
  HollowFile file(newest_file());
  file.length = 3 * largest_frame_bytes;
  EXPECT_EQ(read_frames(file, [](ByteView /*record*/) { return true; }), LogEnd::damaged);
  EXPECT_LT(file.bytes_read, largest_frame_bytes + 4 * mib);
}

TEST_F(LogTest, ASyncThatFailsAtTheStartHaltsBeforeTheVotesAreGivenUp) {
  vote_and_sync(1);
  files.fail_after(0, [] {});
  EXPECT_FALSE(read_again());
  EXPECT_TRUE(runtime.halted());
}

TEST_F(LogTest, AFailedWriteHaltsAndIsNeverReportedAsSynced) {
  vote_and_sync(1);
  files.fail_after(1);
  const LogMark mark = vote(2);
  scheduler.run_for(1s);
  EXPECT_FALSE(log.is_synced(mark));
  EXPECT_TRUE(runtime.halted());
}

TEST_F(LogTest, NoFailedReadIsTakenForDamageOrForATornWrite) {
  vote_and_sync(1);
  vote_and_sync(2);
  for (int lucky = 0;; ++lucky) {
    int left = lucky;
    files.set_unreadable([&] { return left-- == 0; });
    const auto votes = read_again();
    if (left >= 0) break;
    EXPECT_TRUE(is_unreadable(votes)) << lucky;
  }
}

TEST_F(LogTest, ADamagedFileIsKeptAndItsLaterBlocksAreFound) {
  for (u64 height = 1; height <= 3; ++height) {
    log.append(ExecutedBlock{{.height = {height}}});
    vote_and_sync(height);
  }
  log.start_file({.executed = {3}}, {});
  vote_and_sync(4);
  const std::string damaged = files.names().front();
  files.flip_bit(damaged, 8 * (FrameHeader::encoded_bytes + 10));

  fakes::FakeRuntime later_runtime(scheduler);
  Log later(later_runtime, files);
  ASSERT_TRUE(later.read());
  EXPECT_NE(later.find(Height{3}), nullptr);
  later.start_file({.executed = {3}}, {});
  later_runtime.drive([&] { return later.poll(); });
  scheduler.run_for(100ms);
  later.drop_through(Height{3});
  scheduler.run_for(100ms);
  EXPECT_EQ(files.names().size(), 2U);
  EXPECT_EQ(files.names().front(), damaged);
}

TEST_F(LogTest, DamageIsFoundInWhicheverPartOfABlockIsRead) {
  ExecutedBlock executed{{.height = {1}, .tips = {Tip{}}}};
  Tip& tip = executed.block.tips.front();
  for (int count = 0; count < 3; ++count) {
    executed.batches.push_back(make_batch(header_after({}, tip), {GatewayRequest{}}));
    tip = executed.batches.back()->tip();
  }
  log.append(executed);
  vote_and_sync(1);
  const Log::StoredBlock& stored = *log.find(Height{1});
  for (std::size_t index = 0; index < 3; ++index) {
    const auto part = stored.read(index, index + 1).value().batches;
    ASSERT_EQ(part.size(), 1U);
    EXPECT_EQ(part.front()->digest(), executed.batches[index]->digest());
    const u64 bit_of_epoch = 8 * stored.batches[index].offset;
    files.flip_bit(files.names().back(), bit_of_epoch);
    EXPECT_FALSE(stored.read(index, index + 1)) << index;
    files.flip_bit(files.names().back(), bit_of_epoch);
  }
}

TEST_F(LogTest, OldFilesGoOnceNoBlockInThemIsNeeded) {
  for (u64 height = 1; height <= 4; ++height) {
    log.append(ExecutedBlock{{.height = {height}}});
    if (height % 2 == 0) log.start_file({.executed = {height}}, {});
  }
  vote_and_sync(5);
  log.drop_through(Height{3});
  scheduler.run_for(1s);
  EXPECT_EQ(files.names().size(), 3U);
  EXPECT_EQ(files.names().front(), "dropped-log.partial");
  EXPECT_EQ(log.find(Height{3}), nullptr);
  EXPECT_EQ(log.find(Height{4})->read().value().block.height, Height{4});
}

}  // namespace
}  // namespace keelhold
