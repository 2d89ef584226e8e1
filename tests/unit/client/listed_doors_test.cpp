// Where a gateway looks for doors, once they have moved.

#include <gmock/gmock.h>

#include "client/core/endpoint_discovery.hpp"
#include "client/core/trust.hpp"
#include "fakes/delegations.hpp"
#include "fakes/fake_runtime.hpp"

namespace keelhold {
namespace {

using testing::ElementsAre;

TEST(ListedDoors, AreThoseOfTheNewestAuthenticListAndEachListIsSavedOnce) {
  Cluster cluster = fakes::TestCluster({.door_hosts = 1}).cluster();
  const SignedAddressList list = fakes::address_list(cluster, 2);
  const auto door_of = [&](Seat seat) { return list.list.seats[seat].door_hosts[0].door; };
  cluster.give_doors({door_of(1)});
  Trust trust(cluster);
  std::vector<u64> saved;
  trust.on_new_addresses = [&](const SignedAddressList& newer) { saved.push_back(newer.list.number); };
  SignedAddressList forged = list;
  forged.list.number = 9;
  EXPECT_FALSE(trust.learn(forged));
  EXPECT_THAT(trust.listed_doors(0), ElementsAre(door_of(1)));
  for (const u64 number : {2, 2, 1}) EXPECT_TRUE(trust.learn(fakes::address_list(cluster, number)));
  EXPECT_THAT(saved, ElementsAre(2));
  EXPECT_THAT(trust.listed_doors(0), ElementsAre(door_of(0)));
}

TEST(ListedDoors, AreTriedBeforeThoseOfTheGenesisFile) {
  const Cluster cluster = fakes::TestCluster({.door_hosts = 3}).cluster();
  const Address listed = fakes::address_list(cluster, 1).list.seats[0].door_hosts[0].door;
  fakes::Scheduler scheduler;
  fakes::FakeRuntime runtime(scheduler);
  EndpointDiscovery discovery(cluster.hosts_of(0), runtime);
  ASSERT_TRUE(discovery.next());
  discovery.set_listed({listed});
  for (int sweep = 0; sweep < 20; ++sweep, discovery.end_sweep()) {
    EXPECT_EQ(discovery.next(), listed);
    EXPECT_TRUE(discovery.next());
  }
}

}  // namespace
}  // namespace keelhold
