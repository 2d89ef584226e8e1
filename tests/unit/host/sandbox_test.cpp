#include "host/sandbox.hpp"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "host/disks.hpp"
#include "os/cluster_files.hpp"
#include "unit/host/scratch.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

constexpr int worked = 0;
constexpr int refused = 3;

class SandboxTest : public testing::Test {
 protected:
  void SetUp() override {
    // Asked apart from Sandbox, so that a mistake in that cannot pass for a limit of the system.
    if (std::system("bwrap --unshare-user --unshare-pid --ro-bind / / true") != 0) {
      GTEST_SKIP() << "THIS SYSTEM OFFERS NO SANDBOX";
    }
    ASSERT_FALSE(sandbox_.missing()) << sandbox_.missing()->message;
    for (const fs::path& file : {genesis_, warden_key_, image_.path, disks_.path(1) / "log"}) {
      ASSERT_TRUE(store_file(file, bytes_of("x"), Readers::everyone));
    }
  }

  Inmate start(const std::string& deed, const std::string& target, int output = -1) {
    const Descriptor lock = disks_.claim(0).value();
    return sandbox_.start(image_, {deed, target}, {genesis_, disks_.path(0), -1, output, lock.get()}).value();
  }

  int attempt(const std::string& deed, const std::string& target = "") {
    const Inmate inmate = start(deed, target);
    EXPECT_TRUE(inmate.child.wait(60s));
    return inmate.child.reap();
  }

  // Returns once it has done all that it can to outlive its parent.
  Inmate start_lingering() {
    const Pipe pipe = Pipe::open().value();
    Inmate inmate = start("linger", "", pipe.write.get());
    char sign = 0;
    EXPECT_EQ(::read(pipe.read.get(), &sign, 1), 1);
    return inmate;
  }

  int hoard(const std::string& what, const ResourceLimits& limits, const fs::path& disk = {}) {
    const CellStream stream = CellStream::open().value();
    const Cell cell{.disk = disk, .input = stream.inside.get(), .output = stream.inside.get()};
    const Inmate inmate = sandbox_.start(image_, {"hoard", what}, cell).value();
    char sign = 0;
    EXPECT_EQ(::read(stream.outside.get(), &sign, 1), 1);
    EXPECT_TRUE(inmate.limit(limits));
    EXPECT_EQ(::write(stream.outside.get(), &sign, 1), 1);
    EXPECT_TRUE(inmate.child.wait(60s));
    return inmate.child.reap();
  }

  Scratch scratch_;
  fs::path genesis_ = scratch_.path / "genesis";
  fs::path warden_key_ = scratch_.path / "key";
  HostDisks disks_{scratch_.path};
  Image image_{scratch_.path / "images" / "intruder", {}, load_file(INTRUDER_PROGRAM, 64 * mib).value()};
  Sandbox sandbox_;
};

TEST_F(SandboxTest, AStoreCannotBeLeased) {
  const auto try_lease = [&](const Cell& cell) {
    const Inmate inmate = sandbox_.start(image_, {"try-lease", disks_.path(1) / "log"}, cell).value();
    EXPECT_TRUE(inmate.child.wait(60s));
    return inmate.child.reap();
  };
  EXPECT_EQ(try_lease({.disk = disks_.path(1)}), worked);
  EXPECT_EQ(try_lease({.store = disks_.path(1)}), refused);
}

// The disk stands for a volume that is mounted on the store later, and so is not read-only.
TEST_F(SandboxTest, WhoeverReadsAStoreCanChangeNoFileOnAnyMount) {
  const Descriptor lock = disks_.claim(0).value();
  for (const char* deed : {"write", "empty", "rename", "delete"}) {
    const auto attempt_in = [&](const Cell& cell) {
      const Inmate inmate = sandbox_.start(image_, {deed, disks_.path(1) / "log"}, cell).value();
      EXPECT_TRUE(inmate.child.wait(60s));
      return inmate.child.reap();
    };
    EXPECT_EQ(attempt_in({.disk = disks_.path(1), .store = disks_.path(0)}), refused) << deed;
    EXPECT_EQ(attempt_in({.disk = disks_.path(1)}), worked) << deed;
  }
}

TEST_F(SandboxTest, AllowsWhatAReplicaNeeds) {
  EXPECT_EQ(attempt("read", genesis_), worked);
  EXPECT_EQ(attempt("thread"), worked);
  EXPECT_EQ(attempt("write", disks_.path(0) / "log"), worked);
  EXPECT_FALSE(disks_.is_empty(0));
}

TEST_F(SandboxTest, HidesKeysAndOtherDisks) {
  EXPECT_EQ(attempt("read", warden_key_), refused);
  EXPECT_EQ(attempt("read", disks_.path(1) / "log"), refused);
  EXPECT_EQ(attempt("read", disks_.path(0) / ".." / "1" / "log"), refused);
  EXPECT_EQ(attempt("read", fmt::format("/proc/{}/root{}", ::getpid(), warden_key_.string())), refused);
}

TEST_F(SandboxTest, LetsNothingButItsDiskBeChanged) {
  for (const fs::path& file :
       {genesis_, image_.path, scratch_.path / "new", fs::path("/usr/lib/keelhold-intruder")}) {
    EXPECT_EQ(attempt("write", file), refused) << file;
  }
}

TEST_F(SandboxTest, KeepsItFromOtherProcesses) {
  EXPECT_EQ(attempt("signal", std::to_string(::getpid())), refused);
  EXPECT_EQ(attempt("fork"), refused);
  EXPECT_EQ(attempt("unshare"), refused);
  EXPECT_EQ(attempt("own-descriptors"), refused);
}

TEST_F(SandboxTest, RefusesCallsThatAreNotListed) {
  EXPECT_EQ(attempt("call", std::to_string(SYS_fsync)), worked);
  for (const long call :
       {SYS_splice, SYS_vmsplice, SYS_tee, SYS_sendfile, SYS_sendmsg, SYS_sendmmsg, SYS_ioctl,
        SYS_memfd_create, SYS_fallocate, SYS_flock, SYS_linkat, SYS_fchmod, SYS_shmget, SYS_inotify_init1,
        SYS_socketpair, SYS_setsockopt, SYS_prlimit64, SYS_setpriority}) {
    EXPECT_EQ(attempt("call", std::to_string(call)), refused) << "system call " << call;
  }
  EXPECT_EQ(attempt("socket", std::to_string(SOCK_STREAM)), worked);
  EXPECT_EQ(attempt("socket", std::to_string(SOCK_DGRAM)), refused);
  EXPECT_EQ(attempt("choose-linger", "a connection"), refused);
}

TEST_F(SandboxTest, LetsNoCodeBeLoadedOnceSealed) {
  for (const char* how : {"exec", "map", "map-file", "protect"}) {
    EXPECT_EQ(attempt("load", how), worked) << how;
    EXPECT_EQ(attempt("load-sealed", how), refused) << how;
  }
}

TEST_F(SandboxTest, LimitsMemoryAndFiles) {
  ASSERT_TRUE(disks_.claim(0));
  const std::pair<std::string, ResourceLimits> cases[] = {{"memory", {.memory = 50 * mib}},
                                                          {"files", {.open_files = 50}},
                                                          {disks_.path(0) / "log", {.file_size = 50 * mib}}};
  for (const auto& [what, limits] : cases) {
    EXPECT_EQ(hoard(what, {}, disks_.path(0)), worked) << what;
    EXPECT_EQ(hoard(what, limits, disks_.path(0)), refused) << what;
  }
  EXPECT_EQ(attempt("share"), refused);
}

TEST_F(SandboxTest, KeepsItFromWhatTheKernelCountsByUserOrByHost) {
  EXPECT_EQ(attempt("poll", "7"), worked);
  EXPECT_EQ(attempt("poll", "8"), refused);
  EXPECT_EQ(attempt("signal-itself", std::to_string(SIGABRT)), worked);
  EXPECT_EQ(attempt("signal-itself", std::to_string(SIGRTMIN)), refused);
  EXPECT_EQ(attempt("huge-page"), refused);
  for (const long call : {SYS_dup, SYS_dup3, SYS_pipe2, SYS_mknodat, SYS_pselect6, SYS_timer_create,
                          SYS_rt_sigqueueinfo, SYS_rt_tgsigqueueinfo, SYS_mq_open, SYS_add_key, SYS_io_setup,
                          SYS_io_uring_setup, SYS_fanotify_init}) {
    EXPECT_EQ(attempt("call", std::to_string(call)), refused) << "system call " << call;
  }
}

TEST_F(SandboxTest, LimitsThreads) {
  const auto is_limited = [&] {
    // The kernel does not hold root to this limit.
    constexpr uid_t nobody = 65534;
    if (::getuid() == 0 && (::setgid(nobody) != 0 || ::setuid(nobody) != 0)) return false;
    return hoard("threads", {}) == worked && hoard("threads", {.threads = 50}) == refused;
  };
  EXPECT_EXIT(std::_Exit(is_limited() ? 0 : 1), testing::ExitedWithCode(0), "");
}

TEST_F(SandboxTest, LetsNoDiskBeMadeThatCannotBeWiped) {
  ASSERT_EQ(attempt("nest", disks_.path(0)), worked);
  const Expected<> wiped = disks_.wipe(0);
  EXPECT_TRUE(wiped) << wiped.error().message;
}

TEST_F(SandboxTest, AWipeLeavesNoTrapOnTheDisksOwnDirectory) {
  EXPECT_EQ(attempt("forbid", disks_.path(0)), refused);
  // So the trap is laid from outside, as on a host that has no sandbox.
  const ProcessHandle bare = spawn({INTRUDER_PROGRAM, {"intruder", "forbid", disks_.path(0)}}).value();
  ASSERT_TRUE(bare.wait(60s));
  if (bare.reap() != worked) GTEST_SKIP() << "this file system has no access lists";
  ASSERT_TRUE(disks_.wipe(0));
  EXPECT_EQ(attempt("write", disks_.path(0) / "log"), worked);
  EXPECT_EQ(attempt("read", disks_.path(0) / "log"), worked);
}

TEST_F(SandboxTest, NamesTheImagesOwnProcess) {
  const Inmate inmate = start_lingering();
  const ProcessHandle process = ProcessHandle::open(inmate.pid()).value();
  EXPECT_EQ(fs::read_symlink(fmt::format("/proc/{}/exe", process.pid())).string().find(image_.path), 0U);
  EXPECT_FALSE(disks_.claim(0));
  process.signal(SIGKILL);
  ASSERT_TRUE(inmate.child.wait(60s));
  EXPECT_EQ(describe_exit(inmate.child.reap()), "killed by signal 9");
}

TEST_F(SandboxTest, LeavesNothingBehindWhenItsStarterDies) {
  std::optional<ProcessHandle> process;
  std::thread([&] { process = ProcessHandle::open(start_lingering().pid()).value(); }).join();
  EXPECT_TRUE(process->wait(60s));
  EXPECT_TRUE(disks_.claim(0));
}

TEST(HostDisks, WipingABayThatWasNeverMadeNeedsNoSpace) {
  const Scratch scratch;
  const HostDisks disks(scratch.path);
  EXPECT_TRUE(disks.wipe(0));
  EXPECT_TRUE(fs::is_empty(scratch.path));
}

TEST(HostDisks, AWipeEmptiesItsOwnDiskAndFollowsNoLink) {
  const Scratch scratch;
  const HostDisks disks(scratch.path);
  const fs::path outside = disks.path(1) / "log";
  ASSERT_TRUE(store_file(outside, bytes_of("kept"), Readers::owner));
  ASSERT_TRUE(store_file(disks.path(0) / "deep" / "large", Bytes(20 * mib, 1), Readers::owner));
  fs::create_symlink(outside, disks.path(0) / "to-file");
  fs::create_directory_symlink(disks.path(1), disks.path(0) / "to-directory");
  fs::create_hard_link(outside, disks.path(0) / "same-file");
  ASSERT_TRUE(disks.wipe(0));
  EXPECT_TRUE(disks.is_empty(0));
  EXPECT_EQ(fs::file_size(outside), 4U);
}

TEST(HostDisks, AWipeDoesNotPauseForFilesThatAreOnlyHoles) {
  constexpr int files = 1000;
  const Scratch scratch;
  const HostDisks disks(scratch.path);
  ASSERT_TRUE(disks.claim(0));
  for (int number = 0; number < files; ++number) {
    const fs::path file = disks.path(0) / std::to_string(number);
    std::ofstream{file};
    fs::resize_file(file, 2 * mib);
  }
  const auto pauses = [] {
    rusage usage{};
    ::getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_nvcsw;
  };
  const long before = pauses();
  ASSERT_TRUE(disks.wipe(0));
  EXPECT_LT(pauses() - before, files);
}

}  // namespace
}  // namespace keelhold
