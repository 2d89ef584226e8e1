// A founding's plan is signed, so whatever its release accepted must stay acceptable.

#include "cluster/deploy.hpp"
#include "unit/format1/fixture.hpp"

namespace keelhold {
namespace {

TEST(OldPlans, MayUseThePortThatAWitnessWouldTake) {
  const Fixture fixture("many-machines");
  ClusterPlan plan = load_plan(fixture.home / "cluster/cluster.toml").value();
  Genesis genesis = fixture.cluster.genesis();
  for (std::vector<Address>* hosts : {&plan.seats[0].vault_hosts, &genesis.seats[0].vault_hosts})
    hosts->at(1) = {hosts->at(0).ip, static_cast<u16>(hosts->at(0).port + 3)};
  const Cluster cluster = Cluster::from(genesis).value();
  const PublicKey console = plan.keys.value_or(PlanKeys{}).console;
  EXPECT_TRUE(configure_seats(cluster, plan, console));
  plan.format = 2;
  EXPECT_FALSE(configure_seats(cluster, plan, console));
}

}  // namespace
}  // namespace keelhold
