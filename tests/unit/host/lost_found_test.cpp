#include <gtest/gtest.h>

#include "fakes/known_bug.hpp"
#include "host/disks.hpp"
#include "unit/host/scratch.hpp"

namespace keelhold {
namespace {

TEST(LostFound, ABayWithNothingElseIsEmpty) {
  const Scratch home;
  const HostDisks disks(home.path);
  ASSERT_TRUE(disks.claim(0));
  ASSERT_TRUE(disks.is_empty(0));
  ASSERT_TRUE(std::filesystem::create_directory(disks.path(0) / "lost+found"));
  const KnownBug known("R736");
  EXPECT_TRUE(disks.is_empty(0));
}

}  // namespace
}  // namespace keelhold
