// A door that never serves is given up, also while f other seats are down.

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

class MuteDoors : public Scenario, public testing::WithParamInterface<bool> {};

// docs/internals/rebuilds.md: "One that does not serve for 15 s while the cluster does is given up too, and
// the next avoids its host."
TEST_P(MuteDoors, ASuccessorThatReachesNoReplicaIsGivenUp) {
  constexpr Seat seat = 0;
  Plan plan = calm_plan(
      {.opening = {.accounts = 4, .gateways = 2, .institutions = 2, .balance = 1000}, .door_hosts = 3}, 2min);
  plan.wardens.doors = 1;
  prepare(plan);
  ASSERT_TRUE(eventually([&] { return machines(seat).warden()->status().door_rebuilds == 1; }));
  if (GetParam()) machines(3).cut_power();
  // The first door host, which gets the next successor, reaches only its warden.
  const Site mute = machines(seat).hosts().at(plan.shape.replica_hosts + plan.shape.vault_hosts)->site();
  stage().add_cut([=](Site from, Site to) {
    return (from == mute || to == mute) && from != warden_site(seat) && to != warden_site(seat);
  });
  ASSERT_TRUE(settles());
  const auto has_alarm = [&] {
    return std::ranges::count(machines(seat).warden()->status().alarms, "door_down", &Alarm::name) > 0;
  };
  EXPECT_FALSE(eventually(has_alarm, lease() + 30s)) << "the seat has no door";
  EXPECT_GE(machines(seat).warden()->status().door_rebuilds, 2U);
}

INSTANTIATE_TEST_SUITE_P(, MuteDoors, testing::Bool(),
                         [](const auto& info) { return info.param ? "OneSeatIsDown" : "Control"; });

}  // namespace
}  // namespace keelhold::sim
