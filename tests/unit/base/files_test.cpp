#include "base/files.hpp"

#include <gtest/gtest.h>

#include "fakes/memory_files.hpp"

namespace keelhold {
namespace {

TEST(AtomicWrites, LeaveTheOldOrTheNewWhereverThePowerFails) {
  const Bytes before(5000, 1);
  const Bytes after(9000, 2);
  std::size_t interrupted = 0;
  for (u64 seed = 0; seed < 200; ++seed) {
    fakes::MemoryFiles files;
    fakes::Random random{seed};
    files.put("state", before);
    files.fail_after(seed % 8);
    const bool confirmed = write_atomically(files, "state", after).has_value();
    files.cut_power(random);
    files.repair();
    const Bytes left = read_whole(files, "state", 1 * mib).value();
    EXPECT_TRUE(left == after || (!confirmed && left == before)) << seed;
    if (!confirmed) ++interrupted;
  }
  EXPECT_GT(interrupted, 0U);
  EXPECT_LT(interrupted, 200U);
}

TEST(WholeReads, RefuseAFileOverTheLimit) {
  fakes::MemoryFiles files;
  files.put("state", Bytes(10));
  EXPECT_TRUE(read_whole(files, "state", 10));
  EXPECT_FALSE(read_whole(files, "state", 9));
  EXPECT_FALSE(read_whole(files, "other", 10));
}

}  // namespace
}  // namespace keelhold
