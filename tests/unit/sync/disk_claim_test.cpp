#include "storage/disk_claim.hpp"

#include <gtest/gtest.h>

#include "fakes/fake_runtime.hpp"
#include "fakes/memory_files.hpp"
#include "fakes/test_cluster.hpp"
#include "storage/checkpoint_file.hpp"
#include "storage/first_disk.hpp"

namespace keelhold {
namespace {

TEST(DiskClaims, OnlyTheFirstIncarnationKeepsAFirstStateThatNobodyHasClaimed) {
  for (const Incarnation incarnation : {first_incarnation, Incarnation{9}}) {
    const fakes::TestCluster keys;
    fakes::Scheduler scheduler;
    fakes::FakeRuntime runtime(scheduler);
    fakes::MemoryFiles files;
    Verifier verifier(keys.cluster());
    Ledger ledger = Ledger::open(keys.cluster(), keys.gateway_keys());
    ASSERT_TRUE(format_first_disk(keys.cluster(), 0, ledger, files));
    ASSERT_TRUE(claim_disk(verifier, keys.identity(0, Role::replica, incarnation), false, runtime, files));
    EXPECT_EQ(CheckpointFile::open(files, Height{}).has_value(), incarnation == first_incarnation);
  }
}

}  // namespace
}  // namespace keelhold
