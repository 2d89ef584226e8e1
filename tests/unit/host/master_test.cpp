#include "host/master.hpp"

#include <gtest/gtest.h>

#include "fakes/test_cluster.hpp"
#include "io/cluster_files.hpp"
#include "protocol/agent_messages.hpp"
#include "unit/host/scratch.hpp"

namespace keelhold {
namespace {

using fakes::TestCluster;

TEST(Masters, AHostFollowsOnlyTheOperatorsAndNeverGoesBack) {
  const Scratch scratch;
  const TestCluster keys;
  const auto admits = [&](const SigningKey& key, const SignedWardenList& shown) {
    return Master::load(keys.cluster(), 1, scratch.path)
        .value()
        .admits(key.public_key(), encode(WardenHello{keys.cluster().id(), shown}))
        .value();
  };
  const SignedWardenList first = keys.replace_warden(1);
  const SignedWardenList second = keys.replace_warden(1, first.list);
  EXPECT_TRUE(admits(TestCluster::warden_key(1), {}));
  EXPECT_FALSE(admits(TestCluster::warden_key(2), {}));
  EXPECT_FALSE(admits(TestCluster::later_warden_key(1, 1), {first.list, {first.signatures[0]}}));
  EXPECT_FALSE(admits(TestCluster::later_warden_key(2, 1), keys.replace_warden(2)));
  EXPECT_TRUE(admits(TestCluster::warden_key(1), {}));

  EXPECT_TRUE(admits(TestCluster::later_warden_key(1, 1), first));
  EXPECT_FALSE(admits(TestCluster::warden_key(1), {}));
  EXPECT_TRUE(admits(TestCluster::later_warden_key(1, 2), second));
  EXPECT_FALSE(admits(TestCluster::later_warden_key(1, 1), first));
}

TEST(Masters, AnUnreadableListDoesNotBringBackTheFirstWarden) {
  const Scratch scratch;
  const TestCluster keys;
  // A link to itself cannot be examined, even by root.
  std::filesystem::create_symlink(scratch.path / warden_list_name, scratch.path / warden_list_name);
  EXPECT_FALSE(Master::load(keys.cluster(), 1, scratch.path));
}

}  // namespace
}  // namespace keelhold
