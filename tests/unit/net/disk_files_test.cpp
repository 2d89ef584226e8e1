#include "os/disk_files.hpp"

#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <atomic>
#include <fstream>

#include "fakes/test_cluster.hpp"
#include "loop_helpers.hpp"
#include "os/cluster_files.hpp"

namespace {
std::atomic<bool> fail_next_sync = false;
std::atomic<bool> fail_next_full_sync = false;
}  // namespace

extern "C" int fsync(int descriptor) {
  if (!fail_next_full_sync.exchange(false)) return static_cast<int>(syscall(SYS_fsync, descriptor));
  errno = EIO;
  return -1;
}

// Stands in for the C library's. Like the kernel, it reports a lost write once and then succeeds again.
extern "C" int fdatasync(int descriptor) {
  if (!fail_next_sync.exchange(false)) return static_cast<int>(syscall(SYS_fdatasync, descriptor));
  errno = EIO;
  return -1;
}

namespace keelhold {
namespace {

class OnDisk : public testing::Test {
 protected:
  TemporaryDirectory temporary;
  std::filesystem::path path = temporary.path() / "made" / "on demand";
  std::unique_ptr<Files> files = open_disk_files(path).value();
};

TEST_F(OnDisk, WhatWasWrittenIsReadAndNothingBeyondIt) {
  Bytes bytes(3 * mib + 5);
  fill_random(bytes);
  ASSERT_TRUE(files->create("data").value()->write(7, bytes));
  const auto file = files->open("data").value();
  EXPECT_EQ(file->read(7, bytes.size()), bytes);
  EXPECT_FALSE(file->read(8, bytes.size()));
  EXPECT_FALSE(file->read(0, ~std::size_t{0}));
  EXPECT_FALSE(file->read(~u64{0}, 2));
  ASSERT_TRUE(file->truncate(9));
  EXPECT_EQ(file->size(), 9U);
  EXPECT_EQ(files->create("data").value()->size(), 0U);
}

TEST_F(OnDisk, NamesAreListedInOrder) {
  for (const char* name : {"c", "a", "b"}) ASSERT_TRUE(files->create(name));
  ASSERT_TRUE(files->rename("a", "d") && files->remove("b") && files->sync_names());
  EXPECT_EQ(files->list(), (std::vector<std::string>{"c", "d"}));
  EXPECT_FALSE(files->open("a") || files->remove("a") || files->rename("a", "e"));
}

TEST_F(OnDisk, ALargeRemovedFileStaysWholeForWhoeverHasItOpen) {
  const Bytes bytes(20 * mib, 1);
  ASSERT_TRUE(write_atomically(*files, "large", bytes));
  const auto reader = open_disk_files(path).value()->open("large").value();
  ASSERT_TRUE(files->remove("large"));
  std::this_thread::sleep_for(200ms);  // time for the background to do its worst
  EXPECT_TRUE(reader->read(0, bytes.size()) == bytes);
}

TEST_F(OnDisk, AFailedSyncIsNeverForgotten) {
  const auto file = files->create("log").value();
  ASSERT_TRUE(file->write(0, Bytes{1}) && file->sync());
  fail_next_sync = true;
  EXPECT_FALSE(file->sync());
  EXPECT_FALSE(file->sync());
}

TEST_F(OnDisk, NamesAndNewDirectoriesAreReallySynced) {
  fail_next_full_sync = true;
  EXPECT_FALSE(files->sync_names());
  fail_next_full_sync = true;
  EXPECT_FALSE(open_disk_files(path / "new"));
  fail_next_full_sync = false;
}

TEST_F(OnDisk, AWriteThatOnlyPartlyFitsFails) {
  const auto write_past_the_limit = [&] {
    std::signal(SIGXFSZ, SIG_IGN);
    const rlimit limit{4 * kib, 4 * kib};
    setrlimit(RLIMIT_FSIZE, &limit);
    std::_Exit(files->create("log").value()->write(0, Bytes(5 * kib)) ? 0 : 7);
  };
  EXPECT_EXIT(write_past_the_limit(), testing::ExitedWithCode(7), "");
}

TEST_F(OnDisk, PlantedLinksAndPipesLeadNowhere) {
  std::ofstream(temporary.path() / "secret") << "key";
  std::filesystem::create_symlink(temporary.path() / "secret", path / "link");
  ASSERT_EQ(mkfifo((path / "pipe").c_str(), 0600), 0);
  for (const char* name : {"link", "pipe", "../../secret"})
    EXPECT_FALSE(files->open(name) || files->create(name)) << name;
  EXPECT_EQ(std::filesystem::file_size(temporary.path() / "secret"), 3U);
}

TEST_F(OnDisk, WhatIsMissingOrShortIsNotCalledUnreadable) {
  ASSERT_TRUE(write_atomically(*files, "short", Bytes(3)));
  std::filesystem::create_symlink("short", path / "link");
  std::filesystem::create_directory(path / "folder");
  for (const char* name : {"missing", "link", "folder"}) {
    const auto opened = files->open(name);
    EXPECT_TRUE(!opened && !is_unreadable(opened)) << name;
  }
  EXPECT_FALSE(is_unreadable(files->open("short").value()->read(0, 4)));
  EXPECT_EQ(files->list(), std::vector<std::string>{"short"});
}

TEST_F(OnDisk, WhatTheSystemRefusesToReadIsUnreadable) {
  ASSERT_TRUE(write_atomically(*files, "intact", Bytes(3)));
  const auto read_without_descriptors = [&] {
    const rlimit limit{0, 0};
    setrlimit(RLIMIT_NOFILE, &limit);
    std::_Exit(is_unreadable(read_whole(*files, "intact", 3)) && is_unreadable(files->list()) ? 7 : 0);
  };
  EXPECT_EXIT(read_without_descriptors(), testing::ExitedWithCode(7), "");
}

TEST_F(OnDisk, KeysAreStoredForTheirOwnerOnly) {
  const std::vector<KeySeed> seeds{{1}, {2}};
  ASSERT_TRUE(store_key_seeds(path / "keys" / "two", seeds));
  using std::filesystem::perms;
  EXPECT_EQ(std::filesystem::status(path / "keys" / "two").permissions(),
            perms::owner_read | perms::owner_write);
  EXPECT_EQ(load_key(path / "keys" / "two", 1).value().seed(), seeds[1]);
  EXPECT_FALSE(load_key(path / "keys" / "two", 2));
  ASSERT_TRUE(store_file(path / "odd", Bytes(33), Readers::owner));
  EXPECT_FALSE(load_key_seeds(path / "odd"));
}

TEST_F(OnDisk, OnlyAValidGenesisLoads) {
  const fakes::TestCluster keys;
  Genesis genesis = keys.cluster().genesis();
  ASSERT_TRUE(store_file(path / "genesis", encode(genesis), Readers::everyone));
  EXPECT_EQ(load_cluster(path / "genesis").value().id(), keys.cluster().id());
  genesis.seats.pop_back();
  ASSERT_TRUE(store_file(path / "genesis", encode(genesis), Readers::everyone));
  for (const auto& bad : {path / "genesis", path / "missing", path, std::filesystem::path("/dev/zero")}) {
    EXPECT_FALSE(load_cluster(bad)) << bad;
  }
}

TEST(Addresses, ParseOnlyInTheirOwnForm) {
  EXPECT_EQ(to_string(parse_address("127.0.3.1:7000").value()), "127.0.3.1:7000");
  for (const char* text :
       {"", "127.0.0.1", "127.0.0.1:", "127.0.0.1:65536", "host:1", "1.2.3.4:5x", "::1:7000", "[::1]",
        "[1.2.3.4]:5", "[]:1", "[:1", "255.255.255.255:1", "[fe80::1%eth0]:1"}) {
    EXPECT_FALSE(parse_address(text)) << text;
  }
}

TEST(Addresses, OfEitherFamilyHaveOneEncoding) {
  EXPECT_EQ(to_hex(encode(parse_address("127.0.3.1:7000").value())), "0103007f581b");
  EXPECT_EQ(parse_address("[::ffff:127.0.3.1]:7000").value(), parse_address("127.0.3.1:7000").value());
  for (const char* text : {"[2001:db8::10]:7000", "[::]:1", "[::1]:65535"})
    EXPECT_EQ(to_string(decode<Address>(encode(parse_address(text).value())).value()), text);
  Bytes bytes = encode(parse_address("[::1]:7000").value());
  EXPECT_EQ(to_hex(bytes), "ffffffff00000000000000000000000000000001581b");
  bytes[14] = bytes[15] = 0xff;
  EXPECT_FALSE(decode<Address>(bytes)) << "that is 0.0.0.1";
}

}  // namespace
}  // namespace keelhold
