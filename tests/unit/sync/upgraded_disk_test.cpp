// A first disk that an upgrade wrote passes for one only with the state that the operators signed.

#include <gtest/gtest.h>

#include "execution/state_machine.hpp"
#include "fakes/fake_runtime.hpp"
#include "fakes/memory_files.hpp"
#include "fakes/test_cluster.hpp"
#include "storage/checkpoint_file.hpp"
#include "storage/disk_claim.hpp"
#include "storage/first_disk.hpp"

namespace keelhold {
namespace {

class UpgradedDisks : public testing::Test {
 protected:
  UpgradedDisks() {
    proof.terms.checkpoint = digest_of(manifest_of(proof.terms.first_height(), pages_at(Epoch{3})));
    for (u16 index = 0; index < 2; ++index) {
      const Digest subject = founding_subject(digest_of(proof.terms), proof.encoded_images);
      proof.signatures.push_back({index, cluster.sign(fakes::TestCluster::operator_key(index), subject)});
    }
  }

  Snapshot pages_at(Epoch epoch) const {
    Ledger ledger = Ledger::open(cluster, keys.gateway_keys());
    BlockHeader last = proof.terms.last;
    last.epoch = epoch;
    return StateMachine::snapshot_after(last, Roster(cluster.seats(), Incarnation{1'000'005}), ledger);
  }

  bool passes(const Snapshot& pages) {
    files.wipe();
    EXPECT_TRUE(format_upgraded_disk(cluster, 0, proof, pages, files));
    return screen_unused_disk(cluster, files).has_value();
  }

  const fakes::TestCluster keys;
  const Cluster& cluster = keys.cluster();
  UpgradeProof proof{
      {.last = {.height = {70}, .epoch = {3}, .roster = Roster(cluster.seats(), Incarnation{5})}}};
  fakes::MemoryFiles files;
};

TEST_F(UpgradedDisks, HoldOnlyTheStateThatTheMotionNames) {
  EXPECT_TRUE(passes(pages_at(Epoch{3})));
  EXPECT_FALSE(passes(pages_at(Epoch{4})));
}

TEST_F(UpgradedDisks, NeedEnoughOperatorsSignaturesOnThatVeryState) {
  const UpgradeProof good = proof;
  proof.signatures.pop_back();
  EXPECT_FALSE(passes(pages_at(Epoch{3})));
  proof = good;
  proof.terms.checkpoint = digest_of(manifest_of(proof.terms.first_height(), pages_at(Epoch{4})));
  EXPECT_FALSE(passes(pages_at(Epoch{4})));
}

TEST_F(UpgradedDisks, AreKeptUnclaimedOnlyByTheIncarnationThatTheMotionSeats) {
  for (const u64 incarnation : {1, 1'000'005, 1'000'006}) {
    fakes::Scheduler scheduler;
    fakes::FakeRuntime runtime(scheduler);
    Verifier verifier(cluster);
    ASSERT_TRUE(passes(pages_at(Epoch{3})));
    ASSERT_TRUE(claim_disk(verifier, keys.identity(0, Role::replica, {incarnation}), false, runtime, files));
    EXPECT_EQ(CheckpointFile::open(files, Height{71}).has_value(), incarnation == 1'000'005);
  }
}

}  // namespace
}  // namespace keelhold
