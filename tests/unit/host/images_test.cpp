#include "host/images.hpp"

#include <gtest/gtest.h>

#include "fakes/test_cluster.hpp"
#include "io/cluster_files.hpp"
#include "unit/host/scratch.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;
using fakes::TestCluster;

class ImagesTest : public testing::Test {
 protected:
  Expected<> approve(const std::string& variant,
                     const std::vector<SigningKey>& keys = {TestCluster::operator_key(0),
                                                            TestCluster::operator_key(1)}) {
    const fs::path source = scratch_.path / variant;
    for (const char* program : {"keelhold-replica", "keelhold-vault"}) {
      KEELHOLD_TRY(store_file(source / variant / program, bytes_of(variant + program), Readers::everyone));
    }
    Approval approval{file_images(cluster_.cluster(), source, store_).value()};
    for (u16 index = 0; index < keys.size(); ++index) {
      approval.signatures.push_back({index, cluster_.cluster().sign(keys[index], digest_of(approval.list))});
    }
    return install_approval(cluster_.cluster(), approval, store_);
  }

  ApprovedImages start_host() { return {cluster_.cluster(), store_, scratch_.path / "memory"}; }

  Scratch scratch_;
  TestCluster cluster_;
  fs::path store_ = scratch_.path / "store";
};

TEST_F(ImagesTest, AChangedImageIsNotStarted) {
  ASSERT_TRUE(approve("one"));
  ApprovedImages images = start_host();
  ASSERT_TRUE(images.refresh());
  const Image image = images.load("one", Role::replica).value();
  ASSERT_TRUE(store_file(image.path, bytes_of("changed"), Readers::everyone));
  EXPECT_FALSE(images.load("one", Role::replica));
  EXPECT_TRUE(images.load("one", Role::vault));
  EXPECT_FALSE(images.load("another", Role::vault));
}

TEST_F(ImagesTest, TooFewOperatorsApproveNothing) {
  EXPECT_FALSE(approve("one", {TestCluster::operator_key(0), TestCluster::warden_key(0)}));
  Approval approval{{7, {{"one"}}}};
  const OperatorSignature signature{
      0, cluster_.cluster().sign(TestCluster::operator_key(0), digest_of(approval.list))};
  approval.signatures = {signature, signature};
  ASSERT_TRUE(store_file(store_ / "approved", encode(approval), Readers::everyone));
  ApprovedImages images = start_host();
  EXPECT_FALSE(images.refresh());
  EXPECT_TRUE(images.list().variants.empty());
}

TEST_F(ImagesTest, AHostNeverGoesBackToAnOlderList) {
  ASSERT_TRUE(approve("old"));
  fs::copy(store_, scratch_.path / "earlier", fs::copy_options::recursive);
  ASSERT_TRUE(approve("new"));
  ASSERT_TRUE(start_host().refresh());
  fs::copy(scratch_.path / "earlier", store_,
           fs::copy_options::recursive | fs::copy_options::overwrite_existing);
  ApprovedImages images = start_host();
  ASSERT_TRUE(images.refresh());
  EXPECT_FALSE(images.load("old", Role::replica));
  EXPECT_TRUE(images.load("new", Role::replica));
}

TEST_F(ImagesTest, AHostThatCannotReadItsLastListTakesNoOlderOne) {
  ASSERT_TRUE(approve("old"));
  fs::copy(store_ / "approved", scratch_.path / "earlier");
  ASSERT_TRUE(approve("new"));
  ASSERT_TRUE(start_host().refresh());
  fs::copy(scratch_.path / "earlier", store_ / "approved", fs::copy_options::overwrite_existing);
  // A link to itself cannot be opened, even by root.
  const fs::path memory = scratch_.path / "memory";
  fs::rename(memory, scratch_.path / "away");
  fs::create_symlink(memory, memory);
  ApprovedImages images = start_host();
  EXPECT_FALSE(images.refresh());
  EXPECT_TRUE(images.list().variants.empty());
  fs::rename(scratch_.path / "away", memory);
  ASSERT_TRUE(images.refresh());
  EXPECT_TRUE(images.load("new", Role::replica));
}

}  // namespace
}  // namespace keelhold
