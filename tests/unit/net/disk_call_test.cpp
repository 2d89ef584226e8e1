#include "os/disk_call.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <sys/fanotify.h>

#include <thread>

#include "loop_helpers.hpp"
#include "os/descriptor.hpp"
#include "os/disk_files.hpp"

namespace keelhold {
namespace {

using namespace std::chrono_literals;

TEST(DiskCalls, HangOnlyWhileTheyMakeNoProgress) {
  {
    DiskCall call;
    std::this_thread::sleep_for(1100ms);
    EXPECT_TRUE(DiskCall::hangs(1s));
    call.on_progress();
    EXPECT_FALSE(DiskCall::hangs(1s));
  }
  EXPECT_FALSE(DiskCall::hangs(0s));
}

// The kernel holds the call until a watcher of `path` answers, or goes.
void expect_to_be_timed(const std::filesystem::path& path, u64 events, const std::function<void()>& call) {
  Descriptor watcher(fanotify_init(FAN_CLASS_CONTENT | FAN_CLOEXEC, O_RDONLY));
  if (!watcher || fanotify_mark(watcher.get(), FAN_MARK_ADD, events, AT_FDCWD, path.c_str()) != 0)
    GTEST_SKIP() << "needs the right to hold up access to a file";
  std::thread caller(call);
  pollfd held{watcher.get(), POLLIN, 0};
  EXPECT_EQ(poll(&held, 1, patience / 1ms), 1);
  EXPECT_TRUE(DiskCall::hangs(-DiskCall::grace_for_reads));
  watcher = {};
  caller.join();
  EXPECT_FALSE(DiskCall::hangs(-DiskCall::grace_for_reads));
}

TEST(DiskCalls, AReadAnOpenAndAListingAreTimedToo) {
  const TemporaryDirectory directory;
  const auto files = open_disk_files(directory.path()).value();
  ASSERT_TRUE(files->create("a").value()->write(0, Bytes(10)));
  expect_to_be_timed(directory.path() / "a", FAN_ACCESS_PERM,
                     [&] { EXPECT_TRUE(files->open("a").value()->read(0, 10)); });
  expect_to_be_timed(directory.path() / "a", FAN_OPEN_PERM, [&] { EXPECT_TRUE(files->open("a")); });
  expect_to_be_timed(directory.path(), FAN_OPEN_PERM | FAN_ONDIR, [&] { EXPECT_TRUE(files->list()); });
}

}  // namespace
}  // namespace keelhold
