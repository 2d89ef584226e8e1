#include "witness/copy_files.hpp"

#include <gtest/gtest.h>

#include <set>

#include "fakes/memory_files.hpp"

namespace keelhold {
namespace {

using Records = std::vector<Bytes>;

constexpr std::size_t page_bytes = 4 * kib;

Bytes record(u8 fill, std::size_t size = 100) {
  Bytes bytes(size, fill);
  return bytes;
}

struct CopiesOnDisk : testing::Test {
  Records found() { return CopyFiles::read(files, 0).value().take_records(); }

  // Two lists, so that the earlier is there to be mistaken for the later. The later is in copy-0a.
  void write_two_lists() {
    CopyFiles copy(files, 0);
    ASSERT_TRUE(copy.begin_list(record(1)) && copy.begin_list(record(2)));
    ASSERT_TRUE(copy.append(record(3)) && copy.append(record(4)));
  }

  fakes::MemoryFiles files;
};

TEST_F(CopiesOnDisk, KeepRecordsOfAnySizeThroughAPowerCut) {
  const Records records{record(1, 300 * kib), record(2, 0), record(3, 4049), record(4, 4050)};
  CopyFiles copy(files, 0);
  ASSERT_TRUE(copy.begin_list(records[0]));
  for (const Bytes& next : std::span(records).subspan(1)) ASSERT_TRUE(copy.append(next));
  files.cut_power();
  EXPECT_EQ(found(), records);
}

TEST_F(CopiesOnDisk, ARecordCostsOneWriteAndOneSync) {
  CopyFiles copy(files, 0);
  ASSERT_TRUE(copy.begin_list(record(1)));
  const std::size_t size = files.peek("copy-0b")->size();
  for (u8 turn = 0; turn < 60; ++turn) {
    files.fail_after(2);
    ASSERT_TRUE(turn % 25 == 24 ? copy.begin_list(record(turn, 7000)) : copy.append(record(turn, 1000)));
  }
  EXPECT_EQ(files.peek("copy-0a")->size(), size);
  EXPECT_EQ(files.peek("copy-0b")->size(), size);
}

// The process dies at any call, and the next may die before the power fails, too.
TEST(CopiesAfterAPowerCut, AreWhatWasAnsweredForOrWhatWasBeingWritten) {
  for (u64 seed = 0; seed < 300; ++seed) {
    fakes::Random random(seed);
    fakes::MemoryFiles files;
    std::set<Records> allowed{{}};
    u8 fill = 0;
    for (int process = 0; process < 6; ++process) {
      CopyFiles copy = CopyFiles::read(files, 0).value();
      Records list = copy.take_records();
      ASSERT_TRUE(allowed.contains(list)) << seed;
      ASSERT_TRUE(copy.make_durable() && files.sync_names());
      files.fail_after(random.below(14));
      for (bool is_first = true;; is_first = false) {
        const bool is_whole = is_first || random.percent(30);
        if (is_whole) list.clear();
        list.push_back(record(++fill, random.below(3 * page_bytes)));
        allowed.insert(list);
        if (!(is_whole ? copy.begin_list(list.back()) : copy.append(list.back()))) break;
        allowed = {list};
      }
      files.repair();
      if (random.percent(50)) files.cut_power(random);
    }
  }
}

TEST_F(CopiesOnDisk, WhatADeadProcessLeftUnsyncedIsSyncedBeforeItCounts) {
  CopyFiles copy(files, 0);
  ASSERT_TRUE(copy.begin_list(record(1)));
  files.fail_after(1);
  ASSERT_FALSE(copy.begin_list(record(2)));
  files.repair();
  CopyFiles next = CopyFiles::read(files, 0).value();
  ASSERT_EQ(next.take_records(), Records{record(2)});
  ASSERT_TRUE(next.make_durable());
  files.cut_power();
  EXPECT_EQ(found(), Records{record(2)});
}

TEST_F(CopiesOnDisk, DamageBeforeTheLastRecordLeavesNoCopyAndNotAnOldOne) {
  for (const u64 page : {0, 1}) {
    files.wipe();
    write_two_lists();
    files.flip_bit("copy-0a", 8 * (page * page_bytes + 60));
    EXPECT_EQ(found(), Records{}) << page;
  }
}

TEST_F(CopiesOnDisk, ARottenPageOfTheLastRecordIsRepairedAndNotTakenForATornWrite) {
  for (const Records& list : {Records{record(2)}, Records{record(2, 3 * page_bytes)},
                              Records{record(2), record(3)}, Records{record(2), record(3, 3 * page_bytes)}}) {
    // One page more is the parity.
    for (std::size_t page = 0; page < list.back().size() / page_bytes + 2; ++page) {
      files.wipe();
      CopyFiles copy(files, 0);
      ASSERT_TRUE(copy.begin_list(record(1)) && copy.begin_list(list.front()));
      ASSERT_TRUE(list.size() == 1 || copy.append(list.back()));
      files.cut_power();
      files.flip_bit("copy-0a", 8 * ((list.size() - 1 + page) * page_bytes + 60));
      EXPECT_EQ(found(), list) << page;
    }
  }
}

TEST_F(CopiesOnDisk, TheParityOfOneRecordRepairsNoOther) {
  CopyFiles copy(files, 0);
  ASSERT_TRUE(copy.begin_list(record(1, page_bytes)) && copy.append(record(2)));
  files.flip_bit("copy-0b", u64{8} * 60);
  EXPECT_EQ(found(), Records{});
}

TEST_F(CopiesOnDisk, NoRecordIsAnsweredForThatARestartWouldNotFind) {
  Bytes older;
  const std::vector<std::function<bool()>> mishaps{
      [&] { return files.remove("copy-0a").has_value(); },
      [&] { return files.remove("copy-0b").has_value(); },
      [&] { return files.open("copy-0a").value()->truncate(0).has_value(); },
      [&] { return files.open("copy-0b").value()->truncate(0).has_value(); },
      [&] { return files.open("copy-0b").value()->write(0, older).has_value(); },
      [&] { return write_atomically(files, "copy-0b", Bytes(*files.peek("copy-0b"))).has_value(); }};
  for (const auto& mishap : mishaps) {
    files.wipe();
    CopyFiles copy(files, 0);
    ASSERT_TRUE(copy.begin_list(record(1)));
    older = *files.peek("copy-0b");
    ASSERT_TRUE(copy.append(record(2)) && mishap());
    EXPECT_FALSE(copy.append(record(3))) << &mishap - mishaps.data();
    ASSERT_TRUE(copy.begin_list(record(4)));
    EXPECT_EQ(found(), Records{record(4)});
  }
}

TEST_F(CopiesOnDisk, AFileThatIsCutShortLeavesNoCopyAndNotAnOldOne) {
  // The second list is longer than the room that was written ahead.
  const Records later{record(2), record(3, 150 * kib), record(4)};
  CopyFiles copy(files, 0);
  ASSERT_TRUE(copy.begin_list(record(1)) && copy.begin_list(later[0]));
  ASSERT_TRUE(copy.append(later[1]) && copy.append(later[2]));
  const Bytes whole = *files.peek("copy-0a");
  for (std::size_t size = 0; size < whole.size(); size += page_bytes / 2) {
    files.put("copy-0a", Bytes(whole.begin(), whole.begin() + static_cast<std::ptrdiff_t>(size)));
    EXPECT_EQ(found(), size < 41 * page_bytes ? Records{} : later) << size;
  }
}

TEST_F(CopiesOnDisk, AFileThatGrowsIsNeverTakenForOneThatWasCutShort) {
  for (u64 seed = 0; seed < 200; ++seed) {
    fakes::Random random(seed);
    files.wipe();
    const Records before{record(1, 30 * page_bytes)};  // all but one page of the room
    ASSERT_TRUE(CopyFiles(files, 0).begin_list(record(9)));
    CopyFiles copy = CopyFiles::read(files, 0).value();
    ASSERT_TRUE(copy.begin_list(before[0]));
    files.fail_after(random.below(5));
    std::ignore = copy.append(record(2));
    files.repair();
    files.cut_power(random);
    EXPECT_TRUE(found() == before || found() == (Records{before[0], record(2)})) << seed;
  }
}

TEST_F(CopiesOnDisk, AMissingFileLeavesNoCopyAtAnyMomentOfTheNextWrite) {
  for (u64 changes = 0; changes < 10; ++changes) {
    files.wipe();
    write_two_lists();
    ASSERT_TRUE(files.remove("copy-0a") && files.sync_names());
    ASSERT_EQ(found(), Records{});
    files.fail_after(changes);
    std::ignore = CopyFiles::read(files, 0)->begin_list(record(5));
    files.repair();
    EXPECT_NE(found(), Records{record(1)}) << changes;
  }
}

TEST_F(CopiesOnDisk, AFailedReadIsNotTakenForALostCopy) {
  write_two_lists();
  for (int good_looks = 0; good_looks < 6; ++good_looks) {
    files.set_unreadable([left = good_looks]() mutable { return left-- == 0; });
    EXPECT_TRUE(is_unreadable(CopyFiles::read(files, 0))) << good_looks;
  }
}

// A hostile replica writes the pages of a far later list into its record, at every alignment.
TEST_F(CopiesOnDisk, NoRecordCanPassForPages) {
  fakes::MemoryFiles other;
  CopyFiles forged(other, 0);
  for (u8 lists = 0; lists < 10; ++lists) ASSERT_TRUE(forged.begin_list(record(9)));
  const ByteView page = ByteView(*other.peek("copy-0a")).first(page_bytes);
  for (std::size_t shift = page_bytes - 100; shift <= page_bytes; ++shift) {
    Bytes hostile(shift);
    hostile.insert(hostile.end(), page.begin(), page.end());
    CopyFiles copy(files, 0);
    ASSERT_TRUE(copy.begin_list(hostile) && copy.begin_list(record(1)) && copy.begin_list(record(2)));
    ASSERT_EQ(found(), Records{record(2)});
  }
}

}  // namespace
}  // namespace keelhold
