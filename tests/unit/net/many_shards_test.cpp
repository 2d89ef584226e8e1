// A journal that is never pruned comes to have any number of shards. A replica must hear from all of them
// before its predecessor's disk is wiped.

#include <gtest/gtest.h>

#include "fakes/known_bug.hpp"
#include "fakes/test_cluster.hpp"
#include "net/mesh_directory.hpp"

namespace keelhold {
namespace {

class ManyShards : public testing::Test {
 protected:
  // Each in a bay of its own.
  Lease copy_of(u32 shard, Seat seat = 1) {
    Lease lease = keys.identity(seat, Role::vault, {++copies}).lease;
    lease.terms.slot = slot_of_shard(shard);
    lease.terms.addresses.peers.port = static_cast<u16>(20'000 + copies);
    return lease;
  }

  void offer(MeshDirectory& directory, const Lease& lease, bool dialled_here = false) {
    now += 10ms;
    const auto admission = directory.consider(lease, dialled_here, now);
    if (admission.displaced) directory.on_down(*admission.displaced, now);
    if (admission.admitted) directory.on_up(lease.terms.incarnation.value, lease, dialled_here, now);
  }

  std::size_t linked(u32 shards, u32 copies_of_each = 1) {
    MeshDirectory directory(keys.cluster(), keys.identity(0).lease, shards);
    for (u32 copy = 0; copy < shards * copies_of_each; ++copy) offer(directory, copy_of(copy % shards));
    return directory.peers().size();
  }

  bool dials(MeshDirectory& directory, const Lease& lease) {
    now += MeshDirectory::longest_redial_of_empty_host;
    const auto due = directory.take_due_dials(now);
    for (const auto& host : due) directory.on_dial_ended(host, now);
    return std::ranges::count(due, lease.terms.addresses.peers, &MeshDirectory::Host::second) > 0;
  }

  const fakes::TestCluster keys;
  Time now = fakes::start_of_time;
  u64 copies = 0;
};

TEST_F(ManyShards, ControlThoseOf180GBAtTheSamplePlansSizeAreAllLinked) {
  EXPECT_EQ(linked(11), 11U);
}

// 180 GB at the default of 2 GB; or, at the sample plan's 18 GB, after another week at 30,000 transfers a
// second.
TEST_F(ManyShards, NinetyAreAllLinked) {
  EXPECT_EQ(linked(90), 90U);
}

TEST_F(ManyShards, SoAreAThousandThatAreAllBeingRebuilt) {
  EXPECT_EQ(linked(1000, 2), 2000U);
}

// A fix must tell the directory that the journal has grown.
TEST_F(ManyShards, SoAreThoseThatAreMadeAfterTheReplicasGrant) {
  MeshDirectory directory(keys.cluster(), keys.identity(0).lease, 2);
  for (u32 shard = 0; shard < 150; ++shard) offer(directory, copy_of(shard));
  const KnownBug known("R86");
  EXPECT_EQ(directory.peers().size(), 150U);
}

TEST_F(ManyShards, AFaultyWardenGetsNoMoreLinksThanTheJournalWarrants) {
  MeshDirectory directory(keys.cluster(), keys.identity(0).lease, 10);
  for (u32 shard = 0; shard < 500; ++shard) offer(directory, copy_of(shard));
  EXPECT_EQ(directory.peers().size(),
            MeshDirectory::spare_vault_links_per_seat + 10 * MeshDirectory::links_per_shard);
}

TEST_F(ManyShards, ANewReplicaDialsAllThatItHearsOf) {
  MeshDirectory directory(keys.cluster(), keys.identity(0).lease, 300);
  const std::size_t listed = directory.take_due_dials(now).size();
  for (u32 shard = 0; shard < 300; ++shard) directory.learn(copy_of(shard));
  EXPECT_EQ(directory.take_due_dials(now).size(), 300U) << "besides " << listed;
}

TEST_F(ManyShards, AVaultHearsOfAndLinksToItsOwnShardAlone) {
  const Lease own = copy_of(7, 0);
  MeshDirectory vault(keys.cluster(), own, 90);
  MeshDirectory replica(keys.cluster(), keys.identity(0).lease, 90);
  for (u32 shard = 0; shard < 90; ++shard) {
    Lease lease = copy_of(shard);
    if (shard == 7) lease.terms.addresses.peers = keys.cluster().genesis().seats[1].vault_hosts[0];
    offer(vault, lease);
    offer(replica, lease);
  }
  ASSERT_EQ(vault.peers().size(), 1U);
  EXPECT_EQ(vault.peers().begin()->second.lease.terms.slot, 7);
  EXPECT_EQ(replica.news(own.terms), std::vector{vault.peers().begin()->second.lease});
}

TEST_F(ManyShards, AVaultStopsDiallingABayThatAnotherShardHasTaken) {
  MeshDirectory vault(keys.cluster(), copy_of(7, 0), 90);
  const Lease twin = copy_of(7);
  vault.learn(twin);
  Lease other = copy_of(8);
  other.terms.addresses = twin.terms.addresses;
  offer(vault, other);
  EXPECT_TRUE(dials(vault, twin)) << "a caller does not show who is at an address";
  offer(vault, other, true);
  EXPECT_FALSE(dials(vault, twin));
}

TEST_F(ManyShards, TheirCallsDoNotKeepTheirSeatsReplicaOut) {
  MeshDirectory directory(keys.cluster(), keys.identity(0).lease, 300);
  for (u32 shard = 0; shard < 300; ++shard) directory.consider(copy_of(shard), false, now);
  EXPECT_TRUE(directory.consider(keys.identity(1).lease, false, now).admitted);
}

}  // namespace
}  // namespace keelhold
