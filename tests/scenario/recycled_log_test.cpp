// A log file that is written over a dropped one, as a replica and as `recover` read it.

#include <gtest/gtest.h>

#include "disaster/log_scan.hpp"
#include "fakes/fake_runtime.hpp"
#include "fakes/memory_files.hpp"
#include "storage/log.hpp"
#include "storage/numbered_files.hpp"

namespace keelhold {
namespace {

class RecycledLogs : public testing::Test {
 protected:
  // The old file's frames lie exactly where the new one's will.
  RecycledLogs() {
    runtime.drive([this] { return log.poll(); });
    log.start_file({}, {});
    for (u64 height = 1; height <= 200; ++height) vote(height);
    log.append(ExecutedBlock{{.height = {1}}});
    log.start_file({.executed = {1}}, {});
    vote(201);
  }

  void vote(u64 height) {
    const LogMark mark = log.append(Reservation{.through = {height}});
    runtime.wake();
    EXPECT_TRUE(scheduler.run_until([&] { return log.is_synced(mark); }, 1s));
  }

  void begin_third_file() {
    log.drop_through(Height{1});
    scheduler.run_for(100ms);
    log.start_file({.executed = {1}}, {});
    vote(1000);
  }

  Bytes third() const { return *files.peek(third_name); }
  Expected<Log::Votes> read_again() { return Log(runtime, files).read(); }

  std::optional<LogFlaw::Kind> flaw_for_recover() {
    const auto file = files.open(third_name).value();
    return scan_log(*file, file->size().value(), [](const auto&...) { return true; }).flaw;
  }

  const std::string third_name = numbered_name(log_prefix, 3);
  fakes::Scheduler scheduler;
  fakes::FakeRuntime runtime{scheduler};
  fakes::MemoryFiles files;
  Log log{runtime, files};
};

TEST_F(RecycledLogs, TheDroppedFileIsUsedAgainAndShowsNoneOfItsOldVotes) {
  const Bytes old = *files.peek(numbered_name(log_prefix, 1));
  begin_third_file();
  files.cut_power();
  ASSERT_EQ(third().size(), old.size());
  EXPECT_TRUE(std::ranges::equal(ByteView(third()).subspan(8 * kib), ByteView(old).subspan(8 * kib)));
  EXPECT_EQ(files.names().size(), 2U);
  EXPECT_EQ(read_again().value().records.size(), 1U);
  EXPECT_EQ(flaw_for_recover(), std::nullopt);
}

TEST_F(RecycledLogs, AWriteThatTearsAnywhereLosesOnlyItself) {
  const Bytes old = *files.peek(numbered_name(log_prefix, 1));
  begin_third_file();
  const Bytes before = third();
  vote(1001);
  const Bytes after = third();
  const auto first = std::ranges::mismatch(before, after).in1 - before.begin();
  for (auto end = first; end < first + 200; ++end) {
    Bytes torn = old;
    std::copy_n(after.begin(), end, torn.begin());
    files.put(third_name, torn);
    const std::vector<OrderingRecord> votes = read_again().value().records;
    ASSERT_FALSE(votes.empty()) << end;
    for (const OrderingRecord& one : votes)
      EXPECT_GE(std::get<Reservation>(one).through, Height{1000}) << end;
  }
}

TEST_F(RecycledLogs, AnEndMarkThatComesBackBeforeALaterFrameIsDamage) {
  begin_third_file();
  const Bytes before = third();
  vote(1001);
  vote(1002);
  Bytes damaged = third();
  const auto mark = std::ranges::mismatch(before, damaged).in1 - before.begin();
  std::copy_n(before.begin() + mark, FrameHeader::encoded_bytes, damaged.begin() + mark);
  files.put(third_name, damaged);
  EXPECT_FALSE(read_again());
  EXPECT_EQ(flaw_for_recover(), LogFlaw::Kind::damaged);
}

TEST_F(RecycledLogs, ItIsIntactAtEverySizeAsItOutgrowsTheOldFile) {
  begin_third_file();
  const std::size_t old_size = third().size();
  u64 votes = 1;
  for (; third().size() < old_size + 8 * kib; votes += 100) {
    for (int count = 1; count < 100; ++count) log.append(Reservation{});
    vote(1000 + votes);
    ASSERT_EQ(flaw_for_recover(), std::nullopt) << votes;
  }
  EXPECT_EQ(read_again().value().records.size(), votes);
}

TEST_F(RecycledLogs, AFileThatIsStillBeingReadIsNotWrittenOver) {
  const Log::StoredBlock held = *log.find(Height{1});
  const Bytes old = *files.peek(numbered_name(log_prefix, 1));
  begin_third_file();
  EXPECT_EQ(held.handle->file->read(0, old.size()).value(), old);
}

}  // namespace
}  // namespace keelhold
