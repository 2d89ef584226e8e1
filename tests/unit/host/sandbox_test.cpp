#include "host/sandbox.hpp"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "host/disks.hpp"
#include "io/cluster_files.hpp"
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

  Scratch scratch_;
  fs::path genesis_ = scratch_.path / "genesis";
  fs::path warden_key_ = scratch_.path / "key";
  HostDisks disks_{scratch_.path};
  Image image_{scratch_.path / "images" / "intruder", {}, load_file(INTRUDER_PROGRAM, 64 * mib).value()};
  Sandbox sandbox_;
};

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
}

TEST_F(SandboxTest, LetsNoDiskBeMadeThatCannotBeWiped) {
  ASSERT_EQ(attempt("nest", disks_.path(0)), worked);
  const Expected<> wiped = disks_.wipe(0);
  EXPECT_TRUE(wiped) << wiped.error().message;
}

TEST_F(SandboxTest, AWipeLeavesNoTrapOnTheDisksOwnDirectory) {
  if (attempt("forbid", disks_.path(0)) != worked) GTEST_SKIP() << "this file system has no access lists";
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
