#include <gmock/gmock.h>
#include <sys/stat.h>

#include <fstream>

#include "host/disks.hpp"
#include "storage/numbered_files.hpp"
#include "unit/host/scratch.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;
using testing::UnorderedElementsAre;

class SetAside : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(disks.claim(0)); }

  // Each file holds its own name.
  void write(const std::vector<std::string>& names) const {
    for (const std::string& name : names) std::ofstream(bay / name) << name;
  }

  std::vector<std::string> kept() const {
    std::vector<std::string> contents;
    for (const fs::path& file : fs::directory_iterator(scratch.path / "disks/set-aside"))
      std::ifstream(file) >> contents.emplace_back();
    return contents;
  }

  const Scratch scratch;
  const HostDisks disks{scratch.path};
  const fs::path bay = disks.path(0);
  const std::string log = numbered_name("log-", 2);
  const std::string checkpoint = numbered_name("checkpoint-", 7);
};

TEST_F(SetAside, AReplicasFilesAreKeptAndItsBayIsFreed) {
  write({"lease", log, checkpoint});
  EXPECT_EQ(disks.has_fork_notice(0), false);
  write({"fork"});
  EXPECT_EQ(disks.has_fork_notice(0), true);
  EXPECT_FALSE(disks.has_set_aside().value());
  EXPECT_EQ(disks.set_aside(0), 0U);
  EXPECT_THAT(kept(), UnorderedElementsAre("fork", "lease", log, checkpoint));
  EXPECT_TRUE(disks.has_set_aside().value());
  EXPECT_TRUE(disks.is_empty(0));
  EXPECT_EQ(disks.has_fork_notice(0), false);
}

TEST_F(SetAside, AFolderThatCannotBeReadMayKeepOne) {
  const Scratch other;
  EXPECT_EQ(HostDisks(other.path).has_set_aside(), false);
  fs::create_directory_symlink("disks", other.path / "disks");
  EXPECT_FALSE(HostDisks(other.path).has_set_aside().has_value());
}

TEST_F(SetAside, ABayThatLiesElsewhereIsCopiedAndStaysWhereItIs) {
  fs::rename(bay, scratch.path / "elsewhere");
  fs::create_directory_symlink(scratch.path / "elsewhere", bay);
  write({"fork", log});
  EXPECT_EQ(disks.set_aside(0), 0U);
  EXPECT_THAT(kept(), UnorderedElementsAre("fork", log));
  EXPECT_TRUE(fs::is_symlink(bay));
  EXPECT_TRUE(disks.is_empty(0));
}

TEST_F(SetAside, AnIntrudersJunkIsNotKept) {
  write({"fork", "payload", log});
  fs::create_symlink(scratch.path, bay / checkpoint);
  ASSERT_EQ(::mkfifo((bay / "lease").c_str(), 0600), 0);
  EXPECT_EQ(disks.set_aside(0), 3U);
  EXPECT_THAT(kept(), UnorderedElementsAre("fork", log));
}

// Each of the large files would fit alone. A log is worth more than a checkpoint, and a later one more still.
TEST_F(SetAside, NoMoreThanAQuarterOfTheRoomIsKept) {
  const std::string older_log = numbered_name("log-", 1);
  write({"fork", "lease", older_log, log, checkpoint});
  for (const std::string& name : {older_log, log, checkpoint})
    fs::resize_file(bay / name, fs::space(bay).available / 6);
  EXPECT_EQ(disks.set_aside(0), 2U);
  EXPECT_TRUE(fs::exists(scratch.path / "disks/set-aside" / log));
}

TEST_F(SetAside, LaterDisksAreKeptBesideTheFirstInWhatItLeaves) {
  const fs::path disks_folder = bay.parent_path();
  for (const std::size_t dropped : {0, 1}) {
    ASSERT_TRUE(disks.claim(0));
    write({"fork", log, checkpoint});
    fs::resize_file(bay / checkpoint, fs::space(bay).available * 9 / 40);
    EXPECT_EQ(disks.set_aside(0), dropped);
  }
  EXPECT_TRUE(fs::exists(disks_folder / "set-aside" / checkpoint));
  EXPECT_TRUE(fs::exists(disks_folder / "set-aside-2" / log));
  fs::remove_all(disks_folder / "set-aside");
  EXPECT_TRUE(disks.has_set_aside().value());
}

TEST_F(SetAside, AnIntrudersMarkThatIsNoneHoldsUpNoWipe) {
  ASSERT_EQ(::mkfifo((bay / "journal-mark").c_str(), 0600), 0);
  EXPECT_FALSE(disks.journal_mark(0).value());
  fs::remove(bay / "journal-mark");
  write({"journal-mark"});
  fs::permissions(bay / "journal-mark", fs::perms::none);
  EXPECT_FALSE(disks.journal_mark(0).value());
}

TEST_F(SetAside, NoMoreThan4096FilesAreKept) {
  write({"fork"});
  for (u64 number = 0; number < 4100; ++number) write({numbered_name("log-", number)});
  EXPECT_EQ(disks.set_aside(0), 5U);
  EXPECT_THAT(kept(), testing::Contains("fork"));
}

}  // namespace
}  // namespace keelhold
