#include <gtest/gtest.h>

#include "fakes/test_cluster.hpp"
#include "net/mesh_directory.hpp"

namespace keelhold {
namespace {

class VaultLinks : public testing::Test {
 protected:
  // Each is a later incarnation, at an address of its own.
  Lease next_vault(Seat seat) {
    Lease lease = keys.identity(seat, Role::vault, {++vaults}).lease;
    lease.terms.addresses.peers.port = static_cast<u16>(20'000 + vaults);
    return lease;
  }

  void offer(MeshDirectory& directory, const Lease& lease) {
    now += 10ms;
    const auto admission = directory.consider(lease, false, now);
    if (admission.displaced) directory.on_down(*admission.displaced, now);
    if (admission.admitted) directory.on_up(lease.terms.incarnation.value, lease, false, now);
  }

  const fakes::TestCluster keys{{.vault_hosts = 2}};
  Time now = fakes::start_of_time;
  u64 vaults = 1;
};

TEST_F(VaultLinks, AFaultyWardenGetsAFewAndCrowdsOutNoOtherSeat) {
  MeshDirectory directory(keys.cluster(), keys.identity(0).lease);
  offer(directory, next_vault(2));
  for (int offered = 0; offered < 500; ++offered) offer(directory, next_vault(1));
  EXPECT_EQ(directory.peers().size(), 1 + MeshDirectory::vault_links_per_seat);
}

TEST_F(VaultLinks, AVaultDialsEverySeatsVaultHostsAndTakesTheirCalls) {
  MeshDirectory directory(keys.cluster(), next_vault(0));
  const auto due = directory.take_due_dials(now);
  for (Seat seat = 1; seat < 4; ++seat) {
    EXPECT_EQ(std::ranges::count(due, keys.cluster().genesis().seats[seat].vault_hosts.at(1),
                                 &MeshDirectory::Host::second),
              1);
    offer(directory, next_vault(seat));
  }
  EXPECT_EQ(directory.peers().size(), 3U);
}

TEST_F(VaultLinks, TheirCallsDoNotKeepTheirSeatsReplicaOut) {
  MeshDirectory directory(keys.cluster(), keys.identity(0).lease);
  for (int call = 0; call < 300; ++call) directory.consider(next_vault(1), false, now);
  EXPECT_TRUE(directory.consider(keys.identity(1).lease, false, now).admitted);
}

}  // namespace
}  // namespace keelhold
