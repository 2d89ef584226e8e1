// A bay may be a file system of its own.

#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

#include "host/disks.hpp"
#include "unit/host/scratch.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

class LostFound : public testing::Test {
 protected:
  void SetUp() override {
    fs::create_directories(bay);
    ASSERT_EQ(::mkdir(lost_found.c_str(), 0700), 0);
  }

  const Scratch home;
  const HostDisks disks{home.path};
  const fs::path bay = disks.path(0);
  const fs::path lost_found = bay / "lost+found";
};

TEST_F(LostFound, ABayWithNothingElseIsEmpty) {
  EXPECT_TRUE(disks.is_empty(0));
}

TEST_F(LostFound, IsNoPlaceForAnIntruderToOutlastAWipe) {
  std::ofstream(lost_found / "payload") << "x";
  EXPECT_FALSE(disks.is_empty(0));
  EXPECT_TRUE(disks.wipe(0));
  EXPECT_TRUE(fs::is_empty(bay));
}

TEST_F(LostFound, AnAgentThatIsNotRootWipesAllElse) {
  if (::geteuid() != 0) GTEST_SKIP() << "only root can make a folder of root's";
  constexpr uid_t nobody = 65534;
  for (const fs::path& own : {home.path, bay.parent_path(), bay})
    ASSERT_EQ(::chown(own.c_str(), nobody, 0), 0);
  ASSERT_EQ(::seteuid(nobody), 0);
  EXPECT_TRUE(disks.is_empty(0));
  for (const char* name : {"lost+found", "fork"}) {
    std::ofstream(bay / "lease") << "x";
    fs::rename(lost_found, bay / name);  // as an intruder can
    EXPECT_TRUE(disks.wipe(0));
    EXPECT_TRUE(disks.is_empty(0));
  }
  ASSERT_EQ(::seteuid(0), 0);
  EXPECT_FALSE(fs::exists(bay / "lease"));
}

}  // namespace
}  // namespace keelhold
